// Bursts, which the placer stages ahead of the board. One step of the rig is one plan, so the first stage
// after a burst is the placer's alone.
#include <gtest/gtest.h>

#include <map>
#include <numeric>
#include <set>

#include "base/random.h"
#include "planner/support/exact_bound.h"
#include "planner/support/random_demand.h"

namespace heliostat {
namespace {

// Each ToR sends to, and hears from, one peer in each of several random matchings.
class Matchings {
 public:
  static constexpr int kTors = 256;

  Matchings(std::uint64_t seed, std::size_t count) : random_(seed), peers_(count) { redraw(count); }

  void redraw(std::size_t count) {
    for (std::vector<int>& peers : std::span(peers_).first(count)) {
      peers.resize(kTors);
      std::iota(peers.begin(), peers.end(), 0);
      for (std::size_t left = kTors; left > 1; --left) std::swap(peers[left - 1], peers[random_.below(left)]);
    }
  }
  [[nodiscard]] std::vector<DemandRow> rows(Rate background = {}) const {
    std::vector<DemandRow> all;
    for (int src = 0; src < kTors; ++src) {
      std::map<int, Rate> rates;
      for (const std::vector<int>& peers : peers_) rates[peers[src]] += gbps(95);
      rates.erase(src);
      DemandRow& row = all.emplace_back(TorId(src), background, mib(128));
      for (const auto& [dst, rate] : rates) row.pairs.push_back({TorId(dst), rate});
    }
    return all;
  }

 private:
  Random random_;
  std::vector<std::vector<int>> peers_;
};

std::int64_t circuits_lacking(const Rig& rig) {
  std::int64_t lacking = 0;
  for (const DemandRow& row : rig.rows()) {
    for (const PairDemand& pair : row.pairs) {
      lacking += std::max<std::int64_t>(
          pair.demand().circuits_wanted(gbps(100), gbps(50)) - rig.circuits(row.src.value, pair.dst.value),
          0);
    }
  }
  return lacking;
}

// The circuits of `before` that have gone, though their pairs still want all that they had.
std::vector<Circuit> taken_dark(const Wiring& before, const Rig& rig) {
  std::vector<Circuit> circuits;
  for (const Circuit& old : before.circuits()) {
    const auto& pairs = rig.rows()[old.src.value].pairs;
    const auto pair = std::ranges::find(pairs, old.dst, &PairDemand::dst);
    if (!rig.wiring().has(old) && pair != pairs.end() &&
        pair->demand().circuits_wanted(gbps(100), gbps(50)) >= circuits_of(before, old.src, old.dst))
      circuits.push_back(old);
  }
  return circuits;
}

class PlacerTest : public testing::TestWithParam<int> {
 protected:
  // Leaves three ports of each side spare.
  void start(Fabric fabric, Rate background = {}) {
    rig_.emplace(without_fillers(std::move(fabric)));
    rig_->report(traffic_.rows());
    rig_->run(200ms);
    rig_->report(traffic_.rows(background));
    rig_->run(200ms);
    ASSERT_EQ(circuits_lacking(*rig_), 0);
  }
  [[nodiscard]] static Fabric fabric() {
    return fabric_of(Matchings::kTors, static_cast<std::size_t>(GetParam()));
  }
  // Runs the first plan after it.
  void burst(Rate background = {}) {
    traffic_.redraw(3);
    rig_->report(traffic_.rows(background));
    rig_->run(1us);
  }

  Matchings traffic_{7, static_cast<std::size_t>(GetParam() - 3)};
  std::optional<Rig> rig_;
};
INSTANTIATE_TEST_SUITE_P(Spines, PlacerTest, testing::Values(12, 16, 24));

TEST_P(PlacerTest, MeetsNearlyAllOfABurstInOneStageThatNamesEachPortOnce) {
  start(fabric());
  for (int round = 0; round < 5; ++round) {
    const Wiring before = rig_->wiring();
    burst();
    EXPECT_LE(circuits_lacking(*rig_), 3 * Matchings::kTors / 20);
    EXPECT_FALSE(taken_dark(before, *rig_).empty());
    std::set<std::tuple<SpineId, TorId, bool>> ports;
    for (const auto [spine, src, dst] : rig_->stages().back().stage.changes) {
      ASSERT_NE(dst, kNoTor);
      ASSERT_TRUE(ports.emplace(spine, src, false).second && ports.emplace(spine, dst, true).second);
    }
    rig_->run(200ms);
    ASSERT_EQ(circuits_lacking(*rig_), 0);
  }
  const std::size_t changes = rig_->changes();
  rig_->fail_over();
  rig_->run(100ms);
  EXPECT_EQ(rig_->changes(), changes);
}

// The front has time for only one batch of 16 needs a plan.
TEST_P(PlacerTest, GoesOnThroughABurstThatTakesLongerThanAFlightTimeToRead) {
  constexpr std::size_t kSlice = Matchings::kTors / 4;
  Fabric slow = fabric();
  slow.planner.work_per_stage = 12;
  start(slow);
  traffic_.redraw(GetParam() / 2);
  const std::vector<DemandRow> rows = traffic_.rows();
  for (std::int64_t slice = 0; slice < 4; ++slice) {
    rig_->report(std::span(rows).subspan(slice * kSlice, kSlice));
    const Plan plan = rig_->planner().plan(rig_->now() + slow.flight_time() * slice * 2 / 5);
    EXPECT_GT(plan.stage.changes.size(), 2 * kSlice) << slice;
  }
}

TEST_P(PlacerTest, PairsThatAreTooLightForACircuitDoNotHoldABurstBack) {
  start(fabric());
  traffic_.redraw(3);
  std::vector<DemandRow> rows = traffic_.rows();
  for (DemandRow& row : rows) {
    for (int step = 1; step <= 40; ++step) {
      const TorId dst((row.src.value + step) % Matchings::kTors);
      const auto place = std::ranges::lower_bound(row.pairs, dst, {}, &PairDemand::dst);
      if (place == row.pairs.end() || place->dst != dst) row.pairs.insert(place, {dst, gbps(12)});
    }
  }
  rig_->report(rows);
  rig_->run(1us);
  EXPECT_LE(circuits_lacking(*rig_), 3 * Matchings::kTors / 10);
}

TEST_P(PlacerTest, TakesNoTrafficDarkThatTheOtherSpinesHaveNoRoomFor) {
  start(fabric(), gbps(2600));
  const Wiring before = rig_->wiring();
  burst(gbps(2600));
  EXPECT_LT(circuits_lacking(*rig_), Matchings::kTors);
  EXPECT_TRUE(taken_dark(before, *rig_).empty());
}

TEST_P(PlacerTest, KeepsToTheAllowanceOfDarkPorts) {
  Fabric strict = fabric();
  strict.planner.dark_ports_per_tor = 1;
  strict.planner.dark_ports_percent = 1;
  start(strict);
  const Wiring before = rig_->wiring();
  burst();
  rig_->run(5ms);  // The advisers must know what the placer has used of it.
  const std::vector<Circuit> dark = taken_dark(before, *rig_);
  EXPECT_FALSE(dark.empty());
  EXPECT_LE(std::ssize(dark), Matchings::kTors * GetParam() / 100);
  std::set<std::pair<TorId, bool>> sides;
  for (const Circuit& circuit : dark)
    EXPECT_TRUE(sides.emplace(circuit.src, false).second && sides.emplace(circuit.dst, true).second);
}

TEST_P(PlacerTest, EachBurstHasTheWholeAllowanceOfDarkPorts) {
  Fabric strict = fabric();
  strict.planner.dark_ports_percent = 1;
  start(strict);
  const int allowance = Matchings::kTors * GetParam() / 100;
  for (int round = 0; round < 5; ++round) {
    const Wiring before = rig_->wiring();
    burst();
    if (circuits_lacking(*rig_) > 0) {
      EXPECT_GE(std::ssize(taken_dark(before, *rig_)), allowance * 4 / 5) << round;
    }
    rig_->run(300ms);
  }
}

TEST_P(PlacerTest, MeetsABurstBesideADrainThatStands) {
  Fabric slow_front = fabric();
  slow_front.planner.work_per_stage = 100;
  start(slow_front);
  rig_->drain({{{.spine = rig_->spine(1)}}});
  rig_->run(10s);
  ASSERT_EQ(circuits_lacking(*rig_), 0);
  burst();
  EXPECT_LE(circuits_lacking(*rig_), Matchings::kTors);
  rig_->run(200ms);
  EXPECT_EQ(circuits_lacking(*rig_), 0);
  EXPECT_EQ(std::ranges::count(rig_->wiring().circuits(), rig_->spine(1), &Circuit::spine), 0);
}

TEST_P(PlacerTest, UsesNoFailedPortAndASlowSpineLast) {
  start(fabric());
  for (int tor = 0; tor < Matchings::kTors; tor += 8)
    rig_->planner().observe(seen::FailedPort{rig_->spine(1), {TorId(tor), true}, true});
  rig_->run(200ms);
  rig_->planner().observe(seen::Slow{rig_->spine(0), true});
  rig_->report(Matchings(8, 4).rows());
  const std::size_t stages = rig_->stages().size();
  rig_->run(1us);
  ASSERT_EQ(rig_->stages().size(), stages + 1);
  std::map<SpineId, int> made;
  for (const auto [spine, src, dst] : rig_->stages().back().stage.changes) {
    ++made[spine];
    EXPECT_FALSE(spine == rig_->spine(1) && dst.value % 8 == 0);
  }
  EXPECT_EQ(made[rig_->spine(0)], 0);
  EXPECT_GT(made[rig_->spine(1)], 0);
}

TEST_P(PlacerTest, LeavesAReceiverWithTooFewPortsToItsHeaviestSenders) {
  start(fabric());
  traffic_.redraw(static_cast<std::size_t>(GetParam() - 3));
  std::vector<DemandRow> rows = traffic_.rows();
  for (DemandRow& row : rows) {
    row.pairs.erase(std::ranges::remove(row.pairs, TorId(0), &PairDemand::dst).begin(), row.pairs.end());
    const int rank = row.src.value - 1;
    if (rank >= 0 && rank < 2 * GetParam())
      row.pairs.insert(row.pairs.begin(), {TorId(0), gbps(rank < GetParam() ? 60 : 99)});
  }
  const std::size_t stages = rig_->stages().size();
  rig_->report(rows);
  rig_->run(1us);
  ASSERT_EQ(rig_->stages().size(), stages + 1);
  for (const Change& change : rig_->stages().back().stage.changes)
    EXPECT_FALSE(change.dst == TorId(0) && change.src.value <= GetParam());
  rig_->run(300ms);
  std::int64_t heavy = 0;
  for (int src = GetParam() + 1; src <= 2 * GetParam(); ++src) heavy += rig_->circuits(src, 0);
  EXPECT_GE(heavy, GetParam() * 9 / 10);
}

// Each burst comes before the board has caught up with the last, and pairs return to circuits that have
// fallen idle, some of which have lost a port since.
TEST_P(PlacerTest, BurstsThatUndoEachOtherAndAPauseBetweenThemLeaveEveryPairServed) {
  start(fabric());
  Random random(3);
  std::vector<DemandRow> other = traffic_.rows();
  traffic_.redraw(4);
  std::vector<DemandRow> rows = traffic_.rows();
  for (int round = 0; round < 40; ++round) {
    std::swap(rows, other);
    rig_->report(std::span(rows).subspan(random.below(Matchings::kTors - 100), 100));
    rig_->run(random.between(1us, random.chance(0.2) ? 30'000us : 300us));
    if (round % 8 != 0) continue;
    rig_->pause(true);
    rig_->run(1us);
    const std::size_t connections = rig_->connections();
    rig_->report(other);
    rig_->run(1ms);
    EXPECT_EQ(rig_->connections(), connections);
    rig_->pause(false);
  }
  rig_->report(rows);
  rig_->run(500ms);
  EXPECT_EQ(circuits_lacking(*rig_), 0);
}

// The planner checks that the board's draft agrees with each of the placer's stages.
TEST_P(PlacerTest, BurstsAmidFaultsPinsAndGuessesEndWithEveryPairServed) {
  start(fabric());
  Random random(static_cast<std::uint64_t>(GetParam()));
  std::vector<Observation> repairs;
  for (int round = 0; round < 150; ++round) {
    const Rig::Link link = any_link(random, rig_->fabric());
    const SpineId spine = rig_->spine(link.spine);
    const TorId tor(link.src);
    const auto observe = [&](double chance, Observation fault, Observation repair) {
      if (!random.chance(chance)) return;
      rig_->planner().observe(std::move(fault));
      repairs.push_back(std::move(repair));
    };
    observe(0.1, seen::Stale{tor, true}, seen::Stale{tor, false});
    observe(0.05, seen::Gone{rig_->now(), tor}, seen::Stale{tor, false});
    observe(0.03, seen::Usable{spine, false}, seen::Usable{spine, true});
    observe(0.03, seen::Stalled{spine, true}, seen::Stalled{spine, false});
    observe(0.2, seen::FailedPort{spine, {tor, true}, true}, seen::FailedPort{spine, {tor, true}, false});
    observe(0.5, seen::Expected{{{tor, TorId(link.dst), 1, 90}}}, seen::Expected{{{tor, TorId(link.dst)}}});
    if (random.chance(0.05)) rig_->pin({link});
    rig_->run(random.between(1us, random.chance(0.3) ? 25'000us : 300us));
    traffic_.redraw(1 + random.below(4));
    std::vector<DemandRow> rows = traffic_.rows();
    for (DemandRow& row : rows) {
      for (PairDemand& pair : row.pairs) {
        if (random.chance(0.03)) pair.rate = Rate(random.between(1'000, 250'000));
        if (random.chance(0.01)) pair.share = 60;
      }
    }
    for (std::size_t first = 0; first < rows.size(); first += 64) {
      rig_->report(std::span(rows).subspan(first, 64));
      rig_->run(random.between(0us, 200us));
    }
    if (round % 10 != 9) continue;
    for (Observation& repair : std::exchange(repairs, {})) rig_->planner().observe(std::move(repair));
  }
  rig_->pin({});
  rig_->report(traffic_.rows());
  rig_->run(1s);
  EXPECT_EQ(circuits_lacking(*rig_), 0);
}

// Moving the light circuit into ToR 3 would cost less, but small pairs have filled that ToR's other paths.
TEST(Front, SwapsAtTheOtherSideIfOneHasNoRoom) {
  Rig rig(without_fillers(fabric_of(64, 2)), {{0, 0, 1}, {1, 2, 3}});
  const auto report = [&](int src, int dst, Rate rate) {
    rig.report(DemandRow{TorId(src), gbps(2400), mib(128), {{TorId(dst), rate}}});
  };
  for (int src = 0; src < 64; ++src) rig.report(DemandRow{TorId(src), gbps(2400), mib(128)});
  report(0, 1, gbps(95));
  report(2, 3, gbps(60));
  rig.run(100ms);
  for (int src = 10; src < 20; ++src) report(src, 3, gbps(30));
  rig.demand(0, 3, gbps(95));
  rig.run(1us);
  EXPECT_TRUE(rig.has({0, 0, 3}) && rig.has({1, 0, 1}) && rig.has({1, 2, 3}));
}

}  // namespace
}  // namespace heliostat
