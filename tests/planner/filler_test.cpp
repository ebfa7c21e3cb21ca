#include <gmock/gmock.h>

#include <numeric>

#include "planner/support/rig.h"

namespace heliostat {
namespace {

// The default rotors carry 2,880 Gb/s of evenly spread traffic.
constexpr Rate kEasySpread = gbps(2100);
constexpr Rate kSpreadThatJustFits = gbps(2850);
constexpr Rate kSpreadThatNeedsRelays = gbps(3400);

void spread_from_all(Rig& rig, Rate rate) {
  std::vector<DemandRow> rows = rig.rows();
  for (DemandRow& row : rows) row.remainder = rate;
  rig.report(rows);
}

std::vector<std::int64_t> circuits_of_each_pair(const Rig& rig) {
  std::vector<std::int64_t> counts;
  for (int src = 0; std::cmp_less(src, rig.fabric().tors); ++src) {
    for (int dst = 0; std::cmp_less(dst, rig.fabric().tors); ++dst) {
      if (src != dst) counts.push_back(rig.circuits(src, dst));
    }
  }
  return counts;
}

std::int64_t circuits_in_all(const Rig& rig) {
  const std::vector<std::int64_t> counts = circuits_of_each_pair(rig);
  return std::reduce(counts.begin(), counts.end());
}

Fabric with_few_statics(std::size_t tors, std::size_t spines) {
  Fabric fabric = fabric_of(tors, spines);
  fabric.statics.spines = 8;
  return fabric;
}

Fabric blocks_of(std::size_t tors, std::size_t spines) {
  Fabric fabric = with_few_statics(tors, spines);
  fabric.rotors.spines = 0;
  fabric.demand_aware.duplex = true;
  fabric.planner.fill_from_percent = 0;
  return fabric;
}

TEST(Fillers, AFabricThatKeepsUpHasNone) {
  Rig rig(fabric_of(32, 8));
  spread_from_all(rig, kEasySpread);
  rig.run(200ms);
  EXPECT_EQ(rig.changes(), 0);
}

TEST(Fillers, NoneIsLitWhereTorsDoNotRelay) {
  Fabric fabric = with_few_statics(32, 8);
  fabric.data_plane.relay_over_circuits = false;
  Rig rig(fabric);
  spread_from_all(rig, kSpreadThatNeedsRelays);
  rig.run(200ms);
  EXPECT_EQ(rig.changes(), 0);
}

TEST(Fillers, ThoseOfADeadTorAreReplaced) {
  Rig rig(with_few_statics(16, 4));
  spread_from_all(rig, kSpreadThatNeedsRelays);
  rig.run(200ms);
  const auto with_tor_3 = [&] {
    return std::ranges::count_if(rig.wiring().circuits(), [](const Circuit& each) {
      return each.src == TorId(3) || each.dst == TorId(3);
    });
  };
  ASSERT_EQ(with_tor_3(), 8);
  rig.planner().observe(seen::Gone{rig.now(), TorId(3)});
  rig.run(200ms);
  EXPECT_EQ(with_tor_3(), 0);
  EXPECT_EQ(circuits_in_all(rig), 15 * 4);
}

TEST(Fillers, TakeNearlyEveryPortOfAnyEquipmentAndThenStay) {
  for (const bool duplex : {false, true}) {
    for (const auto pattern :
         {std::optional<CablingPattern>(), std::optional(CablingPattern::kTwoStage),
          std::optional(CablingPattern::kSpread), std::optional(CablingPattern::kPods)}) {
      Fabric fabric = with_few_statics(64, 8);
      fabric.demand_aware.duplex = duplex;
      fabric.demand_aware.ports = pattern ? 16 : 0;
      if (pattern) fabric.demand_aware.cabling.pattern = *pattern;
      SCOPED_TRACE(fmt::format("{} {}", duplex, pattern ? name_of(*pattern) : "ideal"));
      Rig rig(fabric);
      spread_from_all(rig, kSpreadThatNeedsRelays);
      rig.run(3ms);
      EXPECT_GE(circuits_in_all(rig), 64 * 8 * 9 / 10);
      rig.run(1s);
      EXPECT_THAT(circuits_of_each_pair(rig), testing::Each(testing::Le(2)));
      const std::size_t changes = rig.changes();
      rig.fail_over();
      rig.run(200ms);
      EXPECT_EQ(rig.changes(), changes);
    }
  }
}

TEST(Fillers, OnlyACrowdedSideGetsThem) {
  Rig rig(with_few_statics(32, 8));
  rig.report({TorId(5), kSpreadThatNeedsRelays, rig.fabric().buffer});
  rig.run(50ms);
  EXPECT_EQ(circuits_in_all(rig), 8);
  for (int spine = 0; spine < 8; ++spine) EXPECT_NE(rig.wiring()[rig.spine(spine)].dst_of(TorId(5)), kNoTor);
  EXPECT_THAT(rig.explain(5, 6), testing::HasSubstr("relay"));
  EXPECT_THAT(rig.explain(6, 7), testing::Not(testing::HasSubstr("relay")));
}

TEST(Fillers, LightWithTheFirstCircuitsWhereTheOtherPathsCouldNotBridgeADarkTime) {
  Fabric fabric = with_few_statics(16, 80);
  fabric.rotors.spines = 0;
  Rig rig(fabric);
  for (int pair = 0; pair < 16 * 15; ++pair) rig.demand(pair % 16, (pair + 1 + (pair / 16)) % 16, gbps(200));
  rig.run(3ms);
  EXPECT_GE(circuits_in_all(rig), 16 * 78);
}

TEST(Fillers, YieldAtOnceToANeedOrAGuessAndTheirOtherEndsAreLitAgain) {
  Rig rig(with_few_statics(32, 8));
  spread_from_all(rig, kSpreadThatNeedsRelays);
  rig.run(100ms);
  rig.demand(0, 1, gbps(400));
  const std::vector guess{Expectation{TorId(2), TorId(3), 4, 50}};
  rig.planner().observe(seen::Expected{guess});
  rig.run(300us);
  EXPECT_EQ(rig.circuits(0, 1), 4);
  EXPECT_EQ(rig.circuits(2, 3), 4);
  rig.run(200ms);
  EXPECT_EQ(circuits_in_all(rig), 32 * 8);
}

TEST(Fillers, OfAFullSideGiveWayToLightPairsOneAtATime) {
  Fabric fabric = with_few_statics(64, 8);
  fabric.planner.fill_from_percent = 0;
  Rig rig(fabric);
  rig.run(100ms);
  std::vector<int> peers;
  for (int dst = 1; dst < 64 && peers.size() < 16; ++dst) {
    if (rig.circuits(0, dst) == 0) peers.push_back(dst);
  }
  rig.report({TorId(0), kSpreadThatNeedsRelays * 2});
  rig.run(5ms);
  for (const int dst : peers) rig.demand(0, dst, gbps(30));
  const auto served = [&] {
    return std::ranges::count_if(peers, [&](int dst) { return rig.circuits(0, dst) > 0; });
  };
  for (int dark_times = 1; dark_times < 8; ++dark_times) {
    rig.run(fabric.demand_aware.reconfiguration);
    EXPECT_LE(served(), dark_times);
  }
  rig.run(200ms);
  EXPECT_EQ(served(), 8);
}

// Each of the first `senders` needs 7 of its 8 ports at once. Returns how many of those pairs have a circuit
// before any can be lit.
std::int64_t first_wave(Rate spread, int senders) {
  constexpr int kTors = 128;
  constexpr int kPeers = 7;
  Fabric fabric = with_few_statics(kTors, 8);
  fabric.planner.fill_from_percent = 0;
  std::vector<Rig::Link> fillers(std::size_t{8} * kTors);  // None joins a sender to one of its new peers.
  for (int port = 0; Rig::Link & link : fillers) {
    link = {port / kTors, port % kTors, (port + 20 + (port / kTors)) % kTors};
    ++port;
  }
  Rig rig(fabric, fillers);
  spread_from_all(rig, spread);
  rig.run(100ms);
  std::vector<DemandRow> rows(rig.rows().begin(), rig.rows().begin() + senders);
  for (DemandRow& row : rows) {
    for (int peer = 1; peer <= kPeers; ++peer)
      row.pairs.push_back({TorId((row.src.value + peer) % kTors), gbps(100)});
    std::ranges::sort(row.pairs, {}, &PairDemand::dst);
  }
  rig.report(rows);
  const auto served = [&] {
    std::int64_t pairs = 0;
    for (const DemandRow& row : rows) {
      for (const PairDemand& pair : row.pairs)
        pairs += rig.circuits(row.src.value, pair.dst.value) > 0 ? 1 : 0;
    }
    return pairs;
  };
  rig.run(fabric.demand_aware.reconfiguration / 2);
  const std::int64_t first = served();
  rig.run(4 * fabric.flight_time());
  EXPECT_EQ(served(), kPeers * senders);
  return first;
}

TEST(Fillers, HalfStayLitAtASenderWhoseOtherPathsCouldNotBridgeTheDarkTime) {
  EXPECT_EQ(first_wave(kSpreadThatJustFits, 1), 4);
  // In a burst, one sender's new circuit may take another's filler dark, and so free a port beyond its wave.
  EXPECT_THAT(first_wave(kSpreadThatJustFits, 128),
              testing::AllOf(testing::Gt(3 * 128), testing::Lt(6 * 128)));
}

TEST(Fillers, AllYieldAtOnceWhereTheOtherPathsBridgeTheDarkTime) {
  for (const int senders : {1, 128}) EXPECT_EQ(first_wave(gbps(500), senders), 7 * senders);
}

TEST(Fillers, OutlastALullButGoForNewNeedsOnceTheLoadHasStayedAway) {
  Rig rig(with_few_statics(32, 8));
  spread_from_all(rig, kSpreadThatNeedsRelays);
  rig.run(100ms);
  spread_from_all(rig, Rate());
  const auto come_and_go = [&](int distance) {
    for (const Rate rate : {gbps(400), Rate()}) {
      for (int src = 0; src < 32; ++src) rig.demand(src, (src + distance) % 32, rate);
      rig.run(150ms);
    }
  };
  come_and_go(1);
  EXPECT_EQ(circuits_in_all(rig), 32 * 8);
  rig.run(3s);
  come_and_go(2);
  come_and_go(3);
  EXPECT_LE(circuits_in_all(rig), 32 * 6);
}

TEST(Fillers, FormAnEvenMeshOnManySpinesEvenAfterOnePairHadMostPorts) {
  Rig rig(blocks_of(16, 120));
  rig.demand(0, 1, gbps(10'000));
  rig.run(100ms);
  EXPECT_GE(rig.circuits(0, 1), 100);
  rig.demand(0, 1, Rate());
  rig.run(2s);
  EXPECT_EQ(circuits_in_all(rig), 16 * 120);
  EXPECT_THAT(circuits_of_each_pair(rig), testing::Each(testing::AllOf(testing::Ge(2), testing::Le(16))));
}

std::int64_t left_by_draining(Rate spread) {
  Rig rig(with_few_statics(32, 16));
  spread_from_all(rig, spread);
  rig.run(100ms);
  EXPECT_EQ(circuits_in_all(rig), 32 * 16);
  DrainSet drains;
  for (int spine = 0; spine < 16; ++spine) drains.set({.spine = rig.spine(spine)}, true);
  rig.drain(drains);
  rig.run(300ms);
  return circuits_in_all(rig);
}

TEST(Fillers, ADrainLeavesThoseThatTheTrafficCannotDoWithout) {
  EXPECT_EQ(left_by_draining(kSpreadThatJustFits), 0);
  EXPECT_EQ(left_by_draining(kSpreadThatNeedsRelays), 32 * 16);
}

TEST(Fillers, ADrainAllowsForRotorSlotsThatDoNotDivideEvenly) {
  for (const auto& [tors, fits] : {std::pair{41, true}, {38, false}}) {
    Fabric fabric = fabric_of(tors, 1);
    fabric.statics.spines = 0;
    fabric.rotors.spines = 4;
    Rig rig(fabric, {{0, 0, 1}});
    spread_from_all(rig, fabric.rotor_link() * 4 * 98 / 100);
    rig.run(100ms);
    rig.drain({{{.spine = rig.spine(0)}}});
    rig.run(100ms);
    EXPECT_EQ(circuits_in_all(rig) == 0, fits) << tors;
  }
}

TEST(Fillers, ThoseThatRelayDoNotYieldToTheReplacementOfADrainedCircuit) {
  for (const auto& [spread, replaced] : {std::pair{gbps(2600), true}, {kSpreadThatNeedsRelays, false}}) {
    Rig rig(with_few_statics(64, 4), {{0, 0, 1}});
    rig.demand(0, 1, gbps(90));
    spread_from_all(rig, spread);
    rig.run(100ms);
    rig.drain({{{.spine = rig.spine(0)}}});
    rig.run(100ms);
    EXPECT_EQ(rig.circuits(0, 1), 1);
    EXPECT_EQ(rig.has({0, 0, 1}), !replaced);
  }
}

TEST(Fillers, ADrainTakesThoseThatHaveOthersBesideThem) {
  Rig rig(blocks_of(8, 70));
  rig.run(100ms);
  rig.pause();
  rig.demand(0, 1, gbps(100) * rig.circuits(0, 1) + gbps(1000));
  DrainSet drains;
  for (int spine = 0; spine < 70; ++spine) {
    drains.set({.spine = rig.spine(spine)}, true);
    rig.drain(drains);
    rig.run(50ms);
  }
  EXPECT_LT(circuits_in_all(rig), 8 * 60);
  std::int64_t two_hops = 0;
  for (int relay = 2; relay < 8; ++relay)
    two_hops += std::min(rig.circuits(0, relay), rig.circuits(relay, 1));
  EXPECT_GE(two_hops, 10);
}

TEST(Fillers, AScheduleMovesThoseThatRelayAFewAtATime) {
  Rig rig(with_few_statics(32, 16));
  spread_from_all(rig, gbps(3600));
  rig.run(100ms);
  rig.pause();
  std::vector<Rig::Link> wiring;
  wiring.reserve(32UZ * 16);
  for (int port = 0; port < 32 * 16; ++port)
    wiring.push_back({port / 32, port % 32, (port + 1 + (port / 32)) % 32});
  const std::size_t before = rig.connections();
  rig.target(wiring);
  rig.run(5ms);
  EXPECT_LE(rig.connections() - before, 32 * 4);
  rig.run(500ms);
  EXPECT_EQ(rig.planner().progress().carried.changes_left, 0);
  rig.target({{0, 0, kNoTor.value}});
  rig.run(200ms);
  EXPECT_THAT(*rig.planner().progress().held,
              testing::ElementsAre(testing::Field(&HeldChange::wait, Wait::kNoRoom)));
}

}  // namespace
}  // namespace heliostat
