#include "emulation/data_plane/relay_ports.h"

namespace heliostat {
namespace {

constexpr Duration kOldestRelayedFrame = 500ms;

TorId queue_of(const RelayPorts::Route& known) { return known.route.dst; }

}  // namespace

RelayPorts::RelayPorts(const Site& site, HostId host)
    : fabric_(site.fabric),
      first_(site.layout.first_tor(host)),
      ports_(site.layout.tors_of(host).size() * fabric_.demand_aware.spines),
      released_(site.layout.tors_of(host).size()),
      routes_(site.layout.tors_of(host).size()) {}

std::span<RelayPorts::Port> RelayPorts::ports_of(TorId tor) {
  const std::size_t count = fabric_.demand_aware.spines;
  return std::span(ports_).subspan((tor.value - first_.value) * count, count);
}

void RelayPorts::change_circuit(Time at, TorId src, SpineId spine, TorId dst, GrantId grant) {
  Port& port = ports_of(src)[spine.value - fabric_.first_spine(SpineKind::kDemandAware)];
  if (port.dst != kNoTor) {
    auto& released = released_[src.value - first_.value];
    std::erase_if(released, [&](const auto& old) { return old.second < at - kOldestRelayedFrame; });
    released.emplace_back(port.dst, at);
  }
  port = {grant, at, dst};
}

bool RelayPorts::lately_led(TorId from, TorId to) {
  return std::ranges::count(ports_of(from), to, &Port::dst) > 0 ||
         std::ranges::any_of(released_[from.value - first_.value], [&](const auto& old) {
           return old.first == to && old.second + kOldestRelayedFrame >= horizon_;
         });
}

Bytes RelayPorts::send(TorId from, TorId to, const Cargo& cargo, const Outages& outages,
                       FrameBatcher<SpineId>& frames) {
  const std::span<Port> ports = ports_of(from);
  const auto spine_of = [&](const Port& port) {
    return SpineId(fabric_.first_spine(SpineKind::kDemandAware) +
                   static_cast<std::size_t>(&port - ports.data()));
  };
  const auto free_from = [&](const Port& port) {
    const bool leads =
        port.dst == to && !outages.down(spine_of(port)) && !outages.links.has(spine_of(port), to);
    return leads ? port.free_from : kNever;
  };
  const Rate speed = fabric_.circuit_rate(from, to);
  Bytes left = cargo.bytes;
  while (left > Bytes() && !ports.empty()) {
    Port& port = *std::ranges::min_element(ports, {}, free_from);
    const Time start = std::clamp(free_from(port), horizon_ - kOldestRelayedFrame, horizon_);
    const Bytes bytes = std::min(left, speed * (horizon_ - start));
    if (bytes == Bytes()) break;
    port.free_from = std::min(start + (bytes / speed) + 1ns, horizon_);
    frames[spine_of(port)].circuit_frames.push_back({from,
                                                     to,
                                                     port.grant,
                                                     bytes,
                                                     start,
                                                     port.free_from - start,
                                                     cargo.rounds,
                                                     cargo.of_flows() ? bytes : Bytes(),
                                                     cargo.batch,
                                                     {cargo.src, cargo.dst, cargo.receiver, cargo.to_all}});
    left -= bytes;
  }
  return left;
}

void RelayPorts::hear(Time now, const TorRates& rates) {
  const auto index = static_cast<std::size_t>(rates.tor.value - first_.value);
  if (index >= routes_.size() || (routes_[index].empty() && rates.routes.empty())) return;
  std::vector<Route> routes(rates.routes.size());
  std::ranges::transform(rates.routes, routes.begin(),
                         [](const CircuitRoute& route) { return Route{route}; });
  for (Route& old : routes_[index]) {
    old.ended_at = std::min(old.ended_at, now);
    if (now - old.ended_at < kOldestRelayedFrame &&
        !std::ranges::binary_search(rates.routes, old.route.dst, {}, &CircuitRoute::dst))
      routes.push_back(old);
  }
  std::ranges::stable_sort(routes, {}, queue_of);
  routes_[index] = std::move(routes);
}

std::span<const RelayPorts::Route> RelayPorts::routes(TorId src, TorId dst) const {
  return std::ranges::equal_range(routes_[src.value - first_.value], dst, {}, queue_of);
}

}  // namespace heliostat
