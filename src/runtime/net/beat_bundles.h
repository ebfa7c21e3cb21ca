#pragma once

#include <boost/container/flat_map.hpp>
#include <functional>
#include <vector>

#include "runtime/net/ports.h"

namespace heliostat {

// Gathers the LinkBeats that leave by each connection into one frame, which lists the hosts or switches
// beyond the gateway. Going to a gateway, those are the receivers; coming from one, they are the senders. So
// a link that is broken anywhere is missing from the list, and the others go on.
class BeatBundles {
 public:
  void add(NodeId hop, std::uint32_t far_end);
  void send(RoutingPorts& ports);

  // Calls `take` with each far end in a frame of FrameKind::kBeats. Returns false if the frame is malformed,
  // or as soon as `take` does.
  static bool read(const Frame& frame, const std::function<bool(std::uint16_t)>& take);

 private:
  boost::container::flat_map<NodeId, std::vector<std::uint16_t>> far_ends_;  // By hop.
  bool empty_ = true;
};

}  // namespace heliostat
