#pragma once

#include <algorithm>
#include <deque>
#include <utility>
#include <vector>

#include "emulation/packet/packet.h"

namespace heliostat::packet {

// Events at the same instant happen in this order, and then in the order in which they were added.
enum class EventKind : std::uint8_t {
  kUplinkDone,
  kDownlinkDone,
  kLeftCore,
  kEnteredCore,
  kCircuitChange,
  kSlotLit,
  kRowStarts,
  kStreamPacket,
  kServerPacket,
  kGrantsDue,
  kServersReady,
};

struct Event {
  Picos at{};
  EventKind kind{};
  std::uint32_t subject = 0;  // Which uplink, ToR, stream or flow.
  std::uint64_t serial = 0;

  // One number, so that a comparison takes no branch.
  [[nodiscard]] __int128 order() const {
    return (static_cast<__int128>(at.count()) << 64) | (std::uint64_t{std::to_underlying(kind)} << 56) |
           serial;
  }
  friend bool operator>(const Event& a, const Event& b) { return a.order() > b.order(); }
};

class EventQueue {
 public:
  [[nodiscard]] bool empty() const { return in_order_.empty() && heap_.empty(); }
  [[nodiscard]] Picos now() const { return now_; }

  void add(Picos at, EventKind kind, std::size_t subject = 0) {
    const Event event{at, kind, static_cast<std::uint32_t>(subject), serial_++};
    if (kind == EventKind::kUplinkDone && (in_order_.empty() || event > in_order_.back())) {
      in_order_.push_back(event);
    } else {
      heap_.push_back(event);
      std::ranges::push_heap(heap_, std::greater());
    }
  }

  Event pop() {
    const bool from_heap = in_order_.empty() || (!heap_.empty() && in_order_.front() > heap_.front());
    const Event event = from_heap ? heap_.front() : in_order_.front();
    from_heap ? pop_heap() : in_order_.pop_front();
    now_ = event.at;
    return event;
  }

 private:
  // The library's chooses a child by a branch, which is mispredicted half of the time.
  void pop_heap() {
    const Event last = heap_.back();
    std::size_t hole = 0;
    for (std::size_t child = 1; child + 1 < heap_.size(); child = (2 * hole) + 1) {
      child += std::size_t{heap_[child] > heap_[child + 1]};
      if (heap_[child] > last) break;
      heap_[std::exchange(hole, child)] = heap_[child];
    }
    heap_[hole] = last;
    heap_.pop_back();
  }

  // Full-size packets all take the same time on an uplink, so most events come already sorted.
  std::deque<Event> in_order_;
  std::vector<Event> heap_;
  Picos now_{};
  std::uint64_t serial_ = 0;
};

}  // namespace heliostat::packet
