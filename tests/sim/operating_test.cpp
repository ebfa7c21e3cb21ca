// An operator's commands against a whole cluster in virtual time, judged by what the optics end up holding.
#include <gmock/gmock.h>

#include <set>

#include "client/feeder.h"
#include "consensus/version_one.h"
#include "operator/operator_call.h"
#include "operator/survey.h"
#include "roles/make_node.h"
#include "sim/simulator.h"
#include "support/driver.h"

namespace heliostat {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr Duration kPatience = 3s;

Circuit circuit(int spine, int src, int dst) { return {SpineId(spine), TorId(src), TorId(dst)}; }
NodeId replica(int id) { return node_of(ReplicaId(id)); }
NodeId spine(int id) { return node_of(SpineId(id)); }

ApplySchedule connect(Circuit only, bool staged = false) {
  return {{staged, {{.stage = {{{only.spine, only.src, only.dst}}}}}}};
}

Fabric fabric_with(std::size_t replicas, std::size_t demand_aware_spines = 2) {
  Fabric fabric = tiny_fabric();
  fabric.consensus.replicas = replicas;
  fabric.demand_aware.spines = demand_aware_spines;
  return fabric;
}

// Nothing passes between `side` and the other controllers, or the switches too. Clients reach everyone.
class Partition : public Conditions {
 public:
  using Conditions::Conditions;

  Delays carry(Time /*now*/, NodeId from, NodeId to, const Message* /*message*/) override {
    const auto beyond = [&](NodeId id) {
      return !side.contains(id) &&
             (id.role == Role::kController || (from_switches && id.role == Role::kSwitch));
    };
    return (side.contains(from) && beyond(to)) || (side.contains(to) && beyond(from)) ? Delays()
                                                                                      : Delays{0ns};
  }

  std::set<NodeId> side;
  bool from_switches = false;
};

class Operating : public testing::Test {
 protected:
  explicit Operating(Fabric fabric = fabric_with(3)) : site_(std::move(fabric), kTinyLayout) {
    site_.virtual_time = true;
    for (std::size_t id = 0; id < site_.fabric.consensus.replicas; ++id)
      replicas_.push_back(node_of(ReplicaId(id)));
    for (const NodeId id : replicas_) boot(id);
    for (std::uint32_t id = 0; id < site_.layout.collectors; ++id) boot({Role::kCollector, id});
    for (std::size_t id = 0; id < site_.fabric.spine_count(); ++id) boot(node_of(SpineId(id)));
    for (const HostId host : site_.layout.all_hosts()) boot(node_of(host));
    wait(2s);
  }

  void boot(NodeId id) {
    simulator_.add(id, [this, id](Boot boot) {
      boot.in_service = in_service_;
      return make_node(site_, id, boot);
    });
  }
  // Edits every cluster file, and starts any controller that has never run.
  void keep_in_service(std::size_t controllers) {
    in_service_ = ReplicaSet::first(controllers);
    for (const NodeId id : replicas_) {
      if (Node* node = simulator_.node(id)) node->set_in_service(*in_service_);
    }
    while (replicas_.size() < controllers) boot(replicas_.emplace_back(node_of(ReplicaId(replicas_.size()))));
  }
  void wait(Duration span) { simulator_.run_until(simulator_.now() + span); }

  template <class Client>
  const Client& start(const Client& client) {
    const NodeId id{Role::kClient, ++clients_};
    simulator_.add(id, [client](const Boot&) { return std::make_unique<Client>(client); });
    return dynamic_cast<const Client&>(*simulator_.node(id));
  }
  const OperatorCall& begin(decltype(OperatorRequest::body) body) {
    return start(OperatorCall(replicas_, {RequestId(clients_ + 1), std::move(body)}, kPatience));
  }
  OperatorReply end(const OperatorCall& call) {
    while (!call.result()) wait(1ms);
    return call.result().value();
  }
  Outcome outcome_of(decltype(OperatorRequest::body) body) { return end(begin(std::move(body))).outcome; }

  template <class Answer>
  Answer ask(NodeId node, Message question) {
    Survey draft;
    draft.ask(node, std::move(question));
    const Survey& survey = start(draft);
    while (!survey.finished()) wait(1ms);
    const auto* answer = survey.answer<Answer>(node);
    if (answer == nullptr) throw std::runtime_error(node.name() + " did not answer");
    return *answer;
  }
  std::vector<Circuit> lit(int id) { return ask<OpticsView>(spine(id), ReadOptics{}).lit; }

  // Leaves replica 0 to resume alone, with a log that has 0->1 on spine 2 but lacks 4->5.
  void force_a_resume_that_loses_an_epoch() {
    ASSERT_EQ(outcome_of(connect(circuit(2, 0, 1))), Outcome::kDone);
    simulator_.kill(replica(0));
    ASSERT_EQ(outcome_of(connect(circuit(2, 4, 5))), Outcome::kDone);
    simulator_.kill(replica(1));
    simulator_.kill(replica(2));
    simulator_.restart(replica(0));
    ASSERT_EQ(outcome_of(connect(circuit(3, 2, 3))), Outcome::kRefused);
    const OperatorRequest force{.body = ForceResume{{ReplicaId(1), ReplicaId(2)}}};
    ASSERT_EQ(ask<OperatorReply>(replica(0), force).outcome, Outcome::kDone);
    wait(2s);
  }

  Site site_;
  std::optional<ReplicaSet> in_service_;
  Partition conditions_{site_.fabric.rehearsal};
  Simulator simulator_{conditions_, 1};
  std::vector<NodeId> replicas_;
  std::uint32_t clients_ = 0;
};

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

TEST_F(Operating, AHaltOutlivesARestartOfTheController) {
  ASSERT_NO_FATAL_FAILURE(force_a_resume_that_loses_an_epoch());
  keep_in_service(1);
  simulator_.restart(replica(0));
  wait(1s);
  EXPECT_EQ(outcome_of(connect(circuit(3, 2, 3))), Outcome::kRefused);
  EXPECT_EQ(outcome_of(ClearHalt{}), Outcome::kDone);
  wait(1s);
  EXPECT_THAT(lit(2), ElementsAre(circuit(2, 0, 1)));
}

TEST_F(Operating, LosingEveryDiskHaltsRatherThanClearsTheSwitches) {
  ASSERT_EQ(outcome_of(connect(circuit(2, 0, 1))), Outcome::kDone);
  for (const NodeId id : replicas_) simulator_.replace_disk(id, {});
  for (const NodeId id : replicas_) simulator_.restart(id);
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
  static Fabric slow_disks() {
    Fabric fabric = fabric_with(3);
    fabric.rehearsal.disk_sync = 8ms;
    return fabric;
  }
  OperatingOnSlowDisks() : Operating(slow_disks()) {}

  // ToR 0 needs a circuit to another ToR every two milliseconds.
  void start_restless_traffic() {
    std::vector<TraceRow> rows;
    rows.reserve(200);
    for (std::uint32_t row = 0; row < 200; ++row)
      rows.push_back({2ms * row, 2ms, gbps(900) * 2ms, row + 2, TorId(0), TorId(1 + (row % 7))});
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

TEST_F(OperatingOnSlowDisks, NoStageOfThePolicyCommitsOnceAPauseIsDone) {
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

TEST_F(OperatingOneReplica, ASpareIsNotAdded) {
  boot(replica(1));
  const OperatorReply refusal = end(begin(ChangeMembers{ReplicaId(1), true}));
  EXPECT_EQ(refusal.outcome, Outcome::kRefused);
  EXPECT_THAT(refusal.text, HasSubstr("Remove that `spare = true`"));
}

// The parameter says whether the replicas that go back are cut off from the switches too.
class GoingBack : public Operating, public testing::WithParamInterface<bool> {
 protected:
  explicit GoingBack(std::size_t replicas = 3) : Operating(fabric_with(replicas)) {}

  void grow_to(std::size_t voters) {
    const std::size_t before = replicas_.size();
    keep_in_service(voters);
    for (const ReplicaId id : id_range<ReplicaId>(before, voters))
      ASSERT_EQ(outcome_of(ChangeMembers{id, true}), Outcome::kDone);
  }

  void expect_a_schedule_to_outlast(const std::vector<DiskImage>& first_disks) {
    ASSERT_EQ(outcome_of(connect(circuit(2, 0, 1))), Outcome::kDone);
    conditions_.from_switches = GetParam();
    for (int id = 0; id < std::ssize(first_disks); ++id) {
      conditions_.side.insert(replica(id));
      simulator_.replace_disk(replica(id), first_disks[id]);
    }
    for (const NodeId id : conditions_.side) simulator_.restart(id);
    wait(2s);
    for (const NodeId id : conditions_.side)
      EXPECT_FALSE(ask<OperatorReply>(id, OperatorRequest{.body = ShowStatus{}}).leader) << id.name();

    conditions_.side.clear();
    wait(2s);
    EXPECT_EQ(outcome_of(connect(circuit(2, 2, 3))), Outcome::kDone);
    EXPECT_THAT(lit(2), ElementsAre(circuit(2, 0, 1), circuit(2, 2, 3)));
  }
};

class OneGoingBack : public GoingBack {
 protected:
  OneGoingBack() : GoingBack(1) {}
};

TEST_P(OneGoingBack, AScheduleOutlastsTheFirstOfThree) {
  const DiskImage old = simulator_.disk(replica(0));
  ASSERT_NO_FATAL_FAILURE(grow_to(3));
  expect_a_schedule_to_outlast({old});
}

TEST_P(GoingBack, AScheduleOutlastsTheFirstThreeOfSeven) {
  ASSERT_NO_FATAL_FAILURE(grow_to(7));
  expect_a_schedule_to_outlast({{}, {}, {}});
}

TEST_P(GoingBack, AScheduleOutlastsTwoOldDisksAndOneThatVersionOneRemoved) {
  const ReplicaSet first = ReplicaSet::first(3);
  const ReplicaSet voters = ReplicaSet::first(6) - ReplicaSet::of(ReplicaId(2));
  keep_in_service(6);
  for (const NodeId id : replicas_) simulator_.replace_disk(id, version_one_disk({first, voters}));
  for (const SpineId id : site_.fabric.spines()) simulator_.restart(node_of(id));
  for (const ReplicaId id : voters.ids()) simulator_.restart(node_of(id));
  wait(2s);
  expect_a_schedule_to_outlast(std::vector(3, version_one_disk({first})));
}

INSTANTIATE_TEST_SUITE_P(CutOffFromSwitches, OneGoingBack, testing::Bool());
INSTANTIATE_TEST_SUITE_P(CutOffFromSwitches, GoingBack, testing::Bool());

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
}  // namespace heliostat
