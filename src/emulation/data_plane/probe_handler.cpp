#include "emulation/data_plane/probe_handler.h"

#include <algorithm>

namespace heliostat {
namespace {

constexpr std::size_t kMostAwaited = 1024;

}  // namespace

void ProbeHandler::await(NodeId client, std::uint64_t id) {
  if (std::ranges::count(awaited_, Awaited{client, id}) > 0) return;
  if (awaited_.size() == kMostAwaited) awaited_.pop_front();
  awaited_.push_back({client, id});
}

void ProbeHandler::client_left(NodeId client) {
  std::erase_if(awaited_, [&](const Awaited& awaited) { return awaited.client == client; });
}

bool ProbeHandler::launch(Time now, SendProbe request, std::optional<GrantedPort> circuit) {
  std::vector<ProbeHop> route;
  const auto route_by = [&](Paths& paths) {
    return request.via == ProbeVia::kStatic ? static_route(paths, request) : rotor_route(paths, request);
  };
  if (request.via == ProbeVia::kPacket) {
    // A retry draws either switch, as the first may have failed unnoticed.
    const auto carrier =
        request.detour ? paths_.any_spine(SpineKind::kPacket) : paths_.packet_switch(request.dst);
    if (carrier) route = {{*carrier, request.dst}};
  } else if (request.via != ProbeVia::kDirect) {
    route = route_by(paths_);
    if (route.empty()) route = route_by(dispatcher_.hoped_paths());
  } else if (circuit) {
    route = {{circuit->spine, request.dst}};
  }
  if (route.empty()) return false;
  Traffic& traffic = ports_.traffic_for(route.front().spine);
  traffic.probes.push_back({request.id, request.src, std::move(route), 0, std::move(request.payload),
                            circuit.value_or(GrantedPort()).grant, now});
  return true;
}

void ProbeHandler::arrive(Probe probe, Outbox& out) {
  if (site_.layout.host_of(probe.route[probe.hop].to) != host_) return;
  if (probe.hop + 1 < probe.route.size()) {
    // Only a probe's own source knows that a circuit is up, so a relay never uses one.
    const SpineId spine = probe.route[++probe.hop].spine;
    if (site_.fabric.kind_of(spine) == SpineKind::kDemandAware) return;
    ports_.traffic_for(spine).probes.push_back(std::move(probe));
    return;
  }
  for (const Awaited& awaited : awaited_) {
    if (awaited.id == probe.id) out.send(awaited.client, IngressReply{ProbeArrived{probe}});
  }
}

// A drained ToR relays nothing. If all are drained, this gives the destination itself.
TorId ProbeHandler::draw_waypoint(Paths& paths, const SendProbe& request) const {
  TorId tor = paths.any_tor_but(request.src);
  while (tor != request.dst && (tor == request.src || paths.outages().drains.has({.tor = tor})))
    tor = TorId((tor.value + 1) % site_.fabric.tors);
  return tor;
}

// A detour goes by way of some other ToR, since all the short routes may share the link that has failed.
std::vector<ProbeHop> ProbeHandler::static_route(Paths& paths, const SendProbe& request) const {
  const TorId waypoint = request.detour ? draw_waypoint(paths, request) : request.dst;
  std::vector<ProbeHop> route;
  TorId at = request.src;
  for (const TorId goal : {waypoint, request.dst}) {
    for (const SpineId spine : paths.shortest_route(at, goal)) {
      at = site_.topology.static_dst(spine, at);
      route.push_back({spine, at});
      if (at == request.dst) return route;
    }
  }
  return {};
}

std::vector<ProbeHop> ProbeHandler::rotor_route(Paths& paths, const SendProbe& request) {
  const std::optional<SpineId> direct = paths.rotor_spine(request.src, request.dst);
  if (request.detour || !direct) {
    if (const auto detour = paths.rotor_detour(request.src, request.dst)) {
      return {{detour->first, detour->relay}, {detour->second, request.dst}};
    }
  }
  if (!direct) return {};
  return {{*direct, request.dst}};
}

}  // namespace heliostat
