#include <boost/unordered/unordered_flat_map.hpp>

#include "runtime/net/gateway_route.h"

namespace heliostat {
namespace {

// A switch answers each host the way that the host last chose.
class SwitchRouting : public Routing {
 public:
  SwitchRouting(const Site& site, Ports ports)
      : site_(site), ports_(std::move(ports)), checks_(site.fabric.control.heartbeat()) {}

  bool relay(NodeId to, const Message& message) override {
    const auto found = routes_.find(to);
    if (found == routes_.end()) return false;
    found->second.send(message);
    return true;
  }

  void heard_directly(NodeId from) override { routes_.erase(from); }

  bool take(NodeId from, const Frame& frame) override {
    const NodeId host{Role::kTor, frame.header.far_end};
    if (from.role != Role::kGateway || !is_host(host)) return false;
    if (frame.header.kind == FrameKind::kBeats) return take_beats(from, frame);
    if (frame.header.kind == FrameKind::kRelayed) route_to(host).take(from, frame, true);
    if (frame.header.kind == FrameKind::kPeerGone) forget(host, from);
    if (frame.header.kind == FrameKind::kHeartbeat)
      ports_.mesh.send(from, {.kind = FrameKind::kHeartbeat, .urgent = 0});
    return true;
  }

  // Those of its hosts that live will come by another, so the node is not told yet.
  void lost(NodeId peer) override {
    if (peer.role != Role::kGateway) return;
    for (auto& [host, route] : routes_) {
      if (route.gateway() != peer) continue;
      route.lose_gateway();
      // A host that has two ends is judged by the one that carries its bytes.
      if (is_emulator(host) || !routes_.contains(emulator_of(host))) route.doubt_far_end();
    }
  }

  Time tick(Time now) override {
    if (checks_.due(now)) {
      for (auto& [host, route] : routes_) route.check();
    }
    return checks_.next();
  }

 private:
  [[nodiscard]] bool is_host(NodeId end) const { return process_of(end).index < site_.layout.hosts; }

  GatewayRoute& route_to(NodeId host) {
    return routes_.try_emplace(host, ports_, site_.fabric.control, host, std::nullopt).first->second;
  }

  bool take_beats(NodeId gateway, const Frame& frame) {
    return BeatBundles::read(frame, [&](std::uint16_t index) {
      const NodeId host{Role::kTor, index};
      if (!is_host(host)) return false;
      GatewayRoute& route = route_to(host);
      if (!route.gateway()) route.move_to(gateway);
      route.hear_far_end(gateway);
      ports_.deliver_beat(host);
      return true;
    });
  }

  // A host that lives hangs up only on a gateway that it has left.
  void forget(NodeId host, NodeId gateway) {
    const auto found = routes_.find(host);
    if (found == routes_.end() || found->second.gateway() != gateway) return;
    found->second.lose_gateway();
    found->second.lose_far_end();
  }

  const Site& site_;
  Ports ports_;
  Period checks_;
  boost::unordered_flat_map<NodeId, GatewayRoute> routes_;  // To the hosts that have come by a gateway.
};

}  // namespace

std::unique_ptr<Routing> make_switch_routing(const Site& site, Routing::Ports ports) {
  return std::make_unique<SwitchRouting>(site, std::move(ports));
}

}  // namespace heliostat
