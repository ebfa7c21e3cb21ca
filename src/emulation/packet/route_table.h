#pragma once

#include <optional>
#include <span>
#include <vector>

#include "fabric/static_router.h"

namespace heliostat::packet {

// The static routes in use, laid end to end so that a packet carries only its place in them.
class RouteTable {
 public:
  struct Hop {
    TorId from;
    SpineId spine;
  };

  // The topology outlives the table.
  RouteTable(const Topology& topology, const Outages& outages)
      : topology_(topology),
        router_(topology),
        routes_(topology.tors() * topology.tors() * topology.static_spines().size()) {
    router_.set_outages(outages);
  }

  // Empty if there is no route. Valid until the next call.
  std::span<const Hop> route(TorId src, SpineId first, TorId dst) {
    const std::size_t pair = src.value * topology_.tors() + dst.value;
    std::optional<Route>& route = routes_[pair * topology_.static_spines().size() + first.value];
    if (!route) route = append(src, router_.route_via(src, first, dst));
    return std::span(hops_).subspan(route->place, route->hops);
  }
  [[nodiscard]] std::uint32_t place_of(const Hop& hop) const {
    return static_cast<std::uint32_t>(&hop - hops_.data());
  }
  [[nodiscard]] SpineId spine_at(std::uint32_t place) const { return hops_[place].spine; }

 private:
  struct Route {
    std::uint32_t place;
    std::uint32_t hops;
  };

  Route append(TorId from, const StaticRoute& spines) {
    const Route route{static_cast<std::uint32_t>(hops_.size()), static_cast<std::uint32_t>(spines.size())};
    for (const SpineId spine : spines) {
      hops_.push_back({from, spine});
      from = topology_.static_dst(spine, from);
    }
    return route;
  }

  const Topology& topology_;
  StaticRouter router_;
  std::vector<std::optional<Route>> routes_;
  std::vector<Hop> hops_;
};

}  // namespace heliostat::packet
