// Every fault at either end of a circuit, against everything that counts on the circuit.
#include "sim/circuit_ends.h"

namespace heliostat::operating {
namespace {

using testing::Contains;
using testing::Not;

constexpr Intake kDark = Intake::nothing(InterfaceState::kNoCarrier);

enum class EndFault {
  // These spoil spine 3 alone.
  kNoCarrier,
  kInterfaceDown,
  kLinkBroken,
  // With these the ToR is off.
  kAgentGone,
  kHostDead
};

// The pair is 0->1. The parameters are the fault, the ToR that has it, and whether the collectors are away.
class FaultyEnd : public CircuitEnds, public testing::WithParamInterface<std::tuple<EndFault, int, bool>> {
 protected:
  void strike() {
    const auto [fault, tor, collectors_away] = GetParam();
    if (fault == EndFault::kNoCarrier) intakes_[{3, tor}] = kDark;
    if (fault == EndFault::kInterfaceDown) intakes_[{3, tor}] = Intake::nothing();
    if (fault == EndFault::kLinkBroken) conditions_.cut = {{spine(3), host(tor)}, {host(tor), spine(3)}};
    if (fault == EndFault::kAgentGone) intakes_[{2, tor}] = intakes_[{3, tor}] = Intake::nothing();
    if (fault == EndFault::kHostDead) simulator_.kill(host(tor));
    for (std::uint32_t id = 0; collectors_away && id < site_.layout.collectors; ++id)
      simulator_.kill({Role::kCollector, id});
    wait(500ms);
  }
  void mend() {
    intakes_.clear();
    conditions_.cut.clear();
    wait(2s);
  }
  static ApplySchedule move(int from, int to) {
    return {{.steps = {{0s, {{{SpineId(to), TorId(0), TorId(1)}}}},
                       {100ms, {{{SpineId(from), TorId(0), kNoTor}}}}}}};
  }
};

auto at_either_end(const auto& faults, const auto& collectors_away) {
  return testing::Combine(faults, testing::Values(0, 1), collectors_away);
}
auto at_one_spine() {
  return testing::Values(EndFault::kNoCarrier, EndFault::kInterfaceDown, EndFault::kLinkBroken);
}

using SmallMtu = FaultyEnd;
INSTANTIATE_TEST_SUITE_P(All, SmallMtu, at_either_end(testing::Values(EndFault()), testing::Values(false)));

TEST_P(SmallMtu, ItsCircuitIsLitButReplacesNoBetterOne) {
  ASSERT_EQ(outcome_of(connect(circuit(2, 0, 1))), Outcome::kDone);
  intakes_[{3, std::get<1>(GetParam())}] = {.mtu = 1500, .narrow = true};
  EXPECT_EQ(outcome_of(connect(circuit(3, 0, 1))), Outcome::kDone);
  EXPECT_EQ(outcome_of(move(3, 2)), Outcome::kDone);
  EXPECT_EQ(outcome_of(move(2, 3)), Outcome::kCommitted);
  EXPECT_TRUE(carries(2, 0, 1));
  mend();
  EXPECT_FALSE(carries(2, 0, 1));
}

TEST_P(SmallMtu, ItsCircuitReplacesOneThatIsNoBetter) {
  for (const int id : {2, 3}) intakes_[{id, std::get<1>(GetParam())}] = {.mtu = 1500, .narrow = true};
  ASSERT_EQ(outcome_of(connect(circuit(2, 0, 1))), Outcome::kDone);
  EXPECT_EQ(outcome_of(move(2, 3)), Outcome::kDone);
}

using SpoiltSpine = FaultyEnd;
INSTANTIATE_TEST_SUITE_P(All, SpoiltSpine, at_either_end(at_one_spine(), testing::Bool()));

TEST_P(SpoiltSpine, AStepKeepsTheWorkingCircuitUntilTheOtherWorks) {
  ASSERT_EQ(outcome_of(connect(circuit(2, 0, 1))), Outcome::kDone);
  strike();
  EXPECT_EQ(outcome_of(move(2, 3)), Outcome::kCommitted);
  EXPECT_TRUE(carries(2, 0, 1));
  mend();
  EXPECT_TRUE(carries(3, 0, 1));
  EXPECT_FALSE(carries(2, 0, 1));
}

TEST_P(SpoiltSpine, APinIsDoneOnlyElsewhere) {
  strike();
  EXPECT_EQ(outcome_of(SetPins{.pin = {circuit(3, 0, 1)}}), Outcome::kCommitted);
  EXPECT_EQ(outcome_of(SetPins{.pin = {circuit(2, 0, 1)}}), Outcome::kDone);
}

TEST_P(SpoiltSpine, ARollbackToItIsNotDoneButAStepMayLeaveIt) {
  ASSERT_EQ(outcome_of(connect(circuit(3, 0, 1))), Outcome::kDone);
  strike();
  ASSERT_EQ(outcome_of(move(3, 2)), Outcome::kDone);
  EXPECT_EQ(outcome_of(RollBack{}), Outcome::kCommitted);
}

TEST_P(SpoiltSpine, AStepMayReplaceTheUselessCircuitOfAnEarlierOne) {
  strike();
  const ApplySchedule both{
      {.steps = {{0s, {{{SpineId(3), TorId(0), TorId(1)}}}}, {100ms, {{{SpineId(3), TorId(0), kNoTor}}}}}}};
  begin(both);
  wait(11s);  // A receiver has that long to gain carrier.
  EXPECT_THAT(lit(3), testing::IsEmpty());
}

// A second fault comes on top of the one that spoils spine 3.
class HeldStep : public FaultyEnd {
 protected:
  void hold() {
    ASSERT_EQ(outcome_of(connect(circuit(2, 0, 1))), Outcome::kDone);
    strike();
    ASSERT_EQ(outcome_of(move(2, 3)), Outcome::kCommitted);
  }
  void stop_for(NodeId node, Duration span) {
    simulator_.kill(node);
    wait(span);
    simulator_.restart(node);
    wait(restart_time());
  }
  [[nodiscard]] Duration restart_time() const { return 2 * site_.fabric.control.lease + 1s; }
};
INSTANTIATE_TEST_SUITE_P(All, HeldStep, at_either_end(at_one_spine(), testing::Bool()));

TEST_P(HeldStep, OutlastsAnOutageOfEitherEndOrOfTheOldSwitch) {
  hold();
  for (const NodeId node : {host(0), host(1), spine(2)}) {
    stop_for(node, restart_time() + 2s);
    ASSERT_THAT(lit(2), Contains(circuit(2, 0, 1))) << node.name();
  }
  mend();
  EXPECT_TRUE(carries(3, 0, 1));
  EXPECT_FALSE(carries(2, 0, 1));
}

TEST_P(HeldStep, IsHeldThoughItComesDuringARestart) {
  ASSERT_EQ(outcome_of(connect(circuit(2, 0, 1))), Outcome::kDone);
  strike();
  for (const int tor : {0, 1}) {
    simulator_.kill(host(tor));
    begin(move(2, 3));
    stop_for(host(tor), 1s);
    ASSERT_THAT(lit(2), Contains(circuit(2, 0, 1))) << tor;
    ASSERT_TRUE(carries(2, 0, 1)) << tor;
  }
}

using UnreachedEnd = HeldStep;
INSTANTIATE_TEST_SUITE_P(All, UnreachedEnd,
                         at_either_end(testing::Values(EndFault::kInterfaceDown, EndFault::kLinkBroken),
                                       testing::Bool()));

TEST_P(UnreachedEnd, IsNotExcusedByAPeerThatIsOffNorByASilentSwitch) {
  ASSERT_EQ(outcome_of(connect(circuit(2, 0, 1))), Outcome::kDone);
  strike();
  for (const NodeId node : {host(1 - std::get<1>(GetParam())), spine(2)}) {
    simulator_.kill(node);
    wait(restart_time() + 1s);
    begin(move(2, 3));
    stop_for(node, 1s);
    ASSERT_THAT(lit(2), Contains(circuit(2, 0, 1))) << node.name();
    ASSERT_EQ(outcome_of(ApplySchedule{{.steps = {{0s, {{{SpineId(3), TorId(0), kNoTor}}}}}}}),
              Outcome::kDone);
  }
}

TEST_P(HeldStep, OutlastsAnElectionDuringAnOutage) {
  hold();
  simulator_.kill(host(0));
  wait(1s);
  for (const NodeId id : replicas_) simulator_.restart(id);
  stop_for(host(0), restart_time() + 3s);
  EXPECT_THAT(lit(2), Contains(circuit(2, 0, 1)));
}

TEST_P(UnreachedEnd, IsRememberedThroughItsOutageByTheLeaderAndByTheSwitch) {
  ASSERT_EQ(outcome_of(connect(circuit(2, 0, 1))), Outcome::kDone);
  strike();
  wait(500ms);
  const NodeId faulty = host(std::get<1>(GetParam()));
  simulator_.kill(faulty);
  stop_for(spine(3), 0s);
  for (const NodeId id : replicas_) simulator_.restart(id);
  wait(restart_time() + 2s);
  begin(move(2, 3));
  stop_for(faulty, 1s);
  EXPECT_THAT(lit(2), Contains(circuit(2, 0, 1)));
}

TEST_P(UnreachedEnd, HoldsUpNoStepIfItWasMendedBeforeItsOutage) {
  ASSERT_EQ(outcome_of(connect(circuit(2, 0, 1))), Outcome::kDone);
  strike();
  wait(500ms);
  mend();
  simulator_.kill(host(std::get<1>(GetParam())));
  wait(500ms);
  EXPECT_EQ(outcome_of(move(2, 3)), Outcome::kDone);
}

class LongOutage : public CircuitEnds, public testing::WithParamInterface<std::pair<int, InterfaceState>> {};
INSTANTIATE_TEST_SUITE_P(OfASenderThatIsDownOrADeafReceiver, LongOutage,
                         testing::Values(std::pair{0, InterfaceState::kDown},
                                         std::pair{1, InterfaceState::kUp}));

TEST_P(LongOutage, AStepKeepsTheCircuitThatWillWorkAgain) {
  const auto [tor, state] = GetParam();
  ASSERT_EQ(outcome_of(connect(circuit(2, 0, 1))), Outcome::kDone);
  intakes_[{3, tor}] = Intake::nothing(state);
  wait(1s);
  simulator_.kill(host(tor));
  wait(5s);
  begin(ApplySchedule{
      {.steps = {{0s, {{{SpineId(3), TorId(0), TorId(1)}}}}, {100ms, {{{SpineId(2), TorId(0), kNoTor}}}}}}});
  wait(1s);
  simulator_.restart(host(tor));
  wait(4s);
  EXPECT_THAT(lit(2), Contains(circuit(2, 0, 1)));
}

TEST_F(CircuitEnds, AFaultIsRememberedThoughTheLeaderAndTheSwitchRestartTogether) {
  ASSERT_EQ(outcome_of(connect(circuit(2, 0, 1))), Outcome::kDone);
  intakes_[{3, 1}] = Intake::nothing(InterfaceState::kUp);
  wait(1s);
  simulator_.kill(host(1));
  wait(5s);
  std::vector<NodeId> restarted = replicas_;
  restarted.push_back(spine(3));
  for (const NodeId id : restarted) simulator_.kill(id);
  for (const NodeId id : restarted) simulator_.restart(id);
  wait(5s);
  begin(ApplySchedule{
      {.steps = {{0s, {{{SpineId(3), TorId(0), TorId(1)}}}}, {100ms, {{{SpineId(2), TorId(0), kNoTor}}}}}}});
  wait(5s);
  simulator_.restart(host(1));
  wait(4s);
  EXPECT_THAT(lit(2), Contains(circuit(2, 0, 1)));
}

using SpoiltSpineInUse = FaultyEnd;
INSTANTIATE_TEST_SUITE_P(All, SpoiltSpineInUse, at_either_end(at_one_spine(), testing::Values(false)));

TEST_P(SpoiltSpineInUse, ThePlannerMovesThePair) {
  ASSERT_EQ(outcome_of(connect(circuit(3, 0, 1))), Outcome::kDone);
  traffic_[0] = 1;
  wait(200ms);
  ASSERT_EQ(outcome_of(SetPaused{false}), Outcome::kDone);
  strike();
  EXPECT_THAT(end(begin(Explain{TorId(0), TorId(1)})).text, Not(testing::HasSubstr("spine 3 is lit")));
  for (int tries = 0; tries < 11 && !carries(2, 0, 1); ++tries) wait(1s);
  EXPECT_TRUE(carries(2, 0, 1));
}

TEST_P(SpoiltSpineInUse, ADrainDoesNotCountOnIt) {
  for (const int id : {2, 3}) ASSERT_EQ(outcome_of(connect(circuit(id, 0, 1))), Outcome::kDone);
  ASSERT_EQ(outcome_of(SetDrained{{.spine = SpineId(1)}, true}), Outcome::kDone);
  traffic_ = {{0, 1}, {2, 1}, {3, 1}};  // More than the static spine takes.
  strike();
  EXPECT_EQ(outcome_of(SetDrained{{.spine = SpineId(2)}, true}), Outcome::kCommitted);
  EXPECT_TRUE(carries(2, 0, 1));
  mend();
  EXPECT_FALSE(carries(2, 0, 1));
}

using TorThatIsOff = FaultyEnd;
INSTANTIATE_TEST_SUITE_P(All, TorThatIsOff,
                         at_either_end(testing::Values(EndFault::kAgentGone, EndFault::kHostDead),
                                       testing::Bool()));

TEST_P(TorThatIsOff, HoldsUpNoStepRollbackOrPin) {
  ASSERT_EQ(outcome_of(connect(circuit(2, 0, 1))), Outcome::kDone);
  strike();
  intakes_.try_emplace({3, 1 - std::get<1>(GetParam())}, kDark);  // It gives its peer no light.
  EXPECT_EQ(outcome_of(move(2, 3)), Outcome::kDone);
  EXPECT_EQ(outcome_of(RollBack{}), Outcome::kDone);
  EXPECT_EQ(outcome_of(SetPins{.pin = {circuit(3, 0, 1)}}), Outcome::kDone);
}

TEST_F(CircuitEnds, AHostIsNotOffWhileOnlyASilentSwitchCouldTell) {
  ASSERT_EQ(outcome_of(connect(circuit(2, 0, 1))), Outcome::kDone);
  conditions_.cut = {{spine(3), host(1)}, {host(1), spine(3)}};
  for (const NodeId id : replicas_) conditions_.cut.insert({spine(2), id});
  for (std::uint32_t id = 0; id < site_.layout.collectors; ++id) simulator_.kill({Role::kCollector, id});
  wait(1s);
  EXPECT_EQ(outcome_of(SetPins{.pin = {circuit(3, 0, 1)}}), Outcome::kCommitted);
}

// Each ToR of a ring sends to the next, and has carrier only under light. They start on different spines.
class CarrierNeedsLight : public CircuitEnds, public testing::WithParamInterface<std::vector<int>> {
 protected:
  CarrierNeedsLight() : CircuitEnds(4) {}

  void follow_light(Duration span) {
    for (const Time end = simulator_.now() + span; simulator_.now() < end; wait(50ms)) {
      std::map<End, Intake> next;
      for (int id = 2; id < 6; ++id) {
        for (int tor = 0; tor < kTors; ++tor) next[{id, tor}] = kDark;
        for (const Circuit& each : lit(id)) next.erase({id, each.dst.value});
      }
      intakes_ = next;
    }
  }
};
INSTANTIATE_TEST_SUITE_P(Rings, CarrierNeedsLight,
                         testing::Values(std::vector{2, 3}, std::vector{5, 2}, std::vector{2, 3, 4},
                                         std::vector{2, 3, 2, 3}, std::vector{5, 4, 3, 2, 5, 4}));

TEST_P(CarrierNeedsLight, ARingMeetsOnOneSpine) {
  const int size = static_cast<int>(GetParam().size());
  for (int tor = 0; tor < size; ++tor) {
    ASSERT_EQ(outcome_of(connect(circuit(GetParam()[tor], tor, (tor + 1) % size))), Outcome::kDone);
    traffic_[tor] = (tor + 1) % size;
  }
  follow_light(200ms);
  ASSERT_EQ(outcome_of(SetPaused{false}), Outcome::kDone);
  for (const Duration span : {5s, 8s}) {  // The second outlasts the verdicts.
    follow_light(span);
    for (const auto& [src, dst] : traffic_) {
      EXPECT_THAT((std::vector{carries(2, src, dst), carries(3, src, dst), carries(4, src, dst),
                               carries(5, src, dst)}),
                  Contains(true))
          << src;
    }
  }
}

}  // namespace
}  // namespace heliostat::operating
