// Source routes over the static spines.
#pragma once

#include <boost/container/small_vector.hpp>
#include <memory>

#include "fabric/topology.h"

namespace heliostat {

// The spine that each hop leaves by; Topology::static_dst gives the ToRs on the way. Empty means no route.
using StaticRoute = boost::container::small_vector<SpineId, 8>;

// Not thread-safe: each host has its own. A route depends only on its arguments, the topology and the
// outages, never on earlier calls. It visits no ToR twice, uses no spine or ToR that is down, and avoids what
// is drained.
class StaticRouter {
 public:
  // The topology outlives the router.
  explicit StaticRouter(const Topology& topology);
  ~StaticRouter();

  void set_outages(const Outages& outages);

  // A shortest route. There is none from a ToR to itself.
  [[nodiscard]] StaticRoute route(TorId src, TorId dst);
  // A shortest route among those that leave `src` by the static spine `first`.
  [[nodiscard]] StaticRoute route_via(TorId src, SpineId first, TorId dst);

 private:
  class Search;
  std::unique_ptr<Search> search_;
};

}  // namespace heliostat
