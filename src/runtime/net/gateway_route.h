#pragma once

#include <optional>
#include <string>
#include <vector>

#include "runtime/net/routing.h"

namespace heliostat {

// One end of the way between a host and a switch. It can change gateways and lose or reorder nothing. Three
// kHandover frames, each naming the new gateway, go through the old one:
//
//   1. The host announces the move.
//   2. The switch answers, and sends all later frames by the new gateway.
//   3. The host answers, and does the same.
//
// Until an end has had the other's answer, it holds back what comes by the new gateway.
//
// A host may also move with no handover, and the switch then follows its frames. Those carry the number of
// the host's last move, so that one which was held up in the old gateway does not draw the switch back.
class GatewayRoute {
 public:
  // `ports` outlives this. `via` is the first gateway, or `far_end` itself.
  GatewayRoute(const Routing::Ports& ports, NodeId far_end, NodeId via)
      : ports_(&ports), far_end_(far_end), in_(via), out_(via) {}

  [[nodiscard]] NodeId next_hop() const { return out_; }
  [[nodiscard]] std::uint8_t move_number() const { return move_; }
  [[nodiscard]] NodeId target() const { return next_.value_or(in_); }
  [[nodiscard]] bool uses(NodeId gateway) const { return gateway == in_ || gateway == next_; }
  [[nodiscard]] bool handing_over() const { return next_.has_value(); }

  // From the host. `gateway` reaches the switch, and so does the present one.
  void hand_over(NodeId gateway);
  // Moves at once. Frames that are under way may be lost or late.
  void move_to(NodeId gateway);
  // A relayed frame. Returns false if it is malformed.
  bool take(NodeId gateway, const Frame& frame);
  // The gateway, or its link to the far end, is gone. Returns whether frames may have been lost.
  bool lost(NodeId gateway);
  // Call once a heartbeat. It ends a handover that has gone unanswered.
  void check();

 private:
  void send_handover() const;
  void follow_host(NodeId gateway, std::uint8_t move);
  [[nodiscard]] bool at_switch() const { return far_end_.role == Role::kTor; }

  const Routing::Ports* ports_;
  NodeId far_end_;
  NodeId in_;
  NodeId out_;
  std::optional<NodeId> next_;
  std::vector<std::string> early_;  // No more than comes in `checks_left_`.
  int checks_left_ = 0;
  int silent_checks_ = 0;  // Of `in_`.
  std::uint8_t move_ = 0;
};

}  // namespace heliostat
