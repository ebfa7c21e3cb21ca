#include "fabric/static_router.h"

#include <gtest/gtest.h>

#include <map>
#include <set>

#include "fabric/random_fabric.h"

namespace heliostat {
namespace {

// Checks that the route works, and has `hops` hops; -1 stands for no route.
void expect_route(const Topology& topology, const Outages& outages, TorId src, TorId dst,
                  const StaticRoute& route, int hops) {
  ASSERT_EQ(std::ssize(route), std::max(hops, 0));
  std::set<TorId> visited = {src};
  TorId at = src;
  for (const SpineId spine : route) {
    at = topology.static_dst(spine, at);
    ASSERT_TRUE(at != kNoTor && !outages.down(spine) && !outages.down(at) && visited.insert(at).second);
  }
  EXPECT_TRUE(route.empty() || at == dst);
}

int hops_via(const Topology& topology, Outages outages, TorId src, SpineId first, TorId dst) {
  const TorId next = topology.static_dst(first, src);
  if (next == kNoTor || outages.down(src) || outages.down(first)) return -1;
  outages.tors[src] = true;
  const int onward = static_distances(topology, outages, next)[dst];
  return onward < 0 ? -1 : onward + 1;
}

TEST(StaticRouter, FindsShortestRoutesAroundOutages) {
  for (std::uint64_t seed = 0; seed < 400; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    const Fabric fabric = random_fabric(random);
    const Topology topology(fabric);
    StaticRouter router(topology);
    for (const Outages& outages : {random_outages(fabric, random), no_outages(fabric)}) {
      router.set_outages(outages);
      for (int pair = 0; pair < 20; ++pair) {
        const TorId src(random.below(fabric.tors));
        const TorId dst(random.below(fabric.tors));
        expect_route(topology, outages, src, dst, router.route(src, dst),
                     static_distances(topology, outages, src)[dst]);
        for (const SpineId first : topology.static_spines()) {
          const StaticRoute route = router.route_via(src, first, dst);
          expect_route(topology, outages, src, dst, route, hops_via(topology, outages, src, first, dst));
          EXPECT_TRUE(route.empty() || route.front() == first);
        }
      }
    }
  }
}

TEST(StaticRouter, SpreadsTiesOverSpinesAndForgetsEarlierCalls) {
  const Topology topology{Fabric{}};
  StaticRouter router(topology);
  Random random(1);
  std::array<int, 16> uses{};
  for (int pair = 0; pair < 50'000; ++pair) {
    const TorId src(random.below(4096));
    const TorId dst(random.below(4096));
    const StaticRoute route = router.route(src, dst);
    for (const SpineId spine : route) ++uses.at(spine.value);
    if (pair % 100 == 0) {
      ASSERT_EQ(route, StaticRouter(topology).route(src, dst));
    }
  }
  EXPECT_LT(std::ranges::max(uses), std::ranges::min(uses) * 1.15);
}

// A sender fills its uplinks alike, so the link that most of its routes share limits what it can send.
TEST(StaticRouter, SpreadsOnePairsRoutesOverTheDownlinks) {
  constexpr int kPairs = 1000;
  const Topology topology{Fabric{}};
  StaticRouter router(topology);
  Random random(1);
  int crowded = 0;
  for (int pair = 0; pair < kPairs; ++pair) {
    const TorId src(random.below(2048));
    const TorId dst(2048 + random.below(2048));
    std::map<SpineId, int> routes_on;
    for (const SpineId first : topology.static_spines())
      ++routes_on[router.route_via(src, first, dst).back()];
    crowded += std::ranges::max(routes_on | std::views::values) > 4 ? 1 : 0;
  }
  EXPECT_LT(crowded, kPairs / 10);
}

}  // namespace
}  // namespace heliostat
