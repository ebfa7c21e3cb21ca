#pragma once

#include <boost/container/flat_map.hpp>
#include <optional>
#include <vector>

#include "runtime/net/mesh.h"

namespace heliostat {

// Gathers the LinkBeats that leave by each connection into one frame, which lists the hosts or switches
// beyond the gateway. Going to a gateway, those are the receivers; coming from one, they are the senders. So
// a link that is broken anywhere is missing from the list, and the others go on.
class BeatBundles {
 public:
  void add(NodeId hop, std::uint32_t far_end);
  void send(Mesh& mesh);

  // The far ends in a frame of FrameKind::kBeats. Empty if it is malformed, or one is not below `limit`.
  static std::optional<std::vector<std::uint16_t>> read(const Frame& frame, std::size_t limit);

 private:
  boost::container::flat_map<NodeId, std::vector<std::uint16_t>> far_ends_;  // By hop.
  bool empty_ = true;
};

}  // namespace heliostat
