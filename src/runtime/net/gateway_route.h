#pragma once

#include <optional>

#include "runtime/net/routing.h"
#include "runtime/net/stream.h"

namespace heliostat {

// One end of the way between a host and a switch: their stream, and the gateway by which it now leaves.
// Frames are taken from any gateway.
//
// A gateway reports the death of a far end, unless it dies too. So a far end whose connections have closed,
// and which is not heard again within a lease, is taken for dead.
class GatewayRoute {
 public:
  // `ports` outlives this.
  GatewayRoute(const Routing::Ports& ports, const ControlSettings& control, NodeId far_end,
               std::optional<NodeId> gateway);

  [[nodiscard]] std::optional<NodeId> gateway() const { return gateway_; }

  // With no gateway, a message waits for one, and a beat is dropped.
  void send(const Message& message);
  // All that has not been acknowledged goes again by the new one.
  void move_to(NodeId gateway);
  void lose_gateway() { gateway_.reset(); }
  // Tells the node too.
  void lose_far_end();
  // A connection on the way to the far end has closed.
  void doubt_far_end();
  // Ends the doubt if that is the gateway in use, which will report any later death.
  void hear_far_end(NodeId gateway);
  // Call it once a heartbeat. Doubt is counted in checks, so that a process which stalls blames no other.
  void check();
  // A frame of FrameKind::kRelayed. If `follows`, answers go by the gateway that the far end last chose.
  void take(NodeId gateway, const Frame& frame, bool follows);

 private:
  void flush(Time now);

  const Routing::Ports* ports_;
  NodeId far_end_;
  std::optional<NodeId> gateway_;
  Stream stream_;
  std::int64_t checks_per_lease_;
  std::optional<std::int64_t> checks_in_doubt_;
  bool heard_ = false;  // Since it was last taken for dead.
};

}  // namespace heliostat
