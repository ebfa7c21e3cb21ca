#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <span>
#include <vector>

#include "emulation/link_model/pair_rates.h"
#include "fabric/installed_tors.h"
#include "fabric/static_router.h"

namespace heliostat {

// The static links and routes that one solution uses, numbered from 0. Each pair has its shortest route by
// way of each uplink. Spread traffic in a large fabric, and the lightest pairs when there are very many, have
// no routes: they load all links alike.
class StaticRoutes {
 public:
  using Link = std::uint32_t;
  struct Route {
    std::uint32_t place = 0;
    std::int32_t relays = -1;

    [[nodiscard]] bool exists() const { return relays >= 0; }
  };
  struct Hop {
    Link link = 0;
    std::uint32_t uplink = 0;  // By which its route began.
  };
  struct Source {
    TorId tor;
    std::size_t first = 0;  // Of its queues.
    std::size_t count = 0;
  };

  // The topology outlives this.
  explicit StaticRoutes(const Topology& topology);

  void set_outages(const Outages& outages, const InstalledTors& installed);
  // The uplinks of the sources come first, in order. `kept` are links to number even if nothing uses them.
  // Returns a measure of the work.
  std::size_t lay_out(std::span<const TorId> tors, const Excesses& excesses, std::span<const Link> kept);
  // Some pairs are to get their routes next time.
  [[nodiscard]] bool unfinished() const { return unfinished_; }

  [[nodiscard]] const std::vector<Source>& sources() const { return sources_; }
  [[nodiscard]] const std::vector<Excess>& queues() const { return queues_; }
  // What each link is in the fabric, where they are numbered by ToR, then spine.
  [[nodiscard]] const std::vector<Link>& in_fabric() const { return in_fabric_; }
  [[nodiscard]] std::size_t hops() const { return hops_.size(); }

  [[nodiscard]] bool routed(std::size_t queue) const { return routed_[queue]; }
  // For a queue that is not routed, it has no links.
  [[nodiscard]] Route route(std::size_t queue, std::size_t uplink) const {
    return routes_[(queue * spines_) + uplink];
  }
  // For each uplink, 1 if it has a route.
  [[nodiscard]] std::span<const float> usable(std::size_t queue) const {
    return std::span(usable_).subspan(queue * spines_, spines_);
  }
  // For each uplink, how many its route has.
  [[nodiscard]] std::span<const std::uint16_t> relays(std::size_t queue) const {
    return std::span(relays_).subspan(queue * spines_, spines_);
  }
  // Those after the uplink.
  [[nodiscard]] std::span<const Hop> hops_of(Route route) const {
    return std::span(hops_).subspan(route.place, std::max(route.relays, 0));
  }
  // Those of all its routes, one route after another.
  [[nodiscard]] std::span<const Hop> hops_of(std::size_t queue) const {
    return {hops_of(route(queue, 0)).begin(), hops_of(route(queue, spines_ - 1)).end()};
  }
  // On the way of a queue that is not routed.
  [[nodiscard]] float mean_relays(std::size_t queue) const {
    return queues_[queue].dst == kAllTors || relays_of_routed_ < 0 ? relays_to_any_ : relays_of_routed_;
  }
  // Such queues load the links that work and join two relays. These are their number, and those of one ToR.
  [[nodiscard]] float shared_links() const { return shared_links_; }
  [[nodiscard]] const IdVector<TorId, float>& shared_uplinks() const { return shared_uplinks_; }
  // For each link that is in use, 1 if it is one of them. A last 1 stands for all that are not in use.
  [[nodiscard]] const std::vector<float>& shared() const { return shared_; }

 private:
  void sample_routes(const InstalledTors& installed);
  [[nodiscard]] float lightest_routed() const;
  void add_routes(TorId src, const Excess& queue, bool wanted);
  std::uint32_t find(TorId src, TorId dst);
  Link number(Link in_fabric);
  [[nodiscard]] bool works(TorId src, SpineId spine) const;

  const Topology& topology_;
  StaticRouter router_;
  std::size_t spines_;
  Outages outages_;
  IdVector<TorId, bool> may_relay_;
  std::vector<bool> to_relay_;  // By link of the fabric, whether it works and ends at a relay.
  IdVector<TorId, float> shared_uplinks_;
  float shared_links_ = 0;
  float relays_to_any_ = 0;

  // The routes found so far, in the fabric's numbers.
  boost::unordered_flat_map<std::uint32_t, std::uint32_t> first_known_;  // By pair.
  std::vector<Route> known_routes_;
  std::vector<Hop> known_hops_;

  std::vector<Source> sources_;
  std::vector<Excess> queues_;
  std::vector<bool> routed_;
  std::vector<Route> routes_;
  std::vector<float> usable_;
  std::vector<std::uint16_t> relays_;
  std::vector<Hop> hops_;
  std::vector<Route> unrouted_;  // Those of any queue of the source in hand that is not routed.
  std::vector<Link> in_fabric_;
  std::vector<float> shared_;
  std::vector<Link> numbers_;  // By link of the fabric: one more than its number here, or 0.
  float relays_of_routed_ = -1;
  std::size_t search_work_ = 0;
  bool unfinished_ = false;
};

}  // namespace heliostat
