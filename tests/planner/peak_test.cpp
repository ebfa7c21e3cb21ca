// A change that nothing will undo leaves room for each pair's recent peak, and outlasts any outage.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "planner/support/rig.h"

namespace heliostat {
namespace {

enum class Asked : std::uint8_t { kDrain, kDisconnect, kPin, kRestart };

// Each ToR has about 190 Gb/s of rotors.
Fabric two_rotors(std::size_t steered = 1) {
  Fabric fabric = without_fillers(fabric_of(9, steered));
  fabric.statics.spines = 0;
  fabric.rotors.spines = 2;
  fabric.planner.policy = Policy::kNone;
  return fabric;
}

class AtItsPeak : public testing::TestWithParam<Asked> {
 protected:
  void ask() {
    asked_at_ = rig_.now();
    if (GetParam() == Asked::kDrain) rig_.drain({{{.spine = rig_.spine(0)}}});
    if (GetParam() == Asked::kDisconnect) rig_.target({{0, 0, kNoTor.value}});
    if (GetParam() == Asked::kPin) rig_.pin({{0, 0, 5}});
    if (GetParam() == Asked::kRestart) rig_.restart(rig_.spine(0));
  }
  bool goes_within(Duration span) {
    for (const Time end = rig_.now() + span; rig_.now() < end;) {
      rig_.run(5ms);
      const Sparing found = rig_.planner().progress().sparing;
      if (!rig_.has({0, 0, 2}) || (found.asked_at == asked_at_ && found.senders == 0)) return true;
    }
    return false;
  }
  void send(int src, Rate rate) {
    rig_.demand(src, 2, rate);
    rig_.run(10ms);
  }
  void kill(int tor) {
    rig_.planner().observe(seen::Stale{TorId(tor), true});
    rig_.planner().observe(seen::Unreached{rig_.spine(0), {TorId(tor)}});
    rig_.run(1s);
    rig_.planner().observe(seen::Gone{rig_.now(), TorId(tor)});
  }
  void revive(int tor) {
    rig_.planner().observe(seen::Unreached{rig_.spine(0), {}});
    rig_.planner().observe(seen::Stale{TorId(tor), false});
    rig_.report(DemandRow{.src = TorId(tor)});
  }

  Rig rig_{two_rotors(), {{0, 0, 2}}};
  Time asked_at_;
};
INSTANTIATE_TEST_SUITE_P(Changes, AtItsPeak,
                         testing::Values(Asked::kDrain, Asked::kDisconnect, Asked::kPin, Asked::kRestart));

TEST_P(AtItsPeak, NothingWaitsBeforeAnyTraffic) {
  ask();
  EXPECT_TRUE(goes_within(150ms));
}

TEST_P(AtItsPeak, ALullIsNoRoomUntilItHasLasted) {
  send(0, gbps(250));
  send(0, Rate());
  ask();
  for (int lull = 0; lull < 3; ++lull) {
    ASSERT_FALSE(goes_within(3900ms));
    send(0, gbps(250));
    send(0, Rate());
  }
  EXPECT_TRUE(goes_within(DemandPeaks::kSpan + 100ms));
}

TEST_P(AtItsPeak, NorIsALullOfAnotherSender) {
  send(0, gbps(90));
  send(1, gbps(130));
  send(1, Rate());
  ask();
  EXPECT_FALSE(goes_within(3s));
  EXPECT_TRUE(goes_within(3s));
}

TEST_P(AtItsPeak, PairsThatTookTurnsDoNotAddUp) {
  send(0, gbps(40));
  for (int dst = 3; dst < 9; ++dst) {
    rig_.demand(0, dst, gbps(30));
    rig_.demand(0, dst, Rate());
  }
  ask();
  EXPECT_TRUE(goes_within(300ms));
}

TEST_P(AtItsPeak, NoOutageOfEitherEndOrOfAnotherSenderEndsAWait) {
  send(0, gbps(90));
  send(1, gbps(130));
  ask();
  for (const int tor : {0, 1, 2}) {
    ASSERT_FALSE(goes_within(1s));
    kill(tor);
    ASSERT_FALSE(goes_within(12s)) << tor;
    revive(tor);
    ASSERT_FALSE(goes_within(2s)) << tor;
    send(0, gbps(90));
    send(1, gbps(130));
  }
}

TEST_P(AtItsPeak, NoOutageOfTheSwitchEndsAWait) {
  send(0, gbps(250));
  ask();
  ASSERT_FALSE(goes_within(1s));
  rig_.planner().observe(seen::Usable{rig_.spine(0), false});
  rig_.planner().observe(seen::Unreached{rig_.spine(0), {TorId(0), TorId(2)}});
  EXPECT_FALSE(goes_within(12s));
}

TEST_P(AtItsPeak, ACircuitThatWasDeadAlreadyGoesSoon) {
  send(0, gbps(250));
  kill(2);
  ask();
  EXPECT_TRUE(goes_within(3s));
}

TEST(Peaks, AScheduleTakesBackItsOwnCircuitsOnTime) {
  Rig rig(two_rotors());
  for (const int dst : {2, 3, 2, 3}) {
    rig.target({{0, 0, dst}});
    rig.run(1ms);
    ASSERT_TRUE(rig.has({0, 0, dst}));
    rig.demand(0, dst, gbps(250));
    rig.run(100ms);
    rig.demand(0, dst, Rate());
  }
}

TEST(Peaks, TrafficThatIsBeingDroppedDoesNotWaitForTrafficThatMayReturn) {
  Rig rig(two_rotors(), {{0, 0, 2}});
  rig.demand(0, 2, gbps(250));
  rig.run(100ms);
  rig.demand(0, 2, Rate());
  rig.demand(0, 3, gbps(250));
  rig.pin({{0, 0, 3}});
  rig.run(1ms);
  EXPECT_TRUE(rig.has({0, 0, 3}));
}

TEST(Peaks, AScheduleTakesNoLullForTheEndOfTrafficThatHasComeBackBefore) {
  Rig rig(two_rotors());
  rig.target({{0, 0, 2}});
  for (const int rate : {250, 0, 250, 0}) {
    rig.run(100ms);
    rig.demand(0, 2, gbps(rate));
  }
  rig.target({{0, 0, 3}});
  rig.run(3s);
  EXPECT_TRUE(rig.has({0, 0, 2}));
  rig.run(3s);
  EXPECT_TRUE(rig.has({0, 0, 3}));
}

TEST(Peaks, AStepLeavesAnUnheardPairAllOfItsCircuits) {
  Rig rig(two_rotors(2), {{0, 0, 2}, {1, 0, 2}});
  rig.run(10ms);
  rig.report(DemandRow{.src = TorId(0)});
  rig.planner().observe(seen::Stale{TorId(0), true});
  rig.target({{0, 0, kNoTor.value}});
  rig.run(2s);
  EXPECT_EQ(rig.circuits(0, 2), 2);
  rig.planner().observe(seen::Stale{TorId(0), false});
  rig.run(500ms);
  EXPECT_EQ(rig.circuits(0, 2), 1);
}

TEST(Peaks, ADrainLetsACircuitLightThatIsNeededAsARelay) {
  Fabric fabric = two_rotors();
  fabric.data_plane.relay_over_circuits = true;
  Rig rig(fabric);
  rig.report(DemandRow{.src = TorId(0), .remainder = gbps(220)});
  rig.target({{0, 0, 2}});
  rig.run(1ms);
  rig.drain({{{.spine = rig.spine(0)}}});
  rig.run(1s);
  EXPECT_TRUE(rig.has({0, 0, 2}));
}

// Each ToR sends 40 Gb/s to one other at a time, and has had each as its partner. Then they all pause.
bool spares_a_switch_after_turns(const std::function<int(int src, int turn)>& partner) {
  constexpr int kTors = 16;
  Fabric fabric = two_rotors();
  fabric.tors = kTors;
  fabric.statics.spines = fabric.rotors.spines = 3;
  Rig rig(fabric);
  for (int turn = 1; turn < kTors; ++turn) {
    for (const Rate rate : {gbps(40), Rate()}) {
      for (int src = 0; src < kTors; ++src) {
        if (const int dst = partner(src, turn); dst != src) rig.demand(src, dst, rate);
      }
      rig.run(20ms);
    }
  }
  const Time asked_at = rig.now();
  rig.restart(SpineId(0));
  rig.run(1s);
  const Sparing found = rig.planner().progress().sparing;
  EXPECT_EQ(found.asked_at, asked_at);
  return found.senders == 0;
}

// Bug 4864.
TEST(EqualPeaks, DoNotMeetAtAReceiverThatNeverHadThemTogether) {
  EXPECT_TRUE(spares_a_switch_after_turns([](int src, int turn) { return (src + turn) % 16; }));
}

TEST(EqualPeaks, MeetAtOneThatDid) {
  EXPECT_FALSE(spares_a_switch_after_turns([](int /*src*/, int turn) { return turn; }));
}

// Bug 4863. The bursts are so short that the trial would take over three seconds to see enough of them.
TEST(Peaks, ATrialAwaitsTrafficForAsLongAsTheyLastAndNoLonger) {
  Fabric fabric = two_rotors();
  fabric.control.lease = 200ms;  // So peaks last a second.
  Rig rig(fabric, {{0, 0, 2}});
  rig.planner().observe(seen::TrialsPossible{true});
  rig.demand(0, 2, gbps(100));
  rig.drain({{{.spine = rig.spine(0)}}});
  for (int report = 1; report < 1000 && rig.has({0, 0, 2}); ++report) {
    rig.run(10ms);
    rig.demand(0, 2, report % 60 < 2 ? gbps(100) : Rate());
    if (const Rests rests = rig.planner().progress().rests)
      rig.planner().observe(seen::TrialReport{rig.now(), {rests->number}});
  }
  EXPECT_GT(rig.now(), Rig::kStart + 1s);
  EXPECT_LT(rig.now(), Rig::kStart + 1500ms);
}

// A flow's peak would not fit even with the circuit, and so says nothing of it.
// Flows send at `peak` once a second, and would only slow down without their circuit.
bool drain_ends_under_flows(Rate peak) {
  Rig rig(two_rotors(), {{0, 0, 2}});
  rig.planner().observe(seen::TrialsPossible{false});
  rig.demand(0, 2, peak);
  rig.drain({{{.spine = rig.spine(0)}}});
  for (int report = 1; report < 1500 && rig.has({0, 0, 2}); ++report) {
    rig.run(10ms);
    rig.demand(0, 2, report % 100 == 0 ? peak : gbps(20));
    if (const Rests rests = rig.planner().progress().rests)
      rig.planner().observe(seen::TrialReport{rig.now(), {rests->number}});
  }
  return !rig.has({0, 0, 2});
}

TEST(RealTors, ADrainEndsUnderFlows) { EXPECT_TRUE(drain_ends_under_flows(gbps(800))); }

// Expected to fail: bug 3060.
TEST(RealTors, ADrainEndsUnderFlowsWhosePeaksFitOnlyWithTheCircuit) {
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(drain_ends_under_flows(gbps(250))), "drain_ends_under_flows");
}

TEST(WaitingPins, OneOutlastsAFaultForWhichThePolicyClearsItsPort) {
  Fabric fabric = two_rotors();
  fabric.planner.policy = Policy::kAdaptive;
  for (const SwitchPort port : {SwitchPort{TorId(0), false}, SwitchPort{TorId(2), true}}) {
    Rig rig(fabric, {{0, 0, 2}});
    rig.demand(0, 2, gbps(250));
    rig.pin({{0, 0, 5}});
    for (const bool failed : {true, false}) {
      rig.run(500ms);
      rig.planner().observe(seen::FailedPort{rig.spine(0), port, failed});
    }
    rig.run(500ms);
    EXPECT_TRUE(rig.has({0, 0, 2}));
    rig.demand(0, 2, Rate());
    rig.run(6s);
    EXPECT_TRUE(rig.has({0, 0, 5}));
  }
}

TEST(WaitingPins, OneOutlastsAnElectionDuringThatFault) {
  Fabric fabric = two_rotors();
  fabric.planner.policy = Policy::kAdaptive;
  for (const SwitchPort port : {SwitchPort{TorId(0), false}, SwitchPort{TorId(2), true}}) {
    Rig rig(fabric, {{0, 0, 2}});
    rig.demand(0, 2, gbps(250));
    rig.pin({{0, 0, 5}});
    rig.run(500ms);
    rig.planner().observe(seen::FailedPort{rig.spine(0), port, true});
    rig.run(500ms);
    rig.fail_over();
    rig.planner().observe(seen::FailedPort{rig.spine(0), port, true});
    rig.pin({{0, 0, 5}, {0, 6, 7}}, true);
    rig.run(8s);
    EXPECT_TRUE(rig.has({0, 6, 7}));
    rig.planner().observe(seen::FailedPort{rig.spine(0), port, false});
    rig.run(500ms);
    EXPECT_TRUE(rig.has({0, 0, 2}));
    rig.demand(0, 2, Rate());
    rig.run(6s);
    EXPECT_TRUE(rig.has({0, 0, 5}));
  }
}

TEST(WaitingPins, OneThatIsReplacedLeavesNoDisconnectBehind) {
  Rig rig(two_rotors(), {{0, 3, 1}});
  rig.demand(3, 1, gbps(250));
  rig.pin({{0, 0, 1}});
  rig.run(100ms);
  rig.pin({{0, 0, 2}});
  rig.run(100ms);
  EXPECT_TRUE(rig.has({0, 0, 2}));
  EXPECT_TRUE(rig.has({0, 3, 1}));
  EXPECT_EQ(rig.planner().progress().carried.changes_left, 0);
}

}  // namespace
}  // namespace heliostat
