// Drains and settings in the log of a whole cluster, in virtual time.
#include "sim/operating.h"

namespace heliostat::operating {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

Fabric with_frequent_snapshots() {
  Fabric fabric = fabric_with(3);
  fabric.consensus.snapshot_every_kib = 1;
  return fabric;
}

// Spine 0 is static, 1 is a rotor, and 2 and 3 are demand-aware.
class Maintenance : public Operating {
 protected:
  Maintenance() : Operating(with_frequent_snapshots()) {}

  static SetDrained drain_spine(int id, bool drained = true) { return {{.spine = SpineId(id)}, drained}; }
  std::string refusal_of(decltype(OperatorRequest::body) body) {
    const OperatorReply reply = end(begin(std::move(body)));
    EXPECT_EQ(reply.outcome, Outcome::kInvalid);
    return reply.text;
  }
  ControllerStatus status_of(NodeId id) {
    return ask<OperatorReply>(id, OperatorRequest{.body = ShowStatus{}}).status.value();
  }
  // What the first drain waits for, by the leader.
  std::string waits() {
    for (const NodeId id : replicas_) {
      if (const ControllerStatus status = status_of(id); status.leading) return status.drains.at(0).waits;
    }
    return "a leader";
  }
  std::size_t circuits_held() {
    const RecordRequest request{.details = true, .circuits = true};
    return ask<Record>(node_of(HostId(0)), request).host.value().lit.size();
  }
  void restart_from_snapshots() {
    for (int repeat = 0; repeat < 40; ++repeat) ASSERT_EQ(outcome_of(SetPaused{true}), Outcome::kDone);
    for (const NodeId id : replicas_) simulator_.restart(id);
    wait(2s);
  }
};

TEST_F(Maintenance, ADrainEmptiesItsSpineAndKeepsOperatorsOffItAcrossRestarts) {
  ASSERT_EQ(outcome_of(connect(circuit(2, 0, 1))), Outcome::kDone);
  ASSERT_EQ(outcome_of(drain_spine(2)), Outcome::kDone);
  EXPECT_THAT(lit(2), IsEmpty());
  ASSERT_NO_FATAL_FAILURE(restart_from_snapshots());
  EXPECT_THAT(refusal_of(connect(circuit(2, 0, 1))), HasSubstr("spine 2 is drained"));
  EXPECT_THAT(refusal_of(SetPins{.pin = {circuit(2, 0, 1)}}), HasSubstr("spine 2 is drained"));
  ASSERT_EQ(outcome_of(drain_spine(2, false)), Outcome::kDone);
  EXPECT_EQ(outcome_of(connect(circuit(2, 0, 1))), Outcome::kDone);
  EXPECT_THAT(lit(2), ElementsAre(circuit(2, 0, 1)));
}

TEST_F(Maintenance, ADrainThatWouldCutPairsOffOrTakeAPinIsRefused) {
  ASSERT_EQ(outcome_of(drain_spine(1)), Outcome::kDone);
  EXPECT_THAT(refusal_of(drain_spine(0)), HasSubstr("56 pairs"));
  EXPECT_THAT(refusal_of(SetDrained{{.tor = TorId(3)}, true}), HasSubstr("no static or rotor path"));
  ASSERT_EQ(outcome_of(SetPins{.pin = {circuit(3, 4, 5)}}), Outcome::kDone);
  EXPECT_THAT(refusal_of(SetDrained{{SpineId(3), TorId(5)}, true}), HasSubstr("unpin 3 4 5"));
}

TEST_F(Maintenance, AStaticSpineIsNotCalledSafeWhileAHostMayStillUseIt) {
  simulator_.pause(node_of(HostId(1)));
  const OperatorReply reply = end(begin(drain_spine(0)));
  EXPECT_EQ(reply.outcome, Outcome::kCommitted);
  EXPECT_THAT(reply.text, HasSubstr("tor:1 does not report"));
  simulator_.resume(node_of(HostId(1)));
  EXPECT_EQ(outcome_of(drain_spine(0)), Outcome::kDone);
}

TEST_F(Maintenance, ASwitchThatIsCutOffIsNotCalledSafeWhileAHostHoldsItsCircuit) {
  ASSERT_EQ(outcome_of(connect(circuit(2, 0, 5))), Outcome::kDone);
  conditions_.side = {spine(2)};
  wait(1s);
  for (const Drain& part : {Drain{.spine = SpineId(2)}, Drain{SpineId(2), TorId(5)}}) {
    EXPECT_EQ(outcome_of(SetDrained{part, true}), Outcome::kCommitted);
    EXPECT_THAT(waits(), HasSubstr("switch:2 does not answer, and tor:0 may still send"));
  }
  EXPECT_EQ(circuits_held(), 1);
  conditions_.side.clear();
  EXPECT_EQ(outcome_of(drain_spine(2)), Outcome::kDone);
  EXPECT_EQ(circuits_held(), 0);
}

TEST_F(Maintenance, APausedSwitchIsSafeOnceItsLeasesEndAndGetsNoTrafficWhenItWakes) {
  ASSERT_EQ(outcome_of(connect(circuit(2, 0, 5))), Outcome::kDone);
  conditions_.side = {spine(2)};  // Or it would wake to the leader's commands.
  simulator_.pause(spine(2));
  ASSERT_EQ(outcome_of(drain_spine(2)), Outcome::kDone);
  EXPECT_EQ(circuits_held(), 0);
  simulator_.resume(spine(2));
  wait(2s);
  EXPECT_THAT(lit(2), ElementsAre(circuit(2, 0, 5)));
  EXPECT_EQ(circuits_held(), 0);
  ASSERT_EQ(outcome_of(drain_spine(2, false)), Outcome::kDone);
  wait(500ms);
  EXPECT_EQ(circuits_held(), 1);
}

TEST_F(Maintenance, ASilentSwitchAndASilentHostAreNoEvidence) {
  simulator_.kill(spine(2));
  simulator_.pause(node_of(HostId(1)));
  wait(1s);
  EXPECT_EQ(outcome_of(drain_spine(2)), Outcome::kCommitted);
  EXPECT_THAT(waits(), HasSubstr("switch:2 does not answer, and tor:1 may still send"));
  simulator_.resume(node_of(HostId(1)));
  EXPECT_EQ(outcome_of(drain_spine(2)), Outcome::kDone);
}

TEST_F(Maintenance, ASpineThatWasSafeAndIsOffStaysSafeUnderANewLeaderUntilItIsUndrained) {
  ASSERT_EQ(outcome_of(connect(circuit(2, 0, 5))), Outcome::kDone);
  ASSERT_EQ(outcome_of(drain_spine(2)), Outcome::kDone);
  simulator_.kill(spine(2));
  simulator_.kill(node_of(HostId(1)));
  ASSERT_NO_FATAL_FAILURE(restart_from_snapshots());
  EXPECT_EQ(waits(), "");
  ASSERT_EQ(outcome_of(drain_spine(2, false)), Outcome::kDone);
  EXPECT_EQ(outcome_of(drain_spine(2)), Outcome::kCommitted);
}

TEST_F(Maintenance, ADrainStaysSafeWhileTheHostsLearnOfOtherChanges) {
  ASSERT_EQ(outcome_of(drain_spine(1)), Outcome::kDone);
  begin(ApplyFabric{list_settings(site_.fabric)});
  begin(drain_spine(3));
  for (const Time until = simulator_.now() + 500ms; simulator_.now() < until;) ASSERT_EQ(waits(), "");
}

TEST_F(Maintenance, EveryReplicaRunsTheSettingsInTheLog) {
  Fabric next = site_.fabric;
  next.planner.policy = Policy::kNone;
  next.control.lease = 2s;
  EXPECT_THAT(refusal_of(ApplyFabric{list_settings(next)}), HasSubstr("control.lease_ms from 1000 to 2000"));
  EXPECT_EQ(value_of(status_of(replica(0)).settings, "planner.policy"), "adaptive");
  next.control.lease = site_.fabric.control.lease;
  ASSERT_EQ(outcome_of(ApplyFabric{list_settings(next)}), Outcome::kDone);
  ASSERT_NO_FATAL_FAILURE(restart_from_snapshots());
  for (const NodeId id : replicas_) EXPECT_EQ(value_of(status_of(id).settings, "planner.policy"), "none");
}

}  // namespace
}  // namespace heliostat::operating
