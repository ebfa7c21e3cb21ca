#include "drivers/linux/route_watch.h"

#include <linux/rtnetlink.h>

#include "drivers/linux/neighbours.h"

namespace heliostat {
namespace {

// A lookup takes a few microseconds. So a step holds the agent up for a fraction of a millisecond, and rounds
// take a few percent of its time.
constexpr int kLookupsInStep = 64;
constexpr Duration kRestPerLookup = 100us;
constexpr Duration kLeastRest = 100ms;

}  // namespace

Result<RouteWatch> RouteWatch::open(TorId self, bool relay) {
  RouteWatch watch;
  watch.self_ = self;
  watch.route_ = HELIO_TRY(Netlink::open(NETLINK_ROUTE));
  if (relay)
    watch.route_events_ =
        HELIO_TRY(Netlink::open(NETLINK_ROUTE, {RTNLGRP_LINK, RTNLGRP_IPV4_ROUTE, RTNLGRP_IPV6_ROUTE}));
  return watch;
}

// A lookup knows nothing of policies that go by the packet, so a destination whose packets have been counted
// is taken to be routed well.
void RouteWatch::check_ends(Time now, const RealTors& tors, const TorLinks& links,
                            std::span<const CircuitEnd> ends) {
  limits_.clear();
  faults_.clear();
  std::set<TorId> checked;
  for (const auto& [dst, counted] : ends) {
    const std::vector<std::string>& prefixes = tors[dst].prefixes;
    if (prefixes.empty() || !checked.insert(dst).second) continue;
    const auto well_routed = std::ranges::find_if(prefixes, [&](const std::string& prefix) {
      return links.leads_to_static(find_route(route_, prefix).interface);
    });
    const std::string& prefix = well_routed == prefixes.end() ? prefixes.front() : *well_routed;
    const KernelRoute route = find_route(route_, prefix);
    const LinkState* by = links.find(route.interface);
    const std::string network = fmt::format("{}, of ToR {}", prefix, dst);
    if (by != nullptr && well_routed != prefixes.end()) {
      if (by->carrier && !next_hop_is_dead(now, route)) continue;
      faults_.push_back(
          fmt::format("ToR {} cannot reach its next hop on {} to {}", self_, by->name, network));
    } else if (!counted) {
      limits_.push_back(by == nullptr
                            ? fmt::format("ToR {} has no route to {}", self_, network)
                            : fmt::format("ToR {} routes {}, by {}, which is not among its static interfaces",
                                          self_, network, by->name));
    }
  }
}

void RouteWatch::advance(Time now, const RealTors& tors, const TorLinks& links) {
  if (round_.lookups == 0) {
    const bool changed = route_events_.take_any_events();
    if (!changed && now < round_due_) return;
    edges_stale_ = edges_stale_ || changed;
  }
  for (const std::int64_t most = round_.lookups + kLookupsInStep; round_.tor < tors.size();
       ++round_.tor, round_.prefix = 0) {
    const TorId dst(round_.tor);
    for (; dst != self_ && round_.prefix < tors[dst].prefixes.size(); ++round_.prefix, ++round_.lookups) {
      if (round_.lookups >= most) return;
      const std::string& prefix = tors[dst].prefixes[round_.prefix];
      const KernelRoute route = route_into(now, prefix, links);
      const LinkState* by = links.find(route.interface);
      if (by == nullptr || !by->carrier || !links.leads_to_static(by->index) || next_hop_is_dead(now, route))
        (prefix.contains(':') ? round_.found.ipv6 : round_.found.ipv4) |= Intake::bit_of(dst);
    }
  }
  round_due_ = now + std::max(kLeastRest, round_.lookups * kRestPerLookup);
  unrouted_ = std::exchange(round_, {}).found;
}

// A rack may use only a part of its network, and the rest then needs no route.
KernelRoute RouteWatch::route_into(Time now, const std::string& prefix, const TorLinks& links) {
  KernelRoute route = find_route(route_, prefix);
  if (links.leads_to_static(route.interface)) return route;
  if (edges_stale_ && now >= edges_due_) {
    edges_ = read_route_edges(route_);
    edges_stale_ = false;
    edges_due_ = now + (std::ssize(edges_) * kRestPerLookup);
  }
  for (const std::string& address : edges_within(edges_, prefix)) {
    ++round_.lookups;
    route = find_route(route_, address);
    if (links.leads_to_static(route.interface)) break;
  }
  return route;
}

bool RouteWatch::next_hop_is_dead(Time now, const KernelRoute& route) {
  if (!retry_unresolved_gateway(route_, route)) {
    unresolved_since_.erase(route);
    return false;
  }
  return now >= unresolved_since_.try_emplace(route, now).first->second + kTimeToResolve;
}

}  // namespace heliostat
