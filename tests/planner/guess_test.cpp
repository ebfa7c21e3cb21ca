#include <gmock/gmock.h>

#include <map>

#include "planner/support/random_demand.h"

namespace heliostat {
namespace {

using testing::HasSubstr;

void expect(Rig& rig, int src, int dst, std::uint8_t circuits, std::uint8_t confidence = 90) {
  rig.planner().observe(seen::Expected{{Expectation{TorId(src), TorId(dst), circuits, confidence}}});
}

TEST(Guess, LightsFreePortsThatTheTrafficThenFinds) {
  Rig rig(fabric_of(4, 4));
  expect(rig, 0, 1, 2);
  rig.run(20ms);
  EXPECT_EQ(rig.circuits(0, 1), 2);
  EXPECT_THAT(rig.explain(0, 1), HasSubstr("lit on a guess"));
  rig.demand(0, 1, gbps(190));
  rig.run(20ms);
  EXPECT_EQ(rig.changes(), 2);
  EXPECT_THAT(rig.explain(0, 1), testing::Not(HasSubstr("guess")));
}

TEST(Guess, WaitsForEvenTheLightestTrafficToEnd) {
  Rig rig(fabric_of(4, 1), {{0, 0, 2}});
  rig.demand(0, 2, Rate(1));
  expect(rig, 0, 1, 1, 100);
  rig.run(100ms);
  EXPECT_EQ(rig.changes(), 0);
  rig.demand(0, 2, Rate());
  rig.run(100us);
  EXPECT_TRUE(rig.has({0, 0, 1}));
}

TEST(Guess, PairsShareScarcePortsSoThatEachLacksAsMuch) {
  Rig rig(fabric_of(8, 8));
  for (const int dst : {1, 2, 3}) expect(rig, 0, dst, dst == 2 ? 6 : 4);
  rig.run(20ms);
  EXPECT_THAT((std::array{rig.circuits(0, 1), rig.circuits(0, 2), rig.circuits(0, 3)}),
              testing::ElementsAre(2, 4, 2));
}

TEST(Guess, TheFirstRowOfAPhaseLeavesTheOtherGuessesOfThatPhaseAlone) {
  Rig rig(fabric_of(8, 2));
  for (const int src : {1, 2}) expect(rig, src, 0, 2);
  rig.run(20ms);
  for (const int src : {1, 2}) {
    rig.demand(src, 0, gbps(200));
    rig.run(300us);
  }
  rig.run(50ms);
  EXPECT_EQ(rig.changes(), 2);
}

TEST(Guess, ShiftsNoBusyCircuit) {
  Rig rig(fabric_of(8, 2));
  rig.target({{0, 0, 1}, {1, 2, 3}});
  rig.demand(0, 1, gbps(60));
  rig.demand(2, 3, gbps(60));
  expect(rig, 0, 3, 1, 100);
  rig.run(100ms);
  EXPECT_EQ(rig.changes(), 2);
}

TEST(Guess, YieldsAtOnceAtBothEnds) {
  Rig rig(fabric_of(4, 1));
  expect(rig, 0, 1, 1, 100);
  expect(rig, 2, 3, 1, 100);
  rig.run(20ms);
  rig.demand(0, 3, gbps(50));
  rig.run(100us);
  EXPECT_TRUE(rig.has({0, 0, 3}));
}

TEST(Guess, TheMoreConfidentGetsThePortAndAWithdrawalFreesIt) {
  Rig rig(fabric_of(4, 1));
  expect(rig, 0, 1, 1, 60);
  expect(rig, 0, 2, 1, 80);
  expect(rig, 0, 3, 1, 70);
  rig.run(20ms);
  EXPECT_TRUE(rig.has({0, 0, 2}));
  expect(rig, 0, 2, 0);
  rig.run(100us);
  EXPECT_TRUE(rig.has({0, 0, 3}));
}

TEST(Guess, GivesUpItsPlaceInAFullRow) {
  Rig rig(fabric_of(128, 2));
  for (int dst = 64; dst < 128; ++dst) expect(rig, 0, dst, 1);
  for (int dst = 1; dst < 48; ++dst) rig.demand(0, dst, gbps(2));
  rig.demand(0, 48, gbps(190));
  rig.run(1ms);
  EXPECT_EQ(rig.circuits(0, 48), 2);
}

// The circuit that the pair is meant to keep may be the later one to light.
TEST(Guess, LeavesABusyPairItsOnlyLitCircuit) {
  Rig rig(fabric_of(4, 2));
  rig.demand(0, 1, gbps(190));
  rig.run(9ms);
  rig.demand(0, 1, gbps(90));
  expect(rig, 0, 2, 1);
  rig.planner().observe(seen::Lit{{rig.circuit({1, 0, 1})}});
  rig.run(500us);
  EXPECT_TRUE(rig.has({1, 0, 1}));
  rig.run(5ms);
  EXPECT_EQ(rig.circuits(0, 1), 1);
  EXPECT_EQ(rig.circuits(0, 2), 1);
}

TEST(Guess, TakesNothingFromABusyPairWhileANewLeaderCannotTellWhatIsLit) {
  Rig rig(fabric_of(4, 2), {{0, 0, 1}, {1, 0, 1}});
  rig.demand(0, 1, gbps(90));
  expect(rig, 0, 2, 1);
  rig.run(rig.fabric().flight_time());
  EXPECT_EQ(rig.circuits(0, 1), 2);
  rig.run(2 * rig.fabric().flight_time());
  EXPECT_EQ(rig.circuits(0, 2), 1);
}

TEST(Guess, LeavesABusyPairItsOldCircuitThoughANewOneIsWronglySaidToBeLit) {
  Rig rig(fabric_of(4, 2), {{1, 0, 1}});
  rig.demand(0, 1, gbps(90));
  rig.run(50ms);
  rig.demand(0, 1, gbps(190));
  rig.run(2ms);
  rig.planner().observe(seen::Lit{{rig.circuit({0, 0, 1})}});
  rig.demand(0, 1, gbps(90));
  expect(rig, 0, 2, 1);
  rig.run(2ms);
  EXPECT_TRUE(rig.has({1, 0, 1}));
}

// Follows a rig's stages, and counts those in which a guess darkens the last lit circuit of a busy pair.
class GuessWatch {
 public:
  explicit GuessWatch(const Rig& rig) : rig_(rig) {}

  // Call before the demand changes again.
  void read_new_stages() {
    for (; read_ < rig_.stages().size(); ++read_) read(rig_.stages()[read_]);
  }
  [[nodiscard]] int thefts() const { return thefts_; }

 private:
  [[nodiscard]] bool busy(TorId src, TorId dst) const {
    return std::ranges::count(rig_.rows()[src.value].pairs, dst, &PairDemand::dst) > 0;
  }

  void read(const Rig::TimedStage& staged) {
    std::vector<Circuit> taken;
    std::erase_if(lit_at_, [&](const auto& entry) {
      const auto& [old, lit_at] = entry;
      bool by_guess = false;
      bool by_other = false;
      for (const Change& change : staged.stage.changes) {
        if (change.spine != old.spine || (change.src != old.src && change.dst != old.dst)) continue;
        (change.dst == kNoTor || busy(change.src, change.dst) ? by_other : by_guess) = true;
      }
      if (by_guess && !by_other && lit_at <= staged.at && busy(old.src, old.dst)) taken.push_back(old);
      return by_guess || by_other;
    });
    for (const Circuit& old : taken) {
      const bool has_another = std::ranges::any_of(lit_at_, [&](const auto& entry) {
        return entry.first.src == old.src && entry.first.dst == old.dst && entry.second <= staged.at;
      });
      if (!has_another) ++thefts_;
    }
    for (const auto& [spine, src, dst] : staged.stage.changes) {
      if (dst != kNoTor) lit_at_[{spine, src, dst}] = staged.at + rig_.fabric().demand_aware.reconfiguration;
    }
  }

  const Rig& rig_;
  std::map<Circuit, Time> lit_at_;
  std::size_t read_ = 0;
  int thefts_ = 0;
};

int thefts_under_random_traffic(std::uint64_t seed, void (*prepare)(Rig&) = [](Rig&) {}) {
  Random random(seed);
  const std::size_t tors = 8 + random.below(8);
  Rig rig(fabric_of(tors, 3 + random.below(4)));
  prepare(rig);
  GuessWatch watch(rig);
  const auto any_rate = [&] { return gbps(random.chance(0.6) ? 90 : 190); };
  for (int turn = 0; turn < 500; ++turn) {
    for (DemandRow row : rig.rows()) {
      for (PairDemand& pair : row.pairs) {
        if (random.chance(0.2)) pair.rate = any_rate();
      }
      if (!row.pairs.empty() && random.chance(0.2))
        row.pairs.erase(row.pairs.begin() + any_below(random, row.pairs.size()));
      rig.report(row);
    }
    for (std::size_t pair = 0; pair < tors / 6; ++pair) {
      const Rig::Link real = any_link(random, rig.fabric());
      rig.demand(real.src, real.dst, any_rate());
      const Rig::Link guess = any_link(random, rig.fabric());
      expect(rig, guess.src, guess.dst, random.below(3), random.between(50, 100));
    }
    rig.run(random.between(1ms, 20ms));
    watch.read_new_stages();
  }
  return watch.thefts();
}

TEST(Guess, NeverDarkensABusyPairUnderRandomTraffic) {
  for (std::uint64_t seed = 0; seed < 100; ++seed) EXPECT_EQ(thefts_under_random_traffic(seed), 0) << seed;
}

// Bug 786. The schedule's one change waits for a spine that is down.
TEST(Guess, NeverDarkensABusyPairWhileAScheduleWaits) {
  const auto hold_a_change = [](Rig& rig) {
    rig.planner().observe(seen::Usable{rig.spine(0), false});
    rig.target({{0, 0, 1}});
  };
  for (std::uint64_t seed = 0; seed < 100; ++seed)
    EXPECT_EQ(thefts_under_random_traffic(seed, hold_a_change), 0) << seed;
}

// A sender that is held up uses a circuit only long after its switch has lit it.
TEST(Guess, LeavesABusyPairItsOlderCircuit) {
  Rig rig(fabric_of(4, 2), {{1, 0, 1}});
  rig.demand(0, 1, gbps(190));
  rig.run(50ms);
  rig.demand(0, 1, gbps(90));
  expect(rig, 0, 2, 1);
  rig.run(2ms);
  EXPECT_TRUE(rig.has({1, 0, 1}));
  EXPECT_TRUE(rig.has({0, 0, 2}));
}

TEST(Guess, LeavesABusyPairItsSpareCircuitWhileItsOtherIsShifted) {
  Rig rig(fabric_of(8, 3), {{0, 0, 1}, {1, 0, 1}, {1, 2, 3}, {2, 2, 4}});
  for (const auto& [src, dst] : {std::pair{0, 1}, {2, 3}, {2, 4}}) rig.demand(src, dst, gbps(90));
  rig.pin({{1, 2, 3}, {2, 2, 4}});
  rig.run(50ms);
  rig.demand(2, 1, gbps(90));
  expect(rig, 0, 5, 2);
  rig.run(2ms);
  ASSERT_TRUE(rig.has({0, 2, 1}));
  EXPECT_TRUE(rig.has({1, 0, 1}));
}

TEST(Guess, TakesSparePortsWhileNeedsThatCannotBeMetKeepTheAdvisersBusy) {
  constexpr int kTors = 256;
  Fabric fabric = fabric_of(kTors, 4);
  fabric.planner.work_per_stage = 300;
  Rig rig(fabric);
  Random random(1);
  for (int turn = 0; turn < 300; ++turn) {
    for (int row = 0; row < 4; ++row) {
      const int src = 2 + any_below(random, kTors - 2);
      DemandRow heavy{TorId(src), Rate(), mib(128)};
      for (int dst = 2 + any_below(random, 40); dst < kTors; dst += 40) {
        if (dst != src) heavy.pairs.push_back({TorId(dst), gbps(random.between(55, 100))});
      }
      rig.report(heavy);
    }
    if (turn == 200) expect(rig, 0, 1, 2);
    rig.run(100us);
  }
  EXPECT_EQ(rig.circuits(0, 1), 2);
}

}  // namespace
}  // namespace heliostat
