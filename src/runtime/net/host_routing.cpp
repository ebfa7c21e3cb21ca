#include <boost/container/flat_map.hpp>

#include "runtime/net/gateway_route.h"
#include "runtime/net/gateway_watch.h"

namespace heliostat {
namespace {

std::vector<SpineId> switches_reached(const Site& site, Connections connections) {
  std::vector<SpineId> spines;
  for (const SpineId spine : site.switches()) {
    if (connections != Connections::kOnlyControl || site.fabric.kind_of(spine) == SpineKind::kDemandAware)
      spines.push_back(spine);
  }
  return spines;
}

// A host reaches each switch by the two gateways that are best for it, and loses nothing when those change.
class HostRouting : public Routing {
 public:
  HostRouting(const Site& site, HostId host, Connections connections, GatewayRange gateways,
              RoutingPorts& ports)
      : ports_(ports),
        checks_(site.fabric.control.heartbeat()),
        watch_(ports, site.fabric.control, host, connections, gateways, switches_reached(site, connections)) {
    for (const SpineId spine : switches_reached(site, connections))
      routes_.try_emplace(node_of(spine), ports, beats_, site.fabric.control, node_of(spine));
  }

  bool relay(NodeId to, const Message& message) override {
    const auto found = routes_.find(to);
    if (found == routes_.end()) return false;
    found->second.send(message);
    return true;
  }

  bool take(NodeId from, const Frame& frame) override {
    if (from.role != Role::kGateway) return false;
    watch_.take(from, frame);
    if (frame.header.kind == FrameKind::kHeartbeat) return true;
    if (frame.header.kind == FrameKind::kBeats) return take_beats(from, frame);
    const auto found = routes_.find({Role::kSwitch, frame.header.far_end});
    if (found == routes_.end()) return frame.header.kind == FrameKind::kPeerGone;
    found->second.take(from, frame);
    return true;
  }

  void connected(NodeId peer) override { watch_.connected(peer); }

  void lost(NodeId peer) override {
    if (peer.role != Role::kGateway) return;
    watch_.lost(peer);
    for (auto& [spine, route] : routes_) route.lose_gateway(peer);
  }

  [[nodiscard]] std::vector<SpineId> short_of_routes() const override { return watch_.short_of_routes(); }

  Time tick(Time now) override {
    if (watch_.tick(now)) {
      for (auto& [spine, route] : routes_) route.use(watch_.choice_for(SpineId(spine.index)));
    }
    if (checks_.due(now)) {
      wakes_for_checks_ = false;
      for (auto& [spine, route] : routes_) {
        if (route.gateways().first()) route.check();
        wakes_for_checks_ |= route.wants_checks();
      }
    }
    beats_.send(ports_);
    return std::min(wakes_for_checks_ ? checks_.next() : kNever, watch_.next_tick());
  }

 private:
  bool take_beats(NodeId from, const Frame& frame) {
    return BeatBundles::read(frame, [&](std::uint16_t index) {
      const auto found = routes_.find({Role::kSwitch, index});
      if (found != routes_.end()) found->second.take_beat(from);
      return found != routes_.end();
    });
  }

  RoutingPorts& ports_;
  Period checks_;
  // With no doubt, a check waits for a turn that has another cause. The watch has one every few heartbeats.
  bool wakes_for_checks_ = false;
  GatewayWatch watch_;
  BeatBundles beats_;
  boost::container::flat_map<NodeId, GatewayRoute> routes_;  // By switch.
};

}  // namespace

std::unique_ptr<Routing> make_host_routing(const Site& site, HostId host, Connections connections,
                                           GatewayRange gateways, RoutingPorts& ports) {
  return std::make_unique<HostRouting>(site, host, connections, gateways, ports);
}

}  // namespace heliostat
