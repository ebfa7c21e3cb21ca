// An operator's commands against a whole cluster in virtual time, judged by what the optics end up holding.
#include "sim/operating.h"

#include "emulation/feeders/feeder.h"

namespace heliostat::operating {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

TEST_F(Operating, AForcedResumeThatLostAnEpochHaltsUntilItIsCleared) {
  ASSERT_NO_FATAL_FAILURE(force_a_resume_that_loses_an_epoch());
  const OperatorReply refusal = end(begin(connect(circuit(3, 2, 3))));
  EXPECT_EQ(refusal.outcome, Outcome::kRefused);
  EXPECT_THAT(refusal.text, HasSubstr("clear-halt"));
  EXPECT_EQ(outcome_of(SetPins{.pin = {circuit(3, 2, 3)}}), Outcome::kRefused);
  EXPECT_EQ(outcome_of(SetPaused{true}), Outcome::kRefused);
  EXPECT_THAT(lit(2), ElementsAre(circuit(2, 0, 1), circuit(2, 4, 5)));

  EXPECT_EQ(outcome_of(ClearHalt{}), Outcome::kDone);
  EXPECT_EQ(outcome_of(connect(circuit(2, 6, 7))), Outcome::kDone);
  EXPECT_THAT(lit(2), ElementsAre(circuit(2, 0, 1), circuit(2, 6, 7)));
  EXPECT_THAT(lit(3), IsEmpty());
}

TEST_F(Operating, ARequestIsRefusedAndHasNoEffectWhileAMajorityGetsNoProcessorTime) {
  for (const NodeId id : replicas_) simulator_.pause(id);
  const OperatorCall& call = begin(connect(circuit(2, 0, 1)));
  wait(800ms);
  for (const NodeId id : replicas_) simulator_.resume(id);
  const Outcome outcome = end(call).outcome;
  // Promise 4 asks for this, since the client cannot tell them from dead ones.
  EXPECT_EQ(outcome, Outcome::kRefused);
  wait(2s);
  EXPECT_THAT(lit(2), IsEmpty());
  EXPECT_EQ(outcome_of(connect(circuit(2, 0, 1))), Outcome::kDone);
}

TEST_F(Operating, AHaltOutlivesARestartOfTheController) {
  ASSERT_NO_FATAL_FAILURE(force_a_resume_that_loses_an_epoch());
  simulator_.restart(replica(0));
  wait(1s);
  const OperatorReply refusal = end(begin(connect(circuit(3, 2, 3))));
  EXPECT_EQ(refusal.outcome, Outcome::kRefused);
  EXPECT_THAT(refusal.text, HasSubstr("clear-halt"));
  EXPECT_EQ(outcome_of(ClearHalt{}), Outcome::kDone);
  wait(1s);
  EXPECT_THAT(lit(2), ElementsAre(circuit(2, 0, 1)));
}

TEST_F(Operating, LosingEveryDiskHaltsRatherThanClearsTheSwitches) {
  ASSERT_EQ(outcome_of(connect(circuit(2, 0, 1))), Outcome::kDone);
  for (const NodeId id : replicas_) simulator_.replace_disk(id, {});
  for (const NodeId id : replicas_) simulator_.restart(id);
  ASSERT_EQ(force_resume(), "");
  wait(2s);
  EXPECT_EQ(outcome_of(connect(circuit(2, 2, 3))), Outcome::kRefused);
  EXPECT_THAT(lit(2), ElementsAre(circuit(2, 0, 1)));
  EXPECT_EQ(outcome_of(ClearHalt{}), Outcome::kDone);
  EXPECT_EQ(outcome_of(connect(circuit(2, 2, 3))), Outcome::kDone);
  EXPECT_THAT(lit(2), ElementsAre(circuit(2, 2, 3)));
}

TEST_F(Operating, ALeaderThatIsAboutToHaltAcceptsNothing) {
  ASSERT_EQ(outcome_of(connect(circuit(2, 0, 1))), Outcome::kDone);
  for (const NodeId id : replicas_) simulator_.replace_disk(id, {});
  for (const int id : {2, 3}) simulator_.pause(spine(id));
  for (const NodeId id : replicas_) simulator_.restart(id);
  ASSERT_EQ(ask<OperatorReply>(replica(0), OperatorRequest{.body = ForceResume{}}).outcome, Outcome::kDone);
  const auto leads = [&](NodeId id) {
    return ask<OperatorReply>(id, OperatorRequest{.body = ShowStatus{}}).status.value().leading;
  };
  while (std::ranges::none_of(replicas_, leads)) wait(1ms);
  const OperatorCall& early = begin(SetPins{.pin = {circuit(3, 2, 3)}});
  wait(8ms);
  for (const int id : {2, 3}) simulator_.resume(spine(id));
  EXPECT_EQ(end(early).outcome, Outcome::kRefused);
}

TEST_F(Operating, AScheduleWaitsForARestartedSwitchToLightIt) {
  simulator_.kill(spine(2));
  const OperatorCall& call = begin(connect(circuit(2, 0, 1)));
  wait(100ms);
  simulator_.restart(spine(2));
  EXPECT_EQ(end(call).outcome, Outcome::kDone);
  EXPECT_THAT(lit(2), ElementsAre(circuit(2, 0, 1)));
}

TEST_F(Operating, WhatIsLeftOfAReplacedScheduleDoesNotUndoAStagedOne) {
  simulator_.kill(spine(2));
  const OperatorCall& older = begin(connect(circuit(2, 0, 1)));
  wait(100ms);
  const OperatorCall& newer = begin(connect(circuit(2, 4, 1), true));
  wait(100ms);
  simulator_.restart(spine(2));
  EXPECT_EQ(end(older).outcome, Outcome::kReplaced);
  EXPECT_EQ(end(newer).outcome, Outcome::kDone);
  EXPECT_THAT(lit(2), ElementsAre(circuit(2, 4, 1)));
}

TEST_F(Operating, AnEmptyScheduleCancelsOneThatWaitsForADeadSwitch) {
  simulator_.kill(spine(2));
  EXPECT_EQ(outcome_of(connect(circuit(2, 0, 1))), Outcome::kCommitted);
  EXPECT_EQ(outcome_of(ApplySchedule{}), Outcome::kDone);
  EXPECT_EQ(outcome_of(SetPins{.pin = {circuit(3, 0, 1)}}), Outcome::kDone);
  EXPECT_EQ(outcome_of(connect(circuit(3, 2, 3))), Outcome::kDone);
  simulator_.restart(spine(2));
  wait(2s);
  EXPECT_THAT(lit(2), IsEmpty());
}

TEST_F(Operating, UnpinningWithdrawsAPinThatWaitsForADeadSwitch) {
  simulator_.kill(spine(2));
  EXPECT_EQ(outcome_of(SetPins{.pin = {circuit(2, 0, 1)}}), Outcome::kCommitted);
  EXPECT_EQ(outcome_of(SetPins{.unpin = {circuit(2, 0, 1)}}), Outcome::kDone);
  EXPECT_EQ(outcome_of(connect(circuit(3, 2, 3))), Outcome::kDone);
  simulator_.restart(spine(2));
  wait(2s);
  EXPECT_THAT(lit(2), IsEmpty());
}

TEST_F(Operating, AStagedScheduleCannotDisplaceAPin) {
  ASSERT_EQ(outcome_of(SetPins{.pin = {circuit(2, 0, 1)}}), Outcome::kDone);
  EXPECT_EQ(outcome_of(connect(circuit(2, 4, 1), true)), Outcome::kInvalid);
  EXPECT_EQ(outcome_of(connect(circuit(2, 4, 5), true)), Outcome::kDone);
  EXPECT_THAT(lit(2), ElementsAre(circuit(2, 0, 1), circuit(2, 4, 5)));
}

class OperatingOnSlowDisks : public Operating {
 protected:
  static Fabric slow_disks(std::size_t tors) {
    Fabric fabric = fabric_with(3);
    fabric.tors = tors;
    fabric.rehearsal.disk_sync = 8ms;
    return fabric;
  }
  explicit OperatingOnSlowDisks(std::size_t tors = tiny_fabric().tors) : Operating(slow_disks(tors)) {}

  // ToR 0 needs a circuit to another ToR every two milliseconds, and comes back to none soon enough for
  // its circuit to be kept.
  void start_restless_traffic() {
    std::vector<TraceRow> rows;
    rows.reserve(200);
    for (std::uint32_t row = 0; row < 200; ++row)
      rows.push_back(
          {2ms * row, 2ms, gbps(900) * 2ms, row + 2, TorId(0), TorId(1 + (row % (site_.fabric.tors - 1)))});
    start_traffic(rows);
  }
  void start_traffic(const std::vector<TraceRow>& rows) {
    const Trace trace = Trace::from_rows(rows, site_.fabric.tors).value();
    simulator_.add({Role::kClient, ++clients_}, [this, trace](const Boot& boot) {
      return std::make_unique<Feeder>(site_, HostId(0), trace.rows(TorId(0), TorId(1)), boot.now + 10ms);
    });
  }
  Epoch epoch_of(ReplicaId id) {
    return ask<OperatorReply>(node_of(id), OperatorRequest{.body = ShowStatus{}}).status->epoch;
  }
};

class OperatingManyTorsOnSlowDisks : public OperatingOnSlowDisks {
 protected:
  OperatingManyTorsOnSlowDisks() : OperatingOnSlowDisks(128) {}
};

TEST_F(OperatingManyTorsOnSlowDisks, NoStageOfThePolicyCommitsOnceAPauseIsDone) {
  start_restless_traffic();
  wait(100ms);
  const Epoch early = epoch_of(ReplicaId(0));
  const OperatorReply paused = end(begin(SetPaused{true}));
  ASSERT_EQ(paused.outcome, Outcome::kDone);
  Epoch at_pause;
  for (const NodeId id : replicas_) at_pause = std::max(at_pause, epoch_of(ReplicaId(id.index)));
  EXPECT_GT(at_pause, early);
  wait(100ms);
  EXPECT_EQ(epoch_of(ReplicaId(0)), at_pause);
}

TEST_F(OperatingOnSlowDisks, NoStageOfThePolicyMovesAPinOnceItIsDone) {
  const Circuit pin = circuit(2, 0, 1);
  const Bytes bytes = gbps(200) * 100ms;
  for (Duration lead = 0ms; lead < 24ms; lead += 2ms) {  // Of the pin, before the traffic leaves its circuit.
    start_traffic({{0ms, 100ms, bytes, 2, TorId(0), TorId(1)}, {100ms, 100ms, bytes, 3, TorId(0), TorId(2)}});
    wait(110ms - lead);
    ASSERT_EQ(outcome_of(SetPins{.pin = {pin}}), Outcome::kDone);
    for (int look = 0; look < 40; ++look) ASSERT_THAT(lit(2), testing::Contains(pin)) << in_ms(lead);
    ASSERT_EQ(outcome_of(SetPins{.unpin = {pin}}), Outcome::kDone);
    wait(300ms);
  }
}

class OperatingOneReplica : public Operating {
 protected:
  OperatingOneReplica() : Operating(fabric_with(1)) {}
};

TEST_F(OperatingOneReplica, ItResumesByItselfWithItsCircuits) {
  ASSERT_EQ(outcome_of(connect(circuit(2, 0, 1))), Outcome::kDone);
  simulator_.restart(replica(0));
  EXPECT_EQ(outcome_of(connect(circuit(2, 2, 3))), Outcome::kDone);
  EXPECT_THAT(lit(2), ElementsAre(circuit(2, 0, 1), circuit(2, 2, 3)));
}

TEST_F(OperatingOneReplica, ASecondReplicaIsRefused) {
  start_controllers(3);
  const OperatorReply refusal = end(begin(ChangeMembers{ReplicaId(1), true}));
  EXPECT_EQ(refusal.outcome, Outcome::kRefused);
  EXPECT_THAT(refusal.text, HasSubstr("heliostat cluster clone"));
}

class OperatingNoDemandAwareSpines : public Operating {
 protected:
  OperatingNoDemandAwareSpines() : Operating(fabric_with(3, 0)) {}
};

TEST_F(OperatingNoDemandAwareSpines, EveryRequestIsAnswered) {
  EXPECT_EQ(outcome_of(connect(circuit(1, 0, 1))), Outcome::kInvalid);
  EXPECT_EQ(outcome_of(SetPins{.pin = {circuit(1, 0, 1)}}), Outcome::kInvalid);
  EXPECT_EQ(outcome_of(ApplySchedule{{.steps = {{}}}}), Outcome::kDone);
  EXPECT_EQ(outcome_of(ShowWiring{}), Outcome::kDone);
  EXPECT_THAT(end(begin(Explain{TorId(0), TorId(1)})).text, HasSubstr("has no circuit"));
}

}  // namespace
}  // namespace heliostat::operating
