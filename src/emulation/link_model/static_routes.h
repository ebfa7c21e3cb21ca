#pragma once

#include <span>
#include <vector>

#include "fabric/static_router.h"

namespace heliostat {

// Each pair's shortest route by way of each static uplink, as lists of links. Found when first asked for.
class StaticRoutes {
 public:
  using Link = std::uint32_t;  // Numbered by ToR, then spine.
  struct Route {
    std::uint32_t place = 0;
    std::int32_t relays = -1;

    [[nodiscard]] bool exists() const { return relays >= 0; }
  };

  // The topology outlives this.
  explicit StaticRoutes(const Topology& topology)
      : topology_(topology), router_(topology), spines_(topology.static_spines().size()) {}

  void set_outages(const Outages& outages) {
    router_.set_outages(outages);
    first_route_.clear();
    routes_.clear();
    links_.clear();
  }

  void find(TorId src, TorId dst) {
    first_route_.resize(topology_.tors() * topology_.tors());
    std::uint32_t& first = first_route_[src.value * topology_.tors() + dst.value];
    if (first != 0) return;
    first = static_cast<std::uint32_t>(routes_.size() + 1);
    for (const SpineId uplink : topology_.static_spines()) {
      const StaticRoute route = router_.route_via(src, uplink, dst);
      routes_.push_back(
          {static_cast<std::uint32_t>(links_.size()), static_cast<std::int32_t>(route.size()) - 1});
      TorId tor = src;
      for (const SpineId spine : route) {
        if (tor != src) links_.push_back(static_cast<Link>(tor.value * spines_ + spine.value));
        tor = topology_.static_dst(spine, tor);
      }
    }
  }

  // Of a pair that has been found.
  [[nodiscard]] Route route(TorId src, TorId dst, std::size_t uplink) const {
    return routes_[first_route_[src.value * topology_.tors() + dst.value] - 1 + uplink];
  }
  // Those after the uplink.
  [[nodiscard]] std::span<const Link> links(Route route) const {
    return std::span(links_).subspan(route.place, std::max(route.relays, 0));
  }

 private:
  const Topology& topology_;
  StaticRouter router_;
  std::size_t spines_;
  std::vector<std::uint32_t> first_route_;  // By pair: one more than its place in `routes_`, or 0.
  std::vector<Route> routes_;
  std::vector<Link> links_;
};

}  // namespace heliostat
