#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "protocol/node.h"

namespace heliostat {

// Thins out the heartbeats of emulated links on connections that are backed up.
//
// Each host and each spine send each other one by the clock, which is nearly all the work of a large cluster
// at rest. Senders that kept that up would fill the queues of a gateway that has fallen behind without end.
// Each says all that the last did, and any may be lost, so about half can be spared before a link seems
// quiet.
class HeartbeatFilter {
 public:
  explicit HeartbeatFilter(Duration heartbeat) : heartbeat_(heartbeat) {}

  // `trip` is what round trips take on the connection by which the frames would leave.
  bool passes(Time now, NodeId to, const Frames& frames, Duration trip) {
    if (trip > heartbeat_) backed_up_until_ = now + kMemory;
    if (now >= backed_up_until_) return true;
    Time& last = passed_at_.try_emplace(to, kLongAgo).first->second;
    if (frames.traffic.empty() && now < last + heartbeat_ * 5 / 4) return false;
    last = now;
    return true;
  }

 private:
  static constexpr Duration kMemory = 1s;  // Or the queue would build again as soon as it had drained.

  Duration heartbeat_;
  Time backed_up_until_ = kLongAgo;
  boost::unordered_flat_map<NodeId, Time> passed_at_;
};

}  // namespace heliostat
