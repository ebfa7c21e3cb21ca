// Steady demand that fills the ports, so that the last needs take chains of many shifts.
#include <gtest/gtest.h>

#include <map>
#include <numeric>

#include "planner/support/exact_bound.h"
#include "planner/support/random_demand.h"

namespace heliostat {
namespace {

using Links = std::map<std::pair<int, int>, int>;  // How many circuits each pair needs.

// With one static spine and no rotors, whatever has no circuit is dropped.
Fabric thin_fabric(std::size_t tors, std::size_t spines) {
  Fabric fabric = fabric_of(tors, spines);
  fabric.statics.spines = 1;
  fabric.rotors.spines = 0;
  return fabric;
}

// The last circuit of each pair carries `last`.
void offer(Rig& rig, const Links& links, Rate last) {
  std::vector<DemandRow> rows = rig.rows();
  for (const auto& [pair, circuits] : links) {
    DemandRow& row = rows[static_cast<std::size_t>(pair.first)];
    row.pairs.push_back({TorId(pair.second), rig.fabric().link * (circuits - 1) + last});
    row.congested = true;
  }
  rig.report(rows);
}

std::int64_t missing(const Rig& rig, const Links& links) {
  std::int64_t all = 0;
  for (const auto& [pair, circuits] : links)
    all += std::max<std::int64_t>(circuits - rig.circuits(pair.first, pair.second), 0);
  return all;
}

Links torus(int side, int width) {
  Links links;
  for (int tor = 0; tor < side * side * side; ++tor) {
    for (const int stride : {1, side, side * side}) {
      const int place = tor / stride % side;
      for (const int by : {1, side - 1})
        links[{tor, tor + ((((place + by) % side) - place) * stride)}] += width;
    }
  }
  return links;
}

// One random permutation for each spine, so that every port is needed and a wiring exists.
std::vector<Rig::Link> random_wiring(Random& random, const Fabric& fabric) {
  std::vector<Rig::Link> wiring;
  std::vector<int> order(fabric.tors);
  std::iota(order.begin(), order.end(), 0);
  for (int spine = 0; std::cmp_less(spine, fabric.demand_aware.spines); ++spine) {
    random.shuffle(order);
    for (std::size_t at = 0; at < order.size(); ++at)
      wiring.push_back({spine, order[at], order[(at + 1) % order.size()]});
  }
  return wiring;
}

Links links_of(const std::vector<Rig::Link>& wiring) {
  Links links;
  for (const Rig::Link& link : wiring) ++links[{link.src, link.dst}];
  return links;
}

// Senders 0 to `length` - 1 each have two circuits, on spines 0 and 1, which form one path. Only exchanging
// the spines along all of it makes room for the pair from `length` to 2 * `length` + 2.
struct OnePath {
  explicit OnePath(int length) {
    const int first_receiver = length + 1;
    for (int src = 0; src < length; ++src) {
      lit.push_back({0, src, first_receiver + src});
      lit.push_back({1, src, first_receiver + src + 1});
    }
    // A second path of the same length hangs from the sender, so that neither end offers a short way.
    const int second = (2 * length) + 2;
    const int other_receiver = second + length + 1;
    for (int at = 0; at < length; ++at) {
      lit.push_back({1, second + at, other_receiver + at});
      lit.push_back({0, second + at + 1, other_receiver + at});
    }
    tors = static_cast<std::size_t>(other_receiver) + static_cast<std::size_t>(length);
    links = links_of(lit);
    ++links[{second, first_receiver}];
  }

  std::vector<Rig::Link> lit;
  Links links;
  std::size_t tors = 0;
};

TEST(Repacking, FillsEveryPortOfATorus) {
  for (const Rate last : {gbps(20), gbps(60), gbps(100)}) {
    Rig rig(thin_fabric(64, 48));
    const Links links = torus(4, 8);
    offer(rig, links, last);
    rig.run(600ms);
    EXPECT_EQ(missing(rig, links), 0) << last.value;
  }
}

TEST(Repacking, FindsAWiringThatUsesEveryPortAndThenStopsMoving) {
  for (const auto& [tors, spines] : {std::pair{40UZ, 3UZ}, {200, 2}, {128, 16}, {512, 8}}) {
    Random random(tors);
    Rig rig(thin_fabric(tors, spines));
    const Links links = links_of(random_wiring(random, rig.fabric()));
    offer(rig, links, gbps(90));
    rig.run(1s);
    EXPECT_EQ(missing(rig, links), 0) << tors;
    const std::size_t settled = rig.changes();
    rig.run(300ms);
    EXPECT_EQ(rig.changes(), settled) << tors;
  }
}

TEST(Repacking, GoesRoundPins) {
  for (const std::uint64_t seed : {1U, 2U, 3U, 4U}) {
    Random random(seed);
    Rig rig(thin_fabric(64, 12));
    std::vector<Rig::Link> wiring = random_wiring(random, rig.fabric());
    const Links links = links_of(wiring);
    random.shuffle(wiring);
    wiring.resize(wiring.size() / 20);
    rig.pin(wiring);
    offer(rig, links, gbps(90));
    rig.run(2s);
    EXPECT_EQ(missing(rig, links), 0) << seed;
    for (const Rig::Link& pin : wiring) EXPECT_TRUE(rig.has(pin));
  }
}

TEST(Repacking, ServesALightNeedWhileOtherDemandKeepsChanging) {
  const OnePath path(20);
  Rig rig(thin_fabric(path.tors + 2, 2), path.lit);
  offer(rig, path.links, gbps(20));
  for (int round = 0; round < 200; ++round) {
    rig.demand(static_cast<int>(path.tors), static_cast<int>(path.tors) + 1, gbps(round % 2 == 0 ? 190 : 0));
    rig.run(3ms);
  }
  EXPECT_EQ(missing(rig, path.links), 0);
}

// The need is light, so it is wanted only while another ToR's traffic fills the fabric. Its own row never
// changes.
TEST(Repacking, ComesBackToANeedWhoseBarRoseForAWhile) {
  const OnePath path(4);
  Rig rig(fabric_of(path.tors, 2), path.lit);
  const auto report = [&](Rate spread) {
    DemandRow row = rig.rows().back();
    row.remainder = spread;
    rig.report(row);
  };
  for (const auto& [pair, circuits] : path.links) rig.demand(pair.first, pair.second, gbps(20));
  const Rate flood = gbps(4000) * static_cast<std::int64_t>(path.tors);
  report(flood);
  rig.run(10ms);
  report(Rate());
  rig.run(100ms);
  ASSERT_EQ(missing(rig, path.links), 1);
  report(flood);
  rig.run(500ms);
  EXPECT_EQ(missing(rig, path.links), 0);
}

TEST(Repacking, ALongPathMovesInStagesWithinTheShareThatMayBeDark) {
  const OnePath path(150);
  Fabric fabric = thin_fabric(path.tors, 2);
  fabric.planner.dark_ports_percent = 5;
  Rig rig(without_fillers(fabric), path.lit);
  offer(rig, path.links, gbps(90));
  rig.run(1s);
  EXPECT_EQ(missing(rig, path.links), 0);
  EXPECT_EQ(rig.connections(), 301);
  for (const Rig::TimedStage& last : rig.stages()) {
    std::size_t dark = 0;
    for (const Rig::TimedStage& each : rig.stages()) {
      if (each.at > last.at || each.at + fabric.demand_aware.reconfiguration <= last.at) continue;
      for (const Change& change : each.stage.changes) dark += change.dst != kNoTor ? 1 : 0;
    }
    EXPECT_LE(dark, (path.tors * 2 * 5 / 100) + 1);
  }
}

// Each sender has room on its two static uplinks, so no queue stands, and each pair is under the bar. But
// their routes meet.
TEST(FullStaticLinks, EarnCircuitsForThePairsThatCrossThem) {
  Fabric fabric = thin_fabric(96, 1);
  fabric.statics.spines = 2;
  fabric.planner.threshold_percent = 100;
  const auto circuits_lit = [&](int pairs) {
    Rig rig(fabric);
    for (int src = 0; src < pairs; ++src) rig.demand(src, src + 48, gbps(60));
    rig.run(200ms);
    return rig.connections();
  };
  EXPECT_EQ(circuits_lit(1), 0);
  EXPECT_GT(circuits_lit(8), 0);
}

// ToR 0 has one rotor port, and the static links beside it stay empty, as every sender has room on its own
// rotor.
TEST(FullRelays, EarnCircuitsForThePairsThatCrossThem) {
  Fabric fabric = fabric_of(16, 4);
  fabric.statics.spines = 8;
  fabric.rotors.spines = 1;
  const auto circuits_lit = [&](int senders) {
    Rig rig(fabric);
    for (int src = 1; src <= senders; ++src) rig.demand(3 * src, 0, gbps(30));
    rig.run(200ms);
    return rig.connections();
  };
  EXPECT_EQ(circuits_lit(1), 0);
  EXPECT_GT(circuits_lit(4), 0);
}

TEST(Repacking, ANeedThatDropsNothingWaitsUntilALongPathWouldHavePaid) {
  const OnePath path(6);
  Rig rig(fabric_of(path.tors, 2), path.lit);
  for (const auto& [pair, circuits] : path.links) rig.demand(pair.first, pair.second, gbps(90));
  rig.run(10 * rig.fabric().flight_time());
  EXPECT_EQ(rig.changes(), 0);
  rig.run(10 * rig.fabric().flight_time());
  EXPECT_EQ(missing(rig, path.links), 0);
}

}  // namespace
}  // namespace heliostat
