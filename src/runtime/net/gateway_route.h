#pragma once

#include <optional>

#include "runtime/net/routing.h"
#include "runtime/net/stream.h"

namespace heliostat {

// One end of the way between a host and a switch: their stream, and the gateway by which it now leaves.
// Frames are taken from any gateway.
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
  // A frame of FrameKind::kRelayed. If `follows`, answers go by the gateway that the far end last chose.
  void take(NodeId gateway, const Frame& frame, bool follows);

 private:
  void flush(Time now);

  const Routing::Ports* ports_;
  NodeId far_end_;
  std::optional<NodeId> gateway_;
  Stream stream_;
};

}  // namespace heliostat
