#pragma once

#include <deque>
#include <map>
#include <optional>

#include "emulation/packet/packet.h"
#include "fabric/fabric.h"

namespace heliostat::packet {

// Packets of streams that wait for the links from a rack's servers, a buffer's worth at most. As in the ToR,
// each destination has a queue, the queues take turns, and the longest drops.
class WaitingStreams {
 public:
  struct Entry {
    Packet packet;
    bool spread = false;
  };

  explicit WaitingStreams(const Fabric& fabric) : room_(fabric.buffer) {}

  // This may overfill them: call shed() after it, until that returns nothing.
  void add(const Entry& entry) {
    queues_[entry.packet.dst].push_back(entry);
    room_ -= entry.packet.bytes();
  }
  std::optional<Packet> shed() {
    if (room_ >= Bytes()) return std::nullopt;
    const auto longest =
        std::ranges::max_element(queues_, {}, [](const auto& queue) { return queue.second.size(); });
    return remove(longest, longest->second.end() - 1).packet;
  }
  std::optional<Entry> next() {
    if (queues_.empty()) return std::nullopt;
    auto queue = queues_.upper_bound(last_served_);
    if (queue == queues_.end()) queue = queues_.begin();
    last_served_ = queue->first;
    return remove(queue, queue->second.begin());
  }

 private:
  using Queues = std::map<TorId, std::deque<Entry>>;

  Entry remove(Queues::iterator queue, const std::deque<Entry>::iterator& place) {
    const Entry entry = *place;
    queue->second.erase(place);
    if (queue->second.empty()) queues_.erase(queue);
    room_ += entry.packet.bytes();
    return entry;
  }

  Queues queues_;  // None is empty.
  Bytes room_;
  TorId last_served_;
};

}  // namespace heliostat::packet
