#pragma once

#include <string>

#include "fabric/layout.h"
#include "runtime/net/counters.h"
#include "runtime/net/frame.h"

namespace heliostat {

// All that a routing knows of its process: the connections, the clock and the node. A transport provides it
// live, and the tests of stalls provide it in virtual time. Hosts are named as in host_ends.h.
class RoutingPorts {
 public:
  virtual ~RoutingPorts() = default;

  [[nodiscard]] virtual Time now() const = 0;
  virtual std::uint64_t random() = 0;
  virtual void log(std::string line) = 0;

  // These are as in mesh.h. A frame's payload is `head` and then `rest`.
  virtual void send(NodeId hop, FrameHeader header, std::string_view head, std::string_view rest) = 0;
  [[nodiscard]] virtual ClusterVersion version() const = 0;
  [[nodiscard]] virtual bool connected(NodeId hop) const = 0;
  virtual void keep_connected(NodeId hop) = 0;
  virtual void hang_up(NodeId hop) = 0;
  virtual void refuse(Refusal cause) = 0;

  // These tell the node of a host or switch beyond a gateway.
  virtual void deliver(NodeId far_end, std::string_view encoded) = 0;
  virtual void deliver_beat(NodeId far_end) = 0;
  virtual void disconnected(NodeId far_end) = 0;
};

}  // namespace heliostat
