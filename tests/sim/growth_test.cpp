// Settings and growth that the log has acknowledged, and the drains that must fit them.
#include "fabric/fabric_file.h"
#include "sim/operating.h"

namespace heliostat::operating {
namespace {

using testing::HasSubstr;

// Without ToRs 4 and 6, its generated static wiring still joins every pair at 17 ToRs, but not at 18.
Fabric thinly_wired(std::size_t tors) {
  Fabric fabric = fabric_with(3);
  fabric.tors = tors;
  fabric.statics.spines = 2;
  fabric.rotors.spines = 0;
  return fabric;
}

class Growing : public Operating {
 protected:
  Growing() : Operating(thinly_wired(16)) {}

  static ApplyFabric sized(std::size_t tors, Policy policy = Policy::kAdaptive) {
    Fabric fabric = thinly_wired(tors);
    fabric.planner.policy = policy;
    return {list_settings(fabric)};
  }
  static SetDrained drain_tor(int tor) { return {{.tor = TorId(tor)}, true}; }
  OperatorReply call(int id, decltype(OperatorRequest::body) body) {
    return end(start(OperatorCall(replicas_, {RequestId(id), std::move(body)}, kPatience)));
  }
  // The other processes keep the old size, which does not keep the replicas from leading.
  void restart_with(std::size_t tors) {
    for (const NodeId id : replicas_) simulator_.kill(id);
    Layout layout = site_.layout;
    layout.tors = tors;
    grown_.emplace(thinly_wired(tors), layout);
    for (const NodeId id : replicas_) {
      impostors_[id] = [=, this](const Boot& boot) { return make_node(*grown_, id, boot); };
      simulator_.restart(id);
    }
    wait(2s);
  }
  void expect_a_leader_after_a_restart_with(std::size_t tors) {
    restart_with(tors);
    EXPECT_EQ(outcome_of(ShowWiring{}), Outcome::kDone);
  }
  void TearDown() override {
    for (const NodeId id : replicas_) simulator_.kill(id);
  }

  std::optional<Site> grown_;
};

TEST_F(Growing, LaterSettingsDoNotWithdrawAGrowth) {
  ASSERT_EQ(outcome_of(sized(24)), Outcome::kDone);
  const OperatorReply reply = end(begin(sized(16, Policy::kGreedy)));
  EXPECT_EQ(reply.outcome, Outcome::kDone);
  EXPECT_EQ(reply.text, "");
  expect_a_leader_after_a_restart_with(24);
}

TEST_F(Growing, NorDoesAnotherGrowth) {
  ASSERT_EQ(outcome_of(sized(32)), Outcome::kDone);
  ASSERT_EQ(outcome_of(sized(24)), Outcome::kDone);
  expect_a_leader_after_a_restart_with(32);
}

TEST_F(Growing, ARestoreBringsNoDrainsThatDoNotFitAGrowth) {
  for (const int tor : {4, 6}) ASSERT_EQ(outcome_of(drain_tor(tor)), Outcome::kDone);
  const Restore restore{end(begin(TakeBackup{})).backup, true};
  for (const NodeId id : replicas_) simulator_.kill(id);
  for (const NodeId id : replicas_) simulator_.replace_disk(id, {});
  for (const NodeId id : replicas_) simulator_.restart(id);
  wait(2s);
  ASSERT_EQ(force_resume(), "");
  wait(2s);
  ASSERT_EQ(outcome_of(ClearHalt{}), Outcome::kDone);
  ASSERT_EQ(outcome_of(sized(18)), Outcome::kDone);
  const OperatorReply reply = end(begin(restore));
  EXPECT_EQ(reply.outcome, Outcome::kInvalid);
  EXPECT_THAT(reply.text, HasSubstr("ready for 18 ToRs"));
}

TEST_F(Growing, ARepeatSaysThatLaterSettingsHaveReplacedIt) {
  ASSERT_EQ(call(1001, sized(16, Policy::kGreedy)).outcome, Outcome::kDone);
  EXPECT_EQ(call(1001, sized(16, Policy::kGreedy)).outcome, Outcome::kDone);
  ASSERT_EQ(outcome_of(sized(16, Policy::kNone)), Outcome::kDone);
  EXPECT_EQ(call(1001, sized(16, Policy::kGreedy)).outcome, Outcome::kReplaced);
}

TEST_F(Growing, EveryReplicasLearnersFollowThePolicyInTheLog) {
  for (const Policy policy : {Policy::kGreedy, Policy::kAdaptive}) {
    ASSERT_EQ(outcome_of(sized(16, policy)), Outcome::kDone);
    wait(100ms);
    for (const NodeId id : replicas_)
      EXPECT_EQ(ask<Record>(id, RecordRequest{}).guesses.sources.empty(), policy == Policy::kGreedy);
  }
}

TEST_F(Growing, AGrowthThatTheDrainsWouldNotFitIsInvalid) {
  ASSERT_EQ(outcome_of(drain_tor(4)), Outcome::kDone);
  ASSERT_EQ(outcome_of(drain_tor(6)), Outcome::kDone);
  const OperatorReply reply = end(begin(sized(18)));
  EXPECT_EQ(reply.outcome, Outcome::kInvalid);
  EXPECT_THAT(reply.text, HasSubstr("Undrain first"));
  EXPECT_EQ(outcome_of(sized(17)), Outcome::kDone);
}

TEST_F(Growing, ADrainThatWouldNotFitAnAcknowledgedGrowthIsInvalid) {
  ASSERT_EQ(outcome_of(sized(18)), Outcome::kDone);
  ASSERT_EQ(outcome_of(drain_tor(4)), Outcome::kDone);
  const OperatorReply reply = end(begin(drain_tor(6)));
  EXPECT_EQ(reply.outcome, Outcome::kInvalid);
  EXPECT_THAT(reply.text, HasSubstr("ready for 18 ToRs"));
}

TEST_F(Growing, AGrowthIsJudgedByItsOwnMatchings) {
  ASSERT_EQ(outcome_of(drain_tor(4)), Outcome::kDone);
  Fabric ring = thinly_wired(17);
  ring.statics.matchings.resize(2);
  for (PortMap& matching : ring.statics.matchings) {
    for (int src = 0; src < 17; ++src) matching.emplace_back((src + 1) % 17);
  }
  EXPECT_EQ(outcome_of(ApplyFabric{list_settings(ring), to_toml(ring)}), Outcome::kInvalid);
}

TEST_F(Growing, ReplicasWhoseFileHasTheWrongSizeStayUpAndSayWhy) {
  ASSERT_EQ(outcome_of(SetPins{{circuit(2, 0, 15)}}), Outcome::kDone);
  for (const std::size_t tors : {24, 12}) {
    SCOPED_TRACE(tors);
    // Processes of different sizes do not connect.
    for (const NodeId id : replicas_) {
      for (const Role role : {Role::kCollector, Role::kSwitch, Role::kTor}) {
        for (std::uint32_t index = 0; index < 4; ++index)
          conditions_.cut.insert({{id, {role, index}}, {{role, index}, id}});
      }
    }
    restart_with(tors);
    for (const NodeId id : replicas_) {
      const OperatorReply reply = ask<OperatorReply>(id, OperatorRequest{.body = ShowStatus{}});
      EXPECT_THAT(reply.status.value().refusal, HasSubstr("the log is for 16 ToRs"));
    }
    const OperatorReply reply = end(begin(SetPaused{true}));
    EXPECT_EQ(reply.outcome, Outcome::kRefused);
    EXPECT_THAT(reply.text, HasSubstr("the log is for 16 ToRs"));
    restart_with(16);
    conditions_.cut.clear();
    wait(1s);
    EXPECT_THAT(end(begin(ShowWiring{})).wiring.value().pins, testing::ElementsAre(circuit(2, 0, 15)));
  }
}

TEST_F(Growing, ARepeatedCancelIsReplacedOnceAnotherGrowthStands) {
  ApplyFabric cancel = sized(16);
  cancel.cancels_growths = true;
  for (int round = 0; round < 2; ++round) EXPECT_EQ(call(1001, cancel).outcome, Outcome::kDone);
  ASSERT_EQ(call(1002, sized(18)).outcome, Outcome::kDone);
  EXPECT_EQ(call(1001, cancel).outcome, Outcome::kReplaced);
}

TEST_F(Growing, AGrowthThatWasWithdrawnHoldsUpNoDrainAndAllowsNoStart) {
  ASSERT_EQ(call(1001, sized(18)).outcome, Outcome::kDone);
  ASSERT_EQ(outcome_of(drain_tor(4)), Outcome::kDone);
  EXPECT_THAT(end(begin(drain_tor(6))).text, HasSubstr("--cancel-growth"));
  ApplyFabric present = sized(16);
  present.cancels_growths = true;
  ASSERT_EQ(outcome_of(present), Outcome::kDone);
  EXPECT_EQ(outcome_of(drain_tor(6)), Outcome::kDone);
  EXPECT_EQ(call(1001, sized(18)).outcome, Outcome::kReplaced);
  restart_with(18);
  EXPECT_EQ(outcome_of(ShowWiring{}), Outcome::kRefused);
}

}  // namespace
}  // namespace heliostat::operating
