// When a schedule's steps start, and when a request is done, through faults and repeats.
#include "sim/operating.h"

namespace heliostat::operating {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

ScheduleStep step(Duration at, int spine, int src, int dst) {
  return {at, {{{SpineId(spine), TorId(src), dst < 0 ? kNoTor : TorId(dst)}}}};
}

class ShiftedClock final : public Node {
 public:
  ShiftedClock(std::unique_ptr<Node> node, Duration ahead) : node_(std::move(node)), ahead_(ahead) {}

  void receive(Time now, NodeId from, Message message, Outbox& out) override {
    node_->receive(now + ahead_, from, std::move(message), out);
  }
  void disk_done(Time now, const DiskDone& done) override { node_->disk_done(now + ahead_, done); }
  Time tick(Time now, Outbox& out) override {
    const Time next = node_->tick(now + ahead_, out);
    return next == kNever ? kNever : std::max(next, now + ahead_) - ahead_;
  }

 private:
  std::unique_ptr<Node> node_;
  Duration ahead_;
};

class ScheduleTiming : public Operating {
 protected:
  ControllerStatus status_of(NodeId id) {
    return ask<OperatorReply>(id, OperatorRequest{.body = ShowStatus{}}).status.value();
  }
  NodeId leader() {
    for (;; wait(1ms)) {
      for (const NodeId id : replicas_) {
        if (id != stopped_ && status_of(id).leading) return id;
      }
    }
  }
  void stop_leader() { simulator_.pause(*(stopped_ = leader())); }
  Time await_lit(int spine) {
    for (const Time give_up = simulator_.now() + 20s; lit(spine).empty() && simulator_.now() < give_up;)
      wait(1ms);
    return simulator_.now();
  }
  // Restarts the replica with its clock so far ahead.
  void set_clock(NodeId id, Duration ahead) {
    impostors_[id] = [=, this](Boot boot) -> Result<std::unique_ptr<Node>> {
      boot.now += ahead;
      return std::make_unique<ShiftedClock>(HELIO_TRY(make_node(site_, id, boot)), ahead);
    };
    simulator_.restart(id);
    wait(500ms);
  }
  OperatorReply call(int id, decltype(OperatorRequest::body) body) {
    return end(start(OperatorCall(replicas_, {RequestId(id), std::move(body)}, kPatience)));
  }

  std::optional<NodeId> stopped_;
};

class ScheduleClocks : public ScheduleTiming, public testing::WithParamInterface<Duration> {};

TEST_P(ScheduleClocks, AStepKeepsItsTimeWhenRestartedReplicasWithAnotherDateTakeOver) {
  const Time start = simulator_.now();
  begin(ApplySchedule{{.steps = {step(0s, 2, 0, 1), step(8s, 3, 0, 1)}}});
  wait(3s);
  const NodeId first = leader();
  for (const NodeId id : replicas_) {
    if (id != first) set_clock(id, GetParam());
  }
  stop_leader();
  const Duration took = await_lit(3) - start;
  EXPECT_GT(took, 8s);
  EXPECT_LT(took, 9s);
}
INSTANTIATE_TEST_SUITE_P(AheadAndBehind, ScheduleClocks, testing::Values(1h, -1s));

TEST_F(ScheduleTiming, StepsKeepTheirSpacingThroughAChangeOfLeader) {
  begin(ApplySchedule{{.steps = {step(100ms, 2, 0, 1), step(140ms, 3, 0, 1)}}});
  wait(95ms);
  stop_leader();
  const Time first = await_lit(2);
  EXPECT_GE(await_lit(3) - first, 37ms);
}

TEST_F(ScheduleTiming, CircuitsStayUntilThoseOfTheStepBeforeAreLitWhoeverLeads) {
  simulator_.kill(spine(3));
  begin(ApplySchedule{{.steps = {step(0s, 2, 0, 1), step(100ms, 3, 0, 1), step(130ms, 2, 0, -1)}}});
  wait(500ms);
  EXPECT_THAT(status_of(leader()).schedule_waits, HasSubstr("until spine 3 has lit"));
  stop_leader();
  wait(500ms);
  simulator_.restart(spine(3));
  for (const Time give_up = simulator_.now() + 5s; !lit(2).empty();) ASSERT_LT(simulator_.now(), give_up);
  EXPECT_THAT(lit(3), ElementsAre(circuit(3, 0, 1)));
}

class EmptiedSpine : public ScheduleTiming, public testing::WithParamInterface<Duration> {};

TEST_P(EmptiedSpine, AScheduleIsDoneWithoutASwitchThatItNoLongerNeeds) {
  const OperatorCall& applying = begin(ApplySchedule{
      {.steps = {step(0s, 2, 0, 1), step(50ms, 3, 0, 1), step(400ms, 2, 0, -1), step(600ms, 3, 4, 5)}}});
  wait(GetParam());
  simulator_.kill(spine(2));
  const OperatorReply reply = end(applying);
  EXPECT_EQ(reply.outcome, Outcome::kDone);
  EXPECT_THAT(reply.text, HasSubstr("when they return: 2"));
  simulator_.restart(spine(2));
  wait(2s);
  EXPECT_THAT(lit(2), IsEmpty());
}
INSTANTIATE_TEST_SUITE_P(BeforeAndAfterItsDisconnect, EmptiedSpine, testing::Values(200ms, 500ms));

TEST_F(ScheduleTiming, ALateRepeatOfAChangeOfMembersUndoesNothing) {
  start_controllers(4);
  const ChangeMembers add{ReplicaId(3), true};
  const ChangeMembers remove{ReplicaId(3), false};
  ASSERT_EQ(call(1001, add).outcome, Outcome::kDone);
  ASSERT_EQ(call(1002, remove).outcome, Outcome::kDone);
  const OperatorReply repeat = call(1001, add);
  EXPECT_EQ(repeat.outcome, Outcome::kDone);
  EXPECT_THAT(repeat.text, HasSubstr("has undone it"));
  EXPECT_THAT(status_of(leader()).replicas, testing::SizeIs(3));

  ASSERT_EQ(call(1003, add).outcome, Outcome::kDone);
  stop_leader();
  EXPECT_EQ(call(1002, remove).outcome, Outcome::kDone);
  EXPECT_THAT(status_of(leader()).replicas, testing::SizeIs(4));
}

TEST_F(ScheduleTiming, AddingAReplicaThatIsOffSaysWhatItWaitsFor) {
  start_controllers(4);
  simulator_.kill(replica(3));
  const OperatorReply reply = end(begin(ChangeMembers{ReplicaId(3), true}));
  EXPECT_EQ(reply.outcome, Outcome::kCommitted);
  EXPECT_THAT(reply.text, HasSubstr("replica 3 does not answer"));
}

// The parameter is by how many minutes one replica's date is wrong.
class OneWrongDate : public Operating, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(EitherWay, OneWrongDate, testing::Values(10, -10));

TEST_P(OneWrongDate, AScheduleStartsByTheOthersDatesWhenThatReplicaLeads) {
  const auto date = [this] { return simulator_.now() + 1h; };
  const auto leads = [&](NodeId id) {
    return ask<OperatorReply>(id, OperatorRequest{.body = ShowStatus{}}).status.value().leading;
  };
  for (const NodeId id : replicas_) {
    impostors_[id] = [=, this](Boot boot) {
      boot.date = [=] { return date() + (id == replica(0) ? GetParam() * 1min : 0min); };
      return make_node(site_, id, boot);
    };
    simulator_.restart(id);
    wait(500ms);
  }
  ApplySchedule apply = connect(circuit(2, 0, 1));
  const Time due = simulator_.now() + 10s;
  apply.start = date() + 10s;
  begin(apply);
  wait(100ms);
  for (int turn = 0; turn < 16 && !leads(replica(0)); ++turn) {
    simulator_.restart(replica(1 + turn % 2));
    wait(500ms);
  }
  ASSERT_TRUE(leads(replica(0)));
  simulator_.run_until(due - 10ms);
  EXPECT_TRUE(lit(2).empty());
  wait(200ms);
  EXPECT_EQ(lit(2), std::vector{circuit(2, 0, 1)});
}

}  // namespace
}  // namespace heliostat::operating
