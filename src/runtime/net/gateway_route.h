#pragma once

#include <optional>
#include <vector>

#include "fabric/settings/control.h"
#include "runtime/net/beat_bundles.h"
#include "runtime/net/gateway_range.h"
#include "runtime/net/stream.h"

namespace heliostat {

// One end of the way between a host and a switch: their stream, and the pair of gateways by which it now
// leaves. The host chooses the pair, and the switch follows. Frames are taken from any gateway.
//
// The first gateway is also the witness of the far end's death. Whenever it changes, or another gateway
// reports a death, the far end is in doubt. That ends once the first gateway passes on a frame of the far
// end's, or says that it is still connected, as it will then report any later death. A far end that stays in
// doubt for a lease is taken for dead.
class GatewayRoute {
 public:
  // The references outlive this.
  GatewayRoute(RoutingPorts& ports, BeatBundles& beats, const ControlSettings& control, NodeId far_end);

  [[nodiscard]] GatewayPair gateways() const { return gateways_; }

  // With no gateway, a message waits for one, and a beat is dropped.
  void send(const Message& message);
  // A gateway that is new to its place is given what it would have carried, and is not yet acknowledged.
  void use(GatewayPair gateways);
  // The connection to it has closed.
  void lose_gateway(NodeId gateway);

  // A frame of FrameKind::kRelayed, kPeerGone or kWitness.
  void take(NodeId gateway, const Frame& frame);
  void take_beat(NodeId gateway);
  // Call it once a heartbeat, while a gateway is connected that the far end could come by. Doubt is counted
  // in checks, so that a process which stalls blames no other.
  void check();
  // Whether check() has anything to do.
  [[nodiscard]] bool wants_checks() const { return checks_in_doubt_.has_value(); }

 private:
  enum class Life : std::uint8_t { kUnheard, kAlive, kDead };

  [[nodiscard]] bool chooses() const { return far_end_.role == Role::kSwitch; }
  [[nodiscard]] FrameHeader header_of(FrameKind kind, bool urgent) const;
  void take_relayed(NodeId gateway, const Frame& frame);
  void take_death(NodeId gateway);
  void follow(GatewayPair chosen, NodeId came_by);
  void change_to(GatewayPair gateways);
  void flush(Time now);
  void doubt_far_end();
  void hear_far_end(NodeId gateway);
  void lose_far_end();

  RoutingPorts* ports_;
  BeatBundles* beats_;
  const ControlSettings* control_;
  NodeId far_end_;
  Stream stream_;
  GatewayPair gateways_;
  std::array<Stream::Cursor, GatewayPair::kSize> cursors_;  // Of those gateways.
  bool has_sent_ = false;
  Time beat_at_ = kLongAgo;  // Of the last thing sent, if that was a beat.
  Life life_ = Life::kUnheard;
  std::optional<std::int64_t> checks_in_doubt_;
  std::vector<NodeId> reporters_;  // The gateways that have reported a death during this doubt.
};

}  // namespace heliostat
