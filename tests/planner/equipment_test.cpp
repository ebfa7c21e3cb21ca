// Duplex links and cablings. The rig checks after every stage that the equipment could hold the wiring.
#include <gmock/gmock.h>

#include <boost/range/algorithm_ext/erase.hpp>
#include <numeric>
#include <set>

#include "planner/support/exact_bound.h"
#include "planner/support/random_demand.h"

namespace heliostat {
namespace {

using testing::HasSubstr;

Fabric duplex_of(std::size_t tors, std::size_t spines) {
  Fabric fabric = fabric_of(tors, spines);
  fabric.demand_aware.duplex = true;
  return fabric;
}

Fabric cabled(Fabric fabric, CablingPattern pattern, std::size_t ports) {
  fabric.demand_aware.cabling.pattern = pattern;
  fabric.demand_aware.ports = ports;
  return fabric;
}

Fabric with_no_other_way(Fabric fabric) {
  fabric.statics.spines = 1;
  fabric.rotors.spines = 0;
  return fabric;
}

void both_ways(Rig& rig, int one, int other, Rate rate) {
  rig.demand(one, other, rate);
  rig.demand(other, one, rate);
}

TEST(Duplex, EitherDirectionEarnsOneLinkUnderEveryPolicy) {
  for (const Policy policy : {Policy::kAdaptive, Policy::kGreedy, Policy::kHelios}) {
    Fabric fabric = duplex_of(6, 4);
    fabric.planner.policy = policy;
    Rig rig(fabric);
    rig.demand(0, 1, gbps(90));
    both_ways(rig, 2, 3, gbps(90));
    rig.demand(4, 5, gbps(70));
    rig.demand(5, 4, gbps(290));
    rig.run(300ms);
    EXPECT_EQ(rig.circuits(1, 0), 1) << name_of(policy);
    EXPECT_EQ(rig.circuits(2, 3), 1) << name_of(policy);
    EXPECT_EQ(rig.circuits(4, 5), 3) << name_of(policy);
    EXPECT_EQ(rig.changes(), 10) << name_of(policy);
    EXPECT_THAT(rig.explain(1, 0), HasSubstr("for the sake of its reverse"));
  }
}

TEST(Duplex, ALinkIsWorthBothOfItsDirections) {
  Rig rig(duplex_of(4, 1), {{0, 0, 1}});
  both_ways(rig, 0, 1, gbps(55));
  rig.demand(0, 2, gbps(100));
  rig.run(300ms);
  EXPECT_TRUE(rig.has({0, 1, 0}));
  rig.demand(2, 0, gbps(100));
  rig.run(300ms);
  EXPECT_TRUE(rig.has({0, 2, 0}));
}

TEST(Duplex, TheLightHalfOfANewLinkCountsToo) {
  Rig rig(duplex_of(4, 1));
  rig.demand(1, 0, gbps(45));
  rig.run(5ms);
  rig.demand(0, 1, gbps(55));
  rig.run(50ms);
  rig.demand(0, 2, gbps(100));
  rig.run(500ms);
  EXPECT_TRUE(rig.has({0, 1, 0}));
}

TEST(Duplex, AnIdleHalfIsNeverSweptOrGivenToAGuess) {
  Rig rig(duplex_of(32, 1));
  both_ways(rig, 0, 1, gbps(90));
  rig.run(50ms);
  rig.demand(1, 0, Rate());
  rig.planner().observe(seen::Expected{{Expectation{TorId(1), TorId(2), 1, 100}}});
  for (int src = 4; src < 32; src += 2) {
    rig.demand(src, src + 1, gbps(90));
    rig.run(10ms);
  }
  EXPECT_TRUE(rig.has({0, 0, 1}));
  rig.demand(0, 1, Rate());
  rig.run(50ms);
  EXPECT_TRUE(rig.has({0, 2, 1}));
}

TEST(Duplex, AFailureOfEitherPortMovesTheLinkUntilBothWork) {
  Rig rig(duplex_of(4, 2), {{0, 0, 1}});
  rig.demand(0, 1, gbps(190));
  for (const bool receives : {false, true})
    rig.planner().observe(seen::FailedPort{rig.spine(0), {TorId(0), receives}, true});
  rig.planner().observe(seen::FailedPort{rig.spine(0), {TorId(0), false}, false});
  rig.run(100ms);
  EXPECT_FALSE(rig.has({0, 0, 1}));
  EXPECT_TRUE(rig.has({1, 0, 1}));
  rig.planner().observe(seen::FailedPort{rig.spine(0), {TorId(0), true}, false});
  rig.run(100ms);
  EXPECT_EQ(rig.circuits(0, 1), 2);
}

TEST(Duplex, TrafficEitherWayHoldsADrainOrATarget) {
  for (const auto& [src, dst] : {std::pair{0, 1}, {1, 0}}) {
    for (const bool drains : {false, true}) {
      Rig rig(with_no_other_way(duplex_of(4, 1)), {{0, 0, 1}});
      rig.pause();
      rig.demand(src, dst, gbps(99));
      drains ? rig.drain({{{.spine = rig.spine(0)}}}) : rig.target({{0, 0, 2}});
      rig.run(200ms);
      EXPECT_EQ(rig.changes(), 0);
      EXPECT_EQ(rig.planner().progress().held->at(0).wait, Wait::kNoRoom);
      rig.demand(src, dst, gbps(5));
      rig.run(DemandPeaks::kSpan + 100ms);
      EXPECT_FALSE(rig.has({0, src, dst}));
    }
  }
}

TEST(Duplex, APinOfOneDirectionHoldsTheLink) {
  Rig rig(duplex_of(4, 1));
  rig.pin({{0, 0, 1}});
  both_ways(rig, 1, 2, gbps(100));
  rig.target({{0, 1, 3}, {0, 1, kNoTor.value}});
  rig.run(200ms);
  EXPECT_TRUE(rig.has({0, 1, 0}));
  rig.pin({});
  rig.run(200ms);
  EXPECT_TRUE(rig.has({0, 1, 2}));
}

TEST(Duplex, TargetsEndAsIfAppliedInOrder) {
  Random random(1);
  Fabric fabric = duplex_of(8, 2);
  fabric.planner.policy = Policy::kNone;
  Rig rig(fabric);
  add_random_demand(rig, random, 100, gbps(50), gbps(100));
  Wiring expected(fabric);
  for (int round = 0; round < 200; ++round) {
    for (int step = 0; step < 10; ++step) {
      Rig::Link link = any_link(random, fabric);
      const auto [spine, src, dst] = rig.circuit(link);
      if (random.chance(0.3)) {
        link.dst = kNoTor.value;
        if (const TorId peer = expected[spine].dst_of(src); peer != kNoTor)
          expected.apply({spine, peer, kNoTor});
        expected.apply({spine, src, kNoTor});
      } else {
        expected.apply({spine, src, dst});
        expected.apply({spine, dst, src});
      }
      rig.target({link});
      rig.run(random.between(0us, 300us));
    }
    rig.run(300ms);
    ASSERT_EQ(rig.planner().progress().carried.changes_left, 0);
    ASSERT_EQ(rig.wiring(), expected) << "round " << round;
  }
}

// The demand is one random pairing for each spine, so it has odd cycles, and a wiring that carries all of it.
TEST(Duplex, FindsAWiringThatUsesEveryPort) {
  for (const auto& [tors, spines] : {std::pair{10UZ, 3UZ}, {32, 6}, {64, 16}, {200, 8}}) {
    Random random(tors);
    Rig rig(with_no_other_way(duplex_of(tors, spines)));
    std::map<std::pair<int, int>, Rate> demand;
    std::vector<int> order(tors);
    std::iota(order.begin(), order.end(), 0);
    for (std::size_t spine = 0; spine < spines; ++spine) {
      random.shuffle(order);
      for (std::size_t at = 0; at < tors; ++at) demand[{order[at], order[at ^ 1]}] += gbps(100);
    }
    for (const auto& [pair, rate] : demand) rig.demand(pair.first, pair.second, rate);
    rig.run(2s);
    EXPECT_EQ(carried(rig.fabric(), rig.rows(), rig.wiring()),
              gbps(100) * std::ssize(order) * static_cast<std::int64_t>(spines))
        << tors;
  }
}

// The most that any duplex wiring carries, by trying every one.
Rate best_of_all_wirings(const Rig& rig) {
  const auto tors = static_cast<int>(rig.fabric().tors);
  Wiring wiring(rig.fabric());
  const auto fill = [&](const auto& self, int place) -> Rate {
    if (std::cmp_equal(place, rig.fabric().tors * rig.fabric().demand_aware.spines))
      return carried(rig.fabric(), rig.rows(), wiring);
    const SpineId spine = rig.spine(place / tors);
    const TorId tor(place % tors);
    if (wiring[spine].dst_of(tor) != kNoTor) return self(self, place + 1);
    Rate best;
    for (const TorId peer : id_range<TorId>(tor.value + 1U, rig.fabric().tors)) {
      if (wiring[spine].dst_of(peer) != kNoTor) continue;
      for (const Change change : {Change{spine, tor, peer}, {spine, peer, tor}}) wiring.apply(change);
      best = std::max(best, self(self, place + 1));
      for (const TorId end : {tor, peer}) wiring.apply({spine, end, kNoTor});
    }
    return best;
  };
  return fill(fill, 0);
}

TEST(Duplex, SmallCasesComeCloseToTheBestWiring) {
  Rate got;
  Rate best;
  for (std::uint64_t seed = 0; seed < 24; ++seed) {
    Random random(seed);
    Rig rig(seed % 2 == 0 ? duplex_of(8, 2) : duplex_of(6, 3));
    add_random_demand(rig, random, 16, gbps(50), gbps(100));
    rig.run(1s);
    got += carried(rig.fabric(), rig.rows(), rig.wiring());
    best += best_of_all_wirings(rig);
  }
  EXPECT_GE(got * 1000 / best, 970);
}

// The most that any wiring within the cabling carries, by trying each pair that has traffic on each spine.
Rate best_of_all_cabled_wirings(const Rig& rig) {
  const bool duplex = rig.fabric().demand_aware.duplex;
  std::set<Circuit> useful;
  for (const DemandRow& row : rig.rows()) {
    for (const PairDemand& pair : row.pairs) {
      for (const SpineId spine : rig.fabric().spines(SpineKind::kDemandAware))
        useful.insert(duplex && pair.dst < row.src ? Circuit{spine, pair.dst, row.src}
                                                   : Circuit{spine, row.src, pair.dst});
    }
  }
  Wiring wiring(rig.fabric());
  IdVector<BundleId, std::size_t> used(rig.cabling().bundle_count());
  const auto choose = [&](const auto& self, std::set<Circuit>::iterator next) -> Rate {
    if (next == useful.end()) return carried(rig.fabric(), rig.rows(), wiring);
    const auto [spine, src, dst] = *next;
    const Rate without = self(self, ++next);
    if (wiring[spine].dst_of(src) != kNoTor || wiring[spine].src_of(dst) != kNoTor) return without;
    const std::array both{Circuit{spine, src, dst}, Circuit{spine, dst, src}};
    const auto halves = std::span(both).first(duplex ? 2 : 1);
    bool has_fibres = true;
    for (const Circuit half : halves) {
      const BundleId bundle = rig.cabling().bundle(half);
      has_fibres &= ++used[bundle] <= rig.cabling().capacity(bundle);
      wiring.apply({half.spine, half.src, half.dst});
    }
    const Rate with = has_fibres ? self(self, next) : Rate();
    for (const Circuit half : halves) {
      --used[rig.cabling().bundle(half)];
      wiring.apply({half.spine, half.src, kNoTor});
    }
    return std::max(with, without);
  };
  return choose(choose, useful.begin());
}

TEST(Cabled, SmallCasesComeCloseToTheBestWiring) {
  for (const CablingPattern pattern : {CablingPattern::kTwoStage, CablingPattern::kSpread}) {
    for (const bool duplex : {false, true}) {
      Rate got;
      Rate best;
      for (std::uint64_t seed = 0; seed < 24; ++seed) {
        Random random(seed);
        Rig rig(cabled(duplex ? duplex_of(8, 2) : fabric_of(8, 2), pattern, 4));
        add_random_demand(rig, random, 16, gbps(50), gbps(100));
        rig.run(1s);
        got += carried(rig.fabric(), rig.rows(), rig.wiring());
        best += best_of_all_cabled_wirings(rig);
      }
      EXPECT_THAT(got * 1000 / best, testing::AllOf(testing::Ge(970), testing::Le(1000)))
          << name_of(pattern) << duplex;
    }
  }
}

Fabric with_slow_devices(Fabric fabric) {
  fabric.demand_aware.reconfiguration = 40ms;
  fabric.demand_aware.overlapping_moves = false;
  fabric.data_plane.relay_over_circuits = false;  // Or such slow ports would all be lit.
  return fabric;
}

TEST(OneCommandAtATime, TheRowsOfABurstShareOneStageButCannotKeepItOpen) {
  Rig rig(with_slow_devices(fabric_of(32, 2)));
  for (int src = 0; src < 24; ++src) {
    rig.demand(src, src + 1, gbps(90));
    rig.run(400us);
  }
  rig.run(200us);
  EXPECT_EQ(rig.connections(), 24);
  ASSERT_EQ(rig.stages().size(), 2);
  EXPECT_EQ(rig.stages().front().at, Rig::kStart + 5ms);
}

TEST(OneCommandAtATime, APauseLeavesNoMoveBehind) {
  Rig rig(with_slow_devices(fabric_of(8, 2)));
  rig.demand(0, 1, gbps(90));
  rig.run(100us);
  rig.pause();
  rig.run(100us);
  EXPECT_EQ(rig.planner().progress().carried.version, 1);
  EXPECT_EQ(rig.connections(), 1);
}

// Sixteen ToRs on one spine, in four groups with one fibre from each to each.
class OneFibre : public testing::Test {
 protected:
  OneFibre() {
    for (int src = 1; src < 16 && other_.src == 0; ++src) {
      for (int dst = 0; dst < 16; ++dst) {
        const Rig::Link link{0, src, dst};
        if (dst != 1 && dst != src && rig_.cabling().bundle(rig_.circuit(link)) == bundle()) other_ = link;
      }
    }
  }
  [[nodiscard]] BundleId bundle() const { return rig_.cabling().bundle(rig_.circuit({0, 0, 1})); }

  Rig rig_{cabled(fabric_of(16, 1), CablingPattern::kTwoStage, 4), {{0, 0, 1}}};
  Rig::Link other_;  // Needs the same fibre as the lit circuit, and neither of its ports.
};

TEST_F(OneFibre, ANeedTakesItFromAnIdleCircuitAtOnce) {
  rig_.demand(other_.src, other_.dst, gbps(90));
  rig_.run(200us);
  EXPECT_TRUE(rig_.has(other_));
}

TEST_F(OneFibre, ABusyCircuitGivesItUpOnlyToAMuchHeavierPair) {
  rig_.demand(0, 1, gbps(90));
  rig_.demand(other_.src, other_.dst, gbps(95));
  rig_.run(300ms);
  EXPECT_EQ(rig_.changes(), 0);
  EXPECT_THAT(rig_.explain(other_.src, other_.dst), HasSubstr("every fibre"));
  rig_.demand(0, 1, gbps(50));
  rig_.run(100ms);
  EXPECT_TRUE(rig_.has(other_));
}

TEST_F(OneFibre, ItsFailureEndsItsCircuitUntilItIsRepaired) {
  rig_.demand(0, 1, gbps(90));
  rig_.planner().observe(seen::DarkFibres{bundle(), 1});
  rig_.run(100ms);
  EXPECT_EQ(rig_.circuits(0, 1), 0);
  rig_.planner().observe(seen::DarkFibres{bundle(), 0});
  rig_.run(5ms);
  EXPECT_EQ(rig_.circuits(0, 1), 1);
}

TEST_F(OneFibre, ATargetTakesItFromThePolicyButNotFromAPin) {
  rig_.pin({{0, 0, 1}});
  rig_.target({other_});
  rig_.run(100ms);
  EXPECT_EQ(rig_.planner().progress().held->at(0).wait, Wait::kNoFibre);
  rig_.pin({});
  rig_.run(100ms);
  EXPECT_TRUE(rig_.has(other_));
}

TEST_F(OneFibre, WhilePausedATargetTakesItOnlyFromACircuitThatMustGoAnyway) {
  rig_.pause();
  rig_.target({other_});
  rig_.run(100ms);
  EXPECT_EQ(rig_.planner().progress().held->at(0).darkens, rig_.circuit({0, 0, 1}));
  rig_.target({{0, 0, kNoTor.value}});
  rig_.run(10ms);
  EXPECT_TRUE(rig_.has(other_));
}

TEST_F(OneFibre, WithNoPolicyATargetTakesItAsUnderAnyOther) {
  Fabric fabric = rig_.fabric();
  fabric.planner.policy = Policy::kNone;
  Rig rig(fabric, {{0, 0, 1}});
  rig.target({other_});
  rig.run(100ms);
  EXPECT_TRUE(rig.has(other_));
}

TEST(Pods, APairThatNoSpineJoinsGetsNothingAndIsToldWhy) {
  Rig rig(cabled(fabric_of(8, 2), CablingPattern::kPods, 4));
  rig.demand(0, 3, gbps(190));
  rig.demand(1, 4, gbps(190));
  rig.run(100ms);
  EXPECT_EQ(rig.circuits(0, 3), 2);
  EXPECT_EQ(rig.changes(), 2);
  EXPECT_THAT(rig.explain(1, 4), HasSubstr("No spine's cabling joins"));
}

TEST(Spread, APairGetsEachSpineThatJoinsIt) {
  Rig rig(cabled(fabric_of(32, 8), CablingPattern::kSpread, 8));
  rig.demand(0, 1, gbps(800));
  rig.run(100ms);
  EXPECT_EQ(rig.circuits(0, 1), 2);
  EXPECT_THAT(rig.explain(0, 1), HasSubstr("joins it on 2 of the 8 spines"));
}

struct Equipment {
  CablingPattern pattern;
  std::size_t ports;
  bool duplex;
};

class AnyEquipment : public testing::TestWithParam<std::tuple<Equipment, Policy>> {
 protected:
  static Fabric fabric() {
    const auto [equipment, policy] = GetParam();
    Fabric fabric = cabled(fabric_of(24, 6), equipment.pattern, equipment.ports);
    fabric.demand_aware.duplex = equipment.duplex;
    fabric.planner.policy = policy;
    return fabric;
  }

  // Returns the stages.
  static std::vector<std::vector<Change>> abuse(Rig& rig, std::uint64_t seed, bool ask_why) {
    Random random(seed);
    for (int step = 0; step < 400; ++step) {
      const Rig::Link link = any_link(random, rig.fabric());
      const Circuit any = rig.circuit(link);
      const bool flag = random.chance(0.3);
      Planner& planner = rig.planner();
      add_random_demand(rig, random, 3, gbps(5), gbps(200));
      for (DemandRow row : rig.rows()) {
        if (boost::remove_erase_if(row.pairs, [&](const PairDemand&) { return random.chance(0.03); }).size() <
            rig.rows()[row.src.value].pairs.size())
          rig.report(row);
      }
      if (random.chance(0.1)) planner.observe(seen::Stale{any.src, flag});
      if (random.chance(0.1)) planner.observe(seen::Stalled{any.spine, flag});
      if (random.chance(0.1)) planner.observe(seen::Stuck{any, flag});
      if (random.chance(0.1))
        planner.observe(seen::FailedPort{any.spine, {any.src, random.chance(0.5)}, flag});
      if (random.chance(0.1)) planner.observe(seen::DarkFibres{rig.cabling().bundle(any), flag ? 1U : 0U});
      if (random.chance(0.1)) rig.pause(flag);
      if (random.chance(0.3)) planner.observe(seen::Expected{{Expectation{any.src, any.dst, 1, 90}}});
      if (random.chance(0.02)) rig.drain({{{any.spine, any.src}}});
      if (random.chance(0.1)) rig.pin({link, any_link(random, rig.fabric())});
      if (random.chance(0.1)) rig.target({link});
      if (random.chance(0.01)) rig.fail_over();
      if (ask_why) (void)rig.explain(link.src, link.dst);
      rig.run(random.between(0ms, 2ms));
    }
    std::vector<std::vector<Change>> stages;
    for (const Rig::TimedStage& each : rig.stages()) stages.push_back(each.stage.changes);
    return stages;
  }
};
INSTANTIATE_TEST_SUITE_P(Planner, AnyEquipment,
                         testing::Combine(testing::Values(Equipment{CablingPattern::kTwoStage, 0, true},
                                                          Equipment{CablingPattern::kTwoStage, 6, false},
                                                          Equipment{CablingPattern::kTwoStage, 8, true},
                                                          Equipment{CablingPattern::kSpread, 8, false},
                                                          Equipment{CablingPattern::kSpread, 8, true},
                                                          Equipment{CablingPattern::kPods, 12, true}),
                                          testing::Values(Policy::kAdaptive, Policy::kGreedy,
                                                          Policy::kHelios)));

TEST_P(AnyEquipment, HoldsEveryStageUnderAnyMixOfInputsWhetherOrNotItIsAskedWhy) {
  for (const std::uint64_t seed : {1U, 2U, 3U}) {
    Rig silent(fabric());
    Rig asked(fabric());
    const auto stages = abuse(silent, seed, false);
    EXPECT_GT(silent.connections(), 50);
    EXPECT_TRUE(stages == abuse(asked, seed, true));
  }
}

TEST_P(AnyEquipment, LeavesNoNeedBesideFreePortsAndFibres) {
  Random random(1);
  Rig rig(fabric());
  add_random_demand(rig, random, 100, gbps(60), gbps(100));
  rig.run(500ms);
  IdVector<BundleId, std::size_t> used(rig.cabling().bundle_count());
  for (const Circuit& circuit : rig.wiring().circuits()) ++used[rig.cabling().bundle(circuit)];
  const auto takes = [&](SpineId spine, TorId src, TorId dst) {
    const BundleId bundle = rig.cabling().bundle(spine, src, dst);
    return rig.wiring()[spine].dst_of(src) == kNoTor && rig.wiring()[spine].src_of(dst) == kNoTor &&
           used[bundle] + (rig.fabric().demand_aware.duplex ? 2 : 1) <= rig.cabling().capacity(bundle);
  };
  for (const DemandRow& row : rig.rows()) {
    for (const PairDemand& pair : row.pairs) {
      if (circuits_of(rig.wiring(), row.src, pair.dst) > 0) continue;
      for (const SpineId spine : rig.wiring().spines()) {
        EXPECT_FALSE(takes(spine, row.src, pair.dst) &&
                     (!rig.fabric().demand_aware.duplex || takes(spine, pair.dst, row.src)))
            << rig.explain(row.src.value, pair.dst.value);
      }
    }
  }
}

TEST(Cabled, ACircuitIsTradedForTwoThatOnlyItsSpineJoins) {
  Fabric fabric = fabric_of(32, 4);
  fabric.demand_aware.ports = 8;
  fabric.demand_aware.cabling.pattern = CablingPattern::kSpread;
  Rig rig(fabric);
  const auto joined = [&](int src, int dst) {
    return rig.cabling().capacity(rig.cabling().bundle(rig.circuit({0, src, dst}))) > 0;
  };
  std::vector<int> receivers;
  for (int tor = 1; tor < 32; ++tor) {
    if (joined(0, tor)) receivers.push_back(tor);
  }
  int other = 31;
  while (other == receivers[0] || !joined(other, receivers[0])) --other;
  rig.demand(0, receivers[0], gbps(90));
  rig.run(50ms);
  rig.demand(0, receivers[1], gbps(85));
  rig.demand(other, receivers[0], gbps(85));
  rig.run(5ms);
  EXPECT_EQ(rig.circuits(0, receivers[1]) + rig.circuits(other, receivers[0]), 2);
}

}  // namespace
}  // namespace heliostat
