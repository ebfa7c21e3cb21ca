#include <boost/unordered/unordered_flat_map.hpp>

#include "runtime/net/gateway_route.h"
#include "runtime/net/routing.h"

namespace heliostat {
namespace {

// A switch answers each host by the gateways that the host last chose.
class SwitchRouting : public Routing {
 public:
  SwitchRouting(const Site& site, GatewayRange for_agents, GatewayRange for_emulators, RoutingPorts& ports)
      : site_(site),
        for_agents_(for_agents),
        for_emulators_(for_emulators),
        ports_(ports),
        checks_(site.fabric.control.heartbeat()) {}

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
    if (frame.header.kind == FrameKind::kHeartbeat) {
      ports_.send(from, {.kind = FrameKind::kHeartbeat, .urgent = 0}, {}, {});
    } else if (frame.header.kind == FrameKind::kRelayed || routes_.contains(host)) {
      route_to(host).take(from, frame);
    }
    return true;
  }

  void lost(NodeId peer) override {
    if (peer.role != Role::kGateway) return;
    for (auto& [host, route] : routes_) route.lose_gateway(peer);
  }

  Time tick(Time now) override {
    if (checks_.due(now)) check();
    beats_.send(ports_);
    return checks_.next();
  }

 private:
  [[nodiscard]] bool is_host(NodeId end) const { return process_of(end).index < site_.layout.hosts; }

  GatewayRoute& route_to(NodeId host) {
    return routes_.try_emplace(host, ports_, beats_, site_.fabric.control, host).first->second;
  }

  bool take_beats(NodeId gateway, const Frame& frame) {
    return BeatBundles::read(frame, [&](std::uint16_t index) {
      const NodeId host{Role::kTor, index};
      if (is_host(host)) route_to(host).take_beat(gateway);
      return is_host(host);
    });
  }

  [[nodiscard]] bool has_any(GatewayRange gateways) const {
    return std::ranges::any_of(
        std::views::iota(gateways.first, gateways.first + gateways.count),
        [this](std::size_t index) { return ports_.connected(gateway_numbered(index)); });
  }

  // With no gateway to come by, the living are as silent as the dead. A host that has two ends is judged by
  // the one that carries its bytes.
  void check() {
    const bool agents_can_come = has_any(for_agents_);
    const bool emulators_can_come = has_any(for_emulators_);
    for (auto& [host, route] : routes_) {
      if (is_emulator(host) ? emulators_can_come : agents_can_come && !routes_.contains(emulator_of(host)))
        route.check();
    }
  }

  const Site& site_;
  GatewayRange for_agents_;
  GatewayRange for_emulators_;
  RoutingPorts& ports_;
  Period checks_;
  BeatBundles beats_;
  boost::unordered_flat_map<NodeId, GatewayRoute> routes_;  // To the hosts that have come by a gateway.
};

}  // namespace

std::unique_ptr<Routing> make_switch_routing(const Site& site, GatewayRange for_agents,
                                             GatewayRange for_emulators, RoutingPorts& ports) {
  return std::make_unique<SwitchRouting>(site, for_agents, for_emulators, ports);
}

}  // namespace heliostat
