// What the planner says of an operator's changes that wait, and the two ways to end a wait.
#include <gmock/gmock.h>

#include "planner/support/rig.h"

namespace heliostat {
namespace {

// A ring whose traffic fits nowhere but on its circuits.
class NeededRing : public testing::Test {
 protected:
  static Fabric thin() {
    Fabric fabric = fabric_of(4, 1);
    fabric.statics.spines = 1;
    fabric.rotors.spines = 0;
    return fabric;
  }

  NeededRing() {
    rig_.pause();
    for (const int src : {0, 1, 2, 3}) rig_.demand(src, (src + 1) % 4, gbps(99));
    rig_.run(1ms);
  }
  std::vector<HeldChange> held() { return *rig_.planner().progress().held; }

  Rig rig_{thin(), {{0, 0, 1}, {0, 1, 2}, {0, 2, 3}, {0, 3, 0}}};
};

TEST_F(NeededRing, ATargetThatWaitsNamesTheCircuitAndTheReason) {
  const Time asked = rig_.now();
  rig_.target({{0, 0, kNoTor.value}});
  rig_.run(100ms);
  ASSERT_EQ(held().size(), 1);
  EXPECT_EQ(held()[0].change, (Change{rig_.spine(0), TorId(0), kNoTor}));
  EXPECT_EQ(held()[0].darkens, rig_.circuit({0, 0, 1}));
  EXPECT_EQ(held()[0].since, asked);
  EXPECT_EQ(held()[0].wait, Wait::kNoRoom);
  EXPECT_THAT(rig_.explain(0, 1), testing::HasSubstr("does not fit on the other spines"));

  rig_.planner().observe(seen::Stale{TorId(0), true});
  rig_.run(20ms);
  EXPECT_EQ(held().at(0).wait, Wait::kUnheard);
}

TEST_F(NeededRing, AWithdrawnTargetIsNeverStaged) {
  rig_.target({{0, 0, 2}});
  rig_.run(100ms);
  rig_.cancel_steps();
  for (const int src : {0, 1, 2, 3}) rig_.demand(src, (src + 1) % 4, Rate());
  rig_.run(100ms);
  EXPECT_EQ(rig_.changes(), 0);
  EXPECT_EQ(rig_.planner().progress().carried.changes_left, 0);
  EXPECT_THAT(held(), testing::IsEmpty());
}

TEST_F(NeededRing, AWithheldTargetIsStagedOnlyOnceItIsReleased) {
  rig_.target({{0, 0, 2}});
  rig_.run(100ms);
  rig_.withhold_steps(true);
  rig_.let_go({{0, 0, 1}, {0, 1, 2}});
  rig_.run(100ms);
  EXPECT_EQ(rig_.changes(), 0);
  rig_.withhold_steps(false);
  rig_.run(100ms);
  EXPECT_TRUE(rig_.has({0, 0, 2}));
}

TEST(OvertakenStep, ItsCircuitStaysUntilTheLaterStepIsMadeOrIsReplacedInItsTurn) {
  Rig rig(fabric_of(8, 1));
  rig.pause();
  rig.target({{0, 0, 1}});
  rig.run(100ms);
  rig.planner().observe(seen::Usable{rig.spine(0), false});
  rig.target({{0, 2, 1}});
  rig.run(100ms);
  EXPECT_TRUE(rig.has({0, 0, 1}));
  EXPECT_EQ(rig.planner().progress().carried.steps_left, 1);
  rig.target({{0, 2, 3}});
  rig.planner().observe(seen::Usable{rig.spine(0), true});
  rig.run(100ms);
  EXPECT_THAT(rig.wiring().circuits(), testing::ElementsAre(rig.circuit({0, 2, 3})));
}

// The rig's wiring stands for the log, which has yet to hear of a move that the planner has made.
TEST(ReplacedStep, RemovesTheCircuitThatHeldItsReceiverInTheLogAndNotInTheDraft) {
  Rig rig(fabric_of(8, 1), {{0, 3, 1}});
  const auto change = [&](int src, TorId dst) { return Change{rig.spine(0), TorId(src), dst}; };
  rig.pause();
  rig.planner().observe(seen::ForeignStage{rig.now(), {change(3, TorId(4)), change(5, TorId(1))}});
  rig.target({{0, 0, 1}});
  rig.target({{0, 0, 2}});
  rig.run(100ms);
  std::vector<Change> staged;
  for (const Rig::TimedStage& each : rig.stages())
    std::ranges::copy(each.stage.changes, std::back_inserter(staged));
  EXPECT_THAT(staged, testing::UnorderedElementsAre(change(3, kNoTor), change(0, TorId(2))));
}

TEST_F(NeededRing, APinIsNotWithdrawnWithTheTargets) {
  rig_.pin({{0, 0, 2}});
  rig_.target({{0, 0, 2}});
  rig_.run(100ms);
  EXPECT_EQ(rig_.planner().progress().carried.steps_left, 1);
  rig_.cancel_steps();
  EXPECT_EQ(rig_.planner().progress().carried.steps_left, 0);
  EXPECT_EQ(rig_.planner().progress().carried.changes_left, 1);
}

TEST_F(NeededRing, ATargetGoesAheadOnceAllThatItDisplacesIsForced) {
  rig_.target({{0, 0, 2}});
  rig_.let_go({{0, 0, 1}});
  rig_.run(100ms);
  EXPECT_EQ(rig_.changes(), 0);
  rig_.planner().observe(seen::Stale{TorId(1), true});
  rig_.let_go({{0, 0, 1}, {0, 1, 2}});
  rig_.run(10ms);
  EXPECT_TRUE(rig_.has({0, 0, 2}));
}

TEST_F(NeededRing, ADrainTakesOnlyTheCircuitsThatAreForced) {
  rig_.drain({{{.spine = rig_.spine(0)}}});
  rig_.run(100ms);
  EXPECT_THAT(held(), testing::AllOf(testing::SizeIs(4),
                                     testing::Each(testing::Field(&HeldChange::wait, Wait::kNoRoom))));
  rig_.let_go({{0, 2, 3}});
  rig_.run(20ms);
  EXPECT_FALSE(rig_.has({0, 2, 3}));
  EXPECT_EQ(held().size(), 3);
  EXPECT_TRUE(held().at(0).for_drain);
}

TEST(UnheardSender, HoldsADrainOrATargetThatWouldPutTrafficBesideItsOwn) {
  for (const bool drains : {false, true}) {
    Rig rig(fabric_of(8, 1), {{0, 0, 1}, {0, 2, 3}});
    rig.pause();
    rig.demand(0, 1, gbps(70));
    rig.planner().observe(seen::Stale{TorId(7), true});
    drains ? rig.drain({{{.spine = rig.spine(0)}}})
           : rig.target({{0, 0, kNoTor.value}, {0, 2, kNoTor.value}});
    rig.run(5s);
    EXPECT_FALSE(rig.has({0, 2, 3})) << "an idle circuit needs no room";
    ASSERT_TRUE(rig.has({0, 0, 1}));
    EXPECT_EQ(rig.planner().progress().held->at(0).wait, Wait::kUnheard);
    rig.planner().observe(seen::Gone{rig.now(), TorId(7)});
    rig.run(2 * rig.fabric().control.lease + 1s);
    EXPECT_TRUE(rig.has({0, 0, 1})) << "it may only have stalled";
    rig.run(rig.fabric().control.quiet_after + 50ms);
    EXPECT_FALSE(rig.has({0, 0, 1}));
  }
}

// The rig's time passes with the planner's counted work.
TEST(ManyLoadedCircuits, GoWithoutAnEstimateOfTheWholeFabricForEach) {
  constexpr int kTors = 1024;
  constexpr int kSpines = 10;
  std::vector<Rig::Link> links;
  links.reserve(std::size_t{kTors} * kSpines);
  for (int port = 0; port < kTors * kSpines; ++port)
    links.push_back({port / kTors, port % kTors, (port + 7 + (port / kTors * 31)) % kTors});
  Rig rig(without_fillers(fabric_of(kTors, kSpines)), links);
  rig.pause();
  for (Rig::Link& link : links) rig.demand(link.src, std::exchange(link.dst, kNoTor.value), gbps(80));
  rig.target(links);
  rig.run(200ms);
  EXPECT_EQ(rig.planner().progress().carried.changes_left, 0);
}

TEST(ManyBlockedChanges, LeaveThePlannerMostlyIdleAndStillGoOnceTheyFit) {
  constexpr int kTors = 512;
  constexpr int kTurns = 10'000;
  Fabric fabric = without_fillers(fabric_of(kTors, 1));
  fabric.statics.spines = 0;
  fabric.rotors.spines = 1;
  fabric.planner.work_per_stage = 100;
  std::vector<Rig::Link> links;
  links.reserve(kTors);
  for (int src = 0; src < kTors; ++src) links.push_back({0, src, (src + 1) % kTors});
  Rig rig(fabric, links);
  rig.pause();
  for (Rig::Link& link : links) rig.demand(link.src, std::exchange(link.dst, kNoTor.value), gbps(200));
  rig.target(links);
  rig.run(500ms);
  const std::size_t plans = rig.plans();
  rig.run(kTurns * 100us);
  EXPECT_EQ(rig.planner().progress().carried.changes_left, kTors);
  EXPECT_LT(rig.plans() - plans, kTurns / 3);

  for (int src = 0; src < kTors; ++src) rig.demand(src, (src + 1) % kTors, Rate());
  rig.run(DemandPeaks::kSpan + 300ms);
  EXPECT_EQ(rig.planner().progress().carried.changes_left, 0);
}

TEST(ManyChanges, TakeAboutAsMuchWorkBesideAnAbsentRack) {
  constexpr int kTors = 1023;
  constexpr int kSpines = 16;
  const auto plans_for_moves = [](const DrainSet& absent) {
    Fabric fabric = without_fillers(fabric_of(kTors + 1, kSpines));
    fabric.planner.work_per_stage = 1000;
    std::vector<Rig::Link> links;
    for (int spine = 0; spine < kSpines; ++spine) {
      for (int src = 0; src < kTors; ++src) links.push_back({spine, src, (src + 1 + (61 * spine)) % kTors});
    }
    Rig rig(fabric, links);
    rig.pause();
    rig.drain(absent);
    std::vector<DemandRow> rows(kTors,
                                {.remainder = fabric.fallback_rate() / 2, .free_buffer = fabric.buffer});
    for (Rig::Link& link : links) {
      rows[link.src].src = TorId(link.src);
      rows[link.src].pairs.push_back({TorId(std::exchange(link.dst, (link.dst + 7) % kTors)), gbps(80)});
    }
    for (DemandRow& row : rows) std::ranges::sort(row.pairs, {}, &PairDemand::dst);
    rig.report(rows);
    rig.run(20ms);
    rig.target(links);
    const std::size_t before = rig.plans();
    for (int turn = 0; turn < 1000 && rig.connections() < std::size_t{3} * kTors; ++turn) rig.run(10ms);
    EXPECT_GE(rig.connections(), 3 * kTors);
    return rig.plans() - before;
  };
  EXPECT_LT(plans_for_moves({{{.tor = TorId(kTors)}}}), 3 * plans_for_moves({}));
}

}  // namespace
}  // namespace heliostat
