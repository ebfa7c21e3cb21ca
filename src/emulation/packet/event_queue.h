#pragma once

#include <deque>
#include <queue>
#include <tuple>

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

  friend bool operator>(const Event& a, const Event& b) {
    return std::tie(a.at, a.kind, a.serial) > std::tie(b.at, b.kind, b.serial);
  }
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
      heap_.push(event);
    }
  }

  Event pop() {
    const bool from_heap = in_order_.empty() || (!heap_.empty() && in_order_.front() > heap_.top());
    const Event event = from_heap ? heap_.top() : in_order_.front();
    from_heap ? heap_.pop() : in_order_.pop_front();
    now_ = event.at;
    return event;
  }

 private:
  // Full-size packets all take the same time on an uplink, so most events come already sorted.
  std::deque<Event> in_order_;
  std::priority_queue<Event, std::vector<Event>, std::greater<>> heap_;
  Picos now_{};
  std::uint64_t serial_ = 0;
};

}  // namespace heliostat::packet
