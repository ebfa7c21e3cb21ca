// Schedules that reach the log in parts.
#include "control/operator/schedule_parts.h"
#include "sim/operating.h"

namespace heliostat::operating {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

Fabric with_many_snapshots() {
  Fabric fabric = fabric_with(3);
  fabric.consensus.snapshot_every_kib = 16;
  return fabric;
}

class LargeSchedule : public Operating {
 protected:
  static constexpr std::size_t kSteps = 20'000;

  LargeSchedule() : Operating(with_many_snapshots()) {}

  // Only its first step connects 0->1, only its middle one 2->3, and only its last 4->5.
  static ApplySchedule large(Duration first_at = 0s) {
    ApplySchedule apply{{true, std::vector<ScheduleStep>(kSteps, {.at = first_at})}};
    for (const int i : {0, 1, 2})
      apply.schedule.steps[i * (kSteps - 1) / 2].stage.changes = {
          {SpineId(2), TorId(2 * i), TorId(2 * i + 1)}};
    return apply;
  }
  void expect_it_whole() {
    EXPECT_THAT(lit(2), ElementsAre(circuit(2, 0, 1), circuit(2, 2, 3), circuit(2, 4, 5)));
  }
  ControllerStatus status_of(int id) {
    return ask<OperatorReply>(replica(id), OperatorRequest{.body = ShowStatus{}}).status.value();
  }
  // Returns while some of its parts, but not all, are in the log.
  const OperatorCall& begin_upload() {
    const OperatorCall& call = begin(large());
    wait(20ms);
    EXPECT_EQ(status_of(0).schedule_steps_left, 0);
    return call;
  }
};

TEST_F(LargeSchedule, ADeposedLeaderDoesNotCallTheRepeatOfACommittedOneInvalid) {
  const Circuit pin = circuit(2, 0, 7);
  ASSERT_EQ(outcome_of(SetPins{.pin = {pin}}), Outcome::kDone);
  ASSERT_TRUE(status_of(0).leading);
  simulator_.pause(replica(0));
  conditions_.side = {replica(0)};
  conditions_.from_switches = true;
  wait(1s);
  ASSERT_EQ(outcome_of(SetPins{.unpin = {pin}}), Outcome::kDone);
  const OperatorRequest request{RequestId(1000), large(1h)};
  ASSERT_EQ(end(start(OperatorCall(replicas_, request, 1s))).outcome, Outcome::kCommitted);
  const OperatorCall& repeat = start(OperatorCall({replica(0)}, request, 1s, true));
  wait(210ms);
  simulator_.resume(replica(0));
  EXPECT_EQ(end(repeat).outcome, Outcome::kUnknown);
}

TEST_F(LargeSchedule, AJobThatComesBetweenItsPartsIsNotBlackedOut) {
  ApplySchedule apply = large();
  apply.schedule.steps[0].stage.blackout = true;
  const OperatorCall& upload = begin(apply);
  wait(20ms);
  ASSERT_EQ(outcome_of(Reserve{"a", {{TorId(6), TorId(7), gbps(200)}}, 0, 1h}), Outcome::kDone);
  EXPECT_THAT(end(upload).text, HasSubstr("black out spine 2, where job a"));
}

class ManyPorts : public Operating {
 protected:
  static Fabric with_many_ports() {
    Fabric fabric = fabric_with(3, 50);
    fabric.tors = 2048;
    return fabric;
  }
  ManyPorts() : Operating(with_many_ports()) {}

  ControllerStatus status_of(NodeId id) {
    return ask<OperatorReply>(id, OperatorRequest{.body = ShowStatus{}}).status.value();
  }
};

// Work takes no virtual time, so a pause stands for it.
TEST_F(ManyPorts, ALeaderThatIsBusyWithAStepOfThemAllStaysInOffice) {
  const Time at = simulator_.now() + 1s;
  ApplySchedule apply{{.steps = {{}}}, at};
  for (const SpineId id : site_.fabric.spines(SpineKind::kDemandAware)) {
    for (const TorId src : id_range<TorId>(0, site_.fabric.tors))
      apply.schedule.steps[0].stage.changes.push_back({id, src, kNoTor});
  }
  const NodeId leader = node_of(ask<OperatorReply>(replica(0), OperatorRequest{}).leader.value());
  const Token term = status_of(leader).term;
  const OperatorCall& applying = begin(apply);
  simulator_.run_until(at + 200us);
  simulator_.pause(leader);
  wait(300ms);
  simulator_.resume(leader);
  EXPECT_EQ(end(applying).outcome, Outcome::kDone);
  EXPECT_EQ(status_of(leader).term, term);
}

TEST_F(LargeSchedule, GoesInPartsAndActsOnce) {
  OperatorRequest request{RequestId(7), large()};
  const OperatorCall call(replicas_, request, kPatience);
  EXPECT_GT(split_off_parts(request).size(), 15);
  EXPECT_EQ(end(start(call)).outcome, Outcome::kDone);
  expect_it_whole();
  const Epoch epoch = status_of(0).epoch;
  EXPECT_EQ(end(start(call)).outcome, Outcome::kDone);
  EXPECT_EQ(status_of(0).epoch, epoch);
}

TEST_F(LargeSchedule, OutlastsTheLeaderThatTookItsFirstParts) {
  const OperatorCall& call = begin_upload();
  simulator_.kill(replica(0));
  EXPECT_EQ(end(call).outcome, Outcome::kDone);
  expect_it_whole();
}

TEST_F(LargeSchedule, ReachesAnEmptyReplicaAndOutlastsARestartOfAll) {
  simulator_.kill(replica(2));
  simulator_.replace_disk(replica(2), {});
  begin(large(2s));
  wait(300ms);
  simulator_.restart(replica(2));
  wait(300ms);
  for (const NodeId id : replicas_) simulator_.restart(id);
  wait(300ms);
  EXPECT_EQ(status_of(2).schedule_steps_left, kSteps);
  wait(4s);
  expect_it_whole();
}

TEST_F(LargeSchedule, IsCheckedAgainstAPinThatCameBetweenItsParts) {
  const OperatorCall& call = begin_upload();
  EXPECT_EQ(outcome_of(SetPins{{circuit(2, 0, 7)}}), Outcome::kDone);
  const OperatorReply reply = end(call);
  EXPECT_EQ(reply.outcome, Outcome::kInvalid);
  EXPECT_THAT(reply.text, HasSubstr("would displace the pinned circuit"));
  EXPECT_THAT(lit(2), ElementsAre(circuit(2, 0, 7)));
}

TEST_F(LargeSchedule, IsRefusedWithinASecondIfItsUploadLosesTheMajority) {
  const OperatorCall& call = begin_upload();
  simulator_.kill(replica(0));
  simulator_.kill(replica(1));
  const Time lost_at = simulator_.now();
  const OperatorReply reply = end(call);
  EXPECT_EQ(reply.outcome, Outcome::kRefused);
  EXPECT_THAT(reply.text, HasSubstr("majority"));
  EXPECT_LT(simulator_.now() - lost_at, 1s);
}

TEST_F(LargeSchedule, IsRefusedWhileAnotherIsArriving) {
  const OperatorCall& call = begin_upload();
  const OperatorReply reply = end(begin(large(1s)));
  EXPECT_EQ(reply.outcome, Outcome::kRefused);
  EXPECT_THAT(reply.text, HasSubstr("another large schedule"));
  EXPECT_EQ(end(call).outcome, Outcome::kDone);
}

TEST_F(LargeSchedule, APartThatIsRefusedGivesItsReason) {
  ASSERT_EQ(outcome_of(SetPins{{circuit(2, 0, 7)}}), Outcome::kDone);
  EXPECT_EQ(end(begin(large())).reason, Reason::kPinned);
}

}  // namespace
}  // namespace heliostat::operating
