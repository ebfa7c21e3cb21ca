// What a schedule's steps do, and when, beside the planner and through stalls, outages and changes of the
// date.
#include "emulation/switch/optics.h"
#include "emulation/switch/switch_node.h"
#include "sim/operating.h"

namespace heliostat::operating {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

ScheduleStep connecting(Duration at, int spine, int src, int dst) {
  return {at, {{{SpineId(spine), TorId(src), TorId(dst)}}}};
}

class Steps : public Operating {
 protected:
  using Operating::Operating;

  NodeId leader() {
    for (;; wait(1ms)) {
      for (const NodeId id : replicas_) {
        if (ask<OperatorReply>(id, OperatorRequest{.body = ShowStatus{}}).status.value().leading) return id;
      }
    }
  }
  Time when_lit(const Circuit& awaited) {
    for (const Time give_up = simulator_.now() + 20s; simulator_.now() < give_up; wait(1ms)) {
      if (std::ranges::count(lit(awaited.spine.value), awaited) > 0) break;
    }
    return simulator_.now();
  }
  // From now on the replicas read a date that is `date_ahead_` of their clocks.
  void give_the_replicas_a_date() {
    for (const NodeId id : replicas_) {
      impostors_[id] = [=, this](Boot boot) {
        boot.date = [this] { return simulator_.now() + date_ahead_; };
        return make_node(site_, id, boot);
      };
      simulator_.restart(id);
    }
    wait(2s);
  }
  std::string explanation() { return end(begin(Explain{TorId(0), TorId(1)})).text; }

  Duration date_ahead_{};
};

class DateSet : public Steps, public testing::WithParamInterface<Duration> {};

TEST_P(DateSet, AScheduleBeginsByThePresentDateAndKeepsItsSpacingByTheClock) {
  give_the_replicas_a_date();
  const Time at = simulator_.now() + 5s;
  begin(ApplySchedule{{.steps = {connecting(0s, 2, 0, 1), connecting(1s, 3, 0, 1)}}, at});
  wait(1s);
  date_ahead_ = GetParam();
  const Time first = when_lit(circuit(2, 0, 1));
  EXPECT_GT(first + date_ahead_, at);
  EXPECT_LT(first + date_ahead_, at + 100ms);
  date_ahead_ = 1h;
  EXPECT_GT(when_lit(circuit(3, 0, 1)) - first, 990ms);
}
INSTANTIATE_TEST_SUITE_P(BackAndForward, DateSet, testing::Values(-3s, 2s));

TEST_F(Steps, AnOutageBeforeItsDateDoesNotDelayASchedule) {
  const Time at = simulator_.now() + 6s;
  begin(ApplySchedule{{.steps = {connecting(0s, 2, 0, 1)}}, at});
  wait(1s);
  for (const NodeId id : replicas_) simulator_.kill(id);
  wait(3s);
  for (const NodeId id : replicas_) simulator_.restart(id);
  const Time lit_at = when_lit(circuit(2, 0, 1));
  EXPECT_GT(lit_at, at);
  EXPECT_LT(lit_at, at + 100ms);
}

TEST_F(Steps, AStagedScheduleThatKeepsPlanningStopsItOnlyForItsSteps) {
  const Time at = simulator_.now() + 2s;
  begin(ApplySchedule{{true, {connecting(0s, 2, 4, 5), connecting(5s, 3, 4, 5)}}, at, false});
  wait(1s);
  EXPECT_THAT(explanation(), Not(HasSubstr("staged schedule")));
  EXPECT_LT(when_lit(circuit(2, 4, 5)), at + 100ms);
  wait(1s);
  EXPECT_THAT(explanation(), Not(HasSubstr("staged schedule")));
  EXPECT_LT(when_lit(circuit(3, 4, 5)), at + 5100ms);
}

TEST_F(Steps, AnEarlierPinIsLitWhileAStagedScheduleRuns) {
  simulator_.kill(spine(2));
  wait(500ms);
  const OperatorCall& pinning = begin(SetPins{{circuit(2, 0, 1)}});
  wait(100ms);
  ApplySchedule apply{{.staged = true}};
  for (int step = 0; step < 100; ++step)
    apply.schedule.steps.push_back(connecting(step * 100ms, 3, 0, 1 + step % 2));
  begin(apply);
  wait(100ms);
  simulator_.restart(spine(2));
  EXPECT_EQ(end(pinning).outcome, Outcome::kDone);
  EXPECT_THAT(lit(2), ElementsAre(circuit(2, 0, 1)));
}

TEST_F(Steps, ABlackoutOfASpineThatNoChangeNamesLeavesItsCircuits) {
  ASSERT_EQ(outcome_of(connect(circuit(2, 0, 7))), Outcome::kDone);
  const ScheduleStep blackout{50ms, {.blackout = true}, {SpineId(2), SpineId(3)}};
  const OperatorCall& applying = begin(ApplySchedule{{true, {connecting(50ms, 3, 0, 4), blackout}}});
  wait(58ms);
  EXPECT_THAT(lit(2), IsEmpty());
  EXPECT_EQ(end(applying).outcome, Outcome::kDone);
  EXPECT_THAT(lit(2), ElementsAre(circuit(2, 0, 7)));
  EXPECT_THAT(lit(3), ElementsAre(circuit(3, 0, 4)));
}

TEST_F(Steps, AStepWithMoreChangesThanAFileCouldHoldIsInvalid) {
  ApplySchedule apply = connect(circuit(2, 0, 1), true);
  std::vector<Change>& changes = apply.schedule.steps[0].stage.changes;
  changes.assign(1000, Change(changes[0]));
  EXPECT_EQ(outcome_of(apply), Outcome::kInvalid);
}

Fabric with_patient_replicas() {
  Fabric fabric = fabric_with(3);
  fabric.consensus.election_timeout = 1s;
  return fabric;
}

class StalledCommits : public Steps {
 protected:
  StalledCommits() : Steps(with_patient_replicas()) { wait(3s); }
};

TEST_F(StalledCommits, StepsKeepTheirSpacingFromWhenEachTookEffect) {
  const NodeId leading = leader();
  begin(ApplySchedule{
      {true, {connecting(100ms, 2, 0, 1), connecting(300ms, 2, 2, 3), connecting(500ms, 2, 4, 5)}}});
  wait(50ms);
  std::vector<NodeId> followers = replicas_;
  std::erase(followers, leading);
  for (const NodeId id : followers) simulator_.pause(id);
  wait(500ms);
  for (const NodeId id : followers) simulator_.resume(id);
  const Time first = when_lit(circuit(2, 0, 1));
  const Time second = when_lit(circuit(2, 2, 3));
  EXPECT_GT(second - first, 185ms);
  EXPECT_GT(when_lit(circuit(2, 4, 5)) - second, 185ms);
}

// An unstaged step takes two commits, and the fault may come before, between or after them.
class FaultAtAStep : public StalledCommits, public testing::WithParamInterface<Duration> {
 protected:
  void run_up_to_the_fault() {
    followers_ = replicas_;
    std::erase(followers_, leading_ = leader());
    const Time at = simulator_.now() + 100ms;
    begin(ApplySchedule{{.steps = {connecting(0s, 2, 0, 1), connecting(300ms, 2, 2, 3)}}, at});
    simulator_.run_until(at + GetParam());
  }
  void expect_spacing() {
    const bool first_was_on_time = !lit(2).empty();
    const Time first = when_lit(circuit(2, 0, 1));
    const Time second = when_lit(circuit(2, 2, 3));
    EXPECT_LT(second - first, 10s);
    EXPECT_GT(second - first, first_was_on_time ? Duration(-1ns) : 270ms);
  }

  NodeId leading_;
  std::vector<NodeId> followers_;
};
INSTANTIATE_TEST_SUITE_P(Microseconds, FaultAtAStep, testing::Values(0us, 500us, 1ms, 1500us, 2ms, 3ms, 4ms));

TEST_P(FaultAtAStep, AStallKeepsTheSpacing) {
  run_up_to_the_fault();
  for (const NodeId id : followers_) simulator_.pause(id);
  wait(500ms);
  for (const NodeId id : followers_) simulator_.resume(id);
  expect_spacing();
}

TEST_P(FaultAtAStep, TheLeadersDeathKeepsTheSpacing) {
  run_up_to_the_fault();
  simulator_.pause(leading_);
  wait(500ms);
  expect_spacing();
}

// The parameter is whether the schedule is staged.
class UnheardSteps : public Steps, public testing::WithParamInterface<bool> {
 protected:
  static constexpr int kSteps = 7;
  static constexpr Duration kGap = 300ms;

  // Returns once the first step is lit. The steps take turns on so many spines.
  void begin_steps(int spines, bool force = false) {
    ApplySchedule apply{{.staged = GetParam()}};
    for (int step = 0; step < kSteps; ++step)
      apply.schedule.steps.push_back(connecting(step * kGap, 2 + step % spines, step, step + 1));
    spines_ = spines;
    start(OperatorCall(replicas_, {.id = RequestId(clients_ + 1), .body = apply, .force = force}, kPatience));
    when_lit(circuit(2, 0, 1));
  }
  void cut(NodeId one, NodeId other) { conditions_.cut.insert({{one, other}, {other, one}}); }
  void expect_spacing_of_the_rest() {
    Time last = when_lit(circuit(2 + 1 % spines_, 1, 2));
    for (int step = 2; step < kSteps; ++step) {
      const Time next = when_lit(circuit(2 + step % spines_, step, step + 1));
      EXPECT_GT(next - last, kGap - 15ms) << step;
      EXPECT_LT(next - last, kGap + 100ms) << step;
      last = next;
    }
  }

  int spines_ = 1;
};
INSTANTIATE_TEST_SUITE_P(StagedOrNot, UnheardSteps, testing::Bool());

TEST_P(UnheardSteps, KeepTheirSpacingIfTheLeaderLosesEverySwitch) {
  begin_steps(2);
  const NodeId leading = leader();
  for (const int id : {2, 3}) cut(leading, spine(id));
  expect_spacing_of_the_rest();
}

TEST_P(UnheardSteps, KeepTheirSpacingIfTheLeaderLosesOneSwitch) {
  begin_steps(2);
  cut(leader(), spine(3));
  expect_spacing_of_the_rest();
}

TEST_P(UnheardSteps, KeepTheirSpacingIfTheLinkSoonMends) {
  begin_steps(1);
  cut(leader(), spine(2));
  wait(800ms);
  conditions_.cut.clear();
  expect_spacing_of_the_rest();
}

TEST_P(UnheardSteps, KeepTheirSpacingIfEveryReplicaLosesEverySwitch) {
  begin_steps(2);
  conditions_.side = {replicas_.begin(), replicas_.end()};
  conditions_.from_switches = true;
  wait(4s);
  conditions_.side = {};
  expect_spacing_of_the_rest();
}

TEST_P(UnheardSteps, KeepTheirSpacingIfEveryReplicaRestartsBeforeTheSwitchHearsOfOne) {
  begin_steps(1);
  for (const NodeId id : replicas_) cut(id, spine(2));
  wait(kGap);
  for (const NodeId id : replicas_) simulator_.kill(id);
  for (const NodeId id : replicas_) simulator_.restart(id);
  leader();
  wait(100ms);
  conditions_.cut.clear();
  expect_spacing_of_the_rest();
}

TEST_P(UnheardSteps, KeepTheirSpacingHoweverLongTheSwitchServesItsHostsUnheard) {
  begin_steps(2);
  for (const NodeId id : replicas_) cut(id, spine(3));
  wait(4s);
  conditions_.cut.clear();
  expect_spacing_of_the_rest();
}

TEST_P(UnheardSteps, GoOnWithoutSuchASwitchIfTheyAreForced) {
  begin_steps(2, true);
  for (const NodeId id : replicas_) cut(id, spine(3));
  wait(4s);
  EXPECT_THAT(lit(2), testing::Contains(circuit(2, 6, 7)));
}

TEST_P(UnheardSteps, GoOnWithoutASwitchThatNoReplicaReaches) {
  begin_steps(2);
  const Time began = simulator_.now();
  simulator_.kill(spine(3));
  EXPECT_LT(when_lit(circuit(2, 6, 7)) - began, 6 * kGap + 1s);
}

TEST_P(UnheardSteps, GoOnWithoutADeadSwitchThoughAReplicaThatCannotLeadReachesMore) {
  begin_steps(2);
  const NodeId leading = leader();
  const NodeId hung = replica(leading == replica(0) ? 1 : 0);
  conditions_.hung_disks = {hung};
  for (const NodeId id : replicas_) {
    if (id != hung) cut(id, {Role::kCollector, 0});
  }
  simulator_.kill(spine(3));
  wait(8s);
  ASSERT_EQ(leader(), leading);
  EXPECT_THAT(lit(2), testing::Contains(circuit(2, 6, 7)));
}

TEST_P(UnheardSteps, KeepTheirSpacingIfTheSwitchRestarts) {
  begin_steps(1);
  simulator_.restart(spine(2));
  expect_spacing_of_the_rest();
}

TEST_P(UnheardSteps, KeepTheirSpacingIfTheSwitchIsBackJustInTime) {
  begin_steps(2);
  simulator_.kill(spine(3));
  wait(1100ms);
  simulator_.restart(spine(3));
  expect_spacing_of_the_rest();
}

TEST_P(UnheardSteps, KeepTheirSpacingIfTheLeaderDiesWhileTheSwitchStarts) {
  begin_steps(2);
  simulator_.restart(spine(3));
  wait(kGap + 100ms);
  simulator_.kill(leader());
  expect_spacing_of_the_rest();
}

TEST_P(UnheardSteps, GoOnWithoutASwitchThatKeepsRestarting) {
  begin_steps(2);
  for (int restarts = 0; restarts < 9; ++restarts, wait(500ms)) simulator_.restart(spine(3));
  EXPECT_THAT(lit(2), testing::Contains(circuit(2, 6, 7)));
}

// While it is frozen it does nothing, which its driver notices soon after a setting.
class FreezingDevice final : public SwitchDriver {
 public:
  FreezingDevice(Optics& optics, const bool& frozen) : optics_(optics), frozen_(frozen) {}

  void apply(Time now, Authority authority, std::span<const PortSetting> batch) override {
    if (!frozen_) return optics_.apply(now, authority, batch);
    owed_since_ = std::min(owed_since_, now);
    authority_ = authority;
    owed_.insert(owed_.end(), batch.begin(), batch.end());
  }
  Time poll(Time now, DeviceNews& news) override {
    if (!frozen_ && std::exchange(owed_since_, kNever) != kNever)
      optics_.apply(now, authority_, std::exchange(owed_, {}));
    news.silent_since = owed_since_ < now - 70ms ? owed_since_ : kNever;
    return frozen_ ? now + 1ms : optics_.poll(now, news);
  }

 private:
  Optics& optics_;
  const bool& frozen_;
  Time owed_since_ = kNever;
  Authority authority_;
  std::vector<PortSetting> owed_;
};

class StepsOnADevice : public UnheardSteps {
 protected:
  StepsOnADevice() {
    impostors_[spine(3)] = [this](const Boot& boot) {
      std::vector<std::unique_ptr<SwitchDriver>> drivers;
      drivers.push_back(std::make_unique<FreezingDevice>(optics_, frozen_));
      return make_driven_switch(site_, SpineId(3), boot, std::move(drivers));
    };
    simulator_.restart(spine(3));
    wait(2s);
    begin_steps(2);
  }

  Optics optics_{site_.fabric};
  bool frozen_ = false;
};
INSTANTIATE_TEST_SUITE_P(StagedOrNot, StepsOnADevice, testing::Bool());

TEST_P(StepsOnADevice, KeepTheirSpacingIfItIsLostForAWhile) {
  optics_.set_reachable(false);
  wait(1s);
  optics_.set_reachable(true);
  expect_spacing_of_the_rest();
}

TEST_P(StepsOnADevice, KeepTheirSpacingIfItFreezesForAWhile) {
  frozen_ = true;
  wait(1s);
  frozen_ = false;
  expect_spacing_of_the_rest();
}

TEST_P(StepsOnADevice, GoOnWithoutOneThatStaysLost) {
  const Time began = simulator_.now();
  optics_.set_reachable(false);
  EXPECT_LT(when_lit(circuit(2, 6, 7)) - began, 6 * kGap + 1100ms);
}

Fabric with_waiting_stages() {
  Fabric fabric = fabric_with(3);
  fabric.planner.rollout = RolloutMode::kAllAtOnce;
  fabric.planner.blackout_period = 1s;
  return fabric;
}

class WaitingStages : public Steps {
 protected:
  WaitingStages() : Steps(with_waiting_stages()) {}
};

TEST_F(WaitingStages, ADisplacedCircuitGoesThoughTheLeaderChangesFirst) {
  ASSERT_EQ(outcome_of(connect(circuit(2, 1, 2))), Outcome::kDone);
  const OperatorCall& applying =
      begin(ApplySchedule{{.steps = {connecting(0s, 2, 3, 2), connecting(1ms, 2, 3, 4)}}});
  wait(200ms);
  simulator_.kill(leader());
  EXPECT_EQ(end(applying).outcome, Outcome::kDone);
  EXPECT_THAT(lit(2), ElementsAre(circuit(2, 3, 4)));
}

class RepeatWithoutMajority : public Steps {
 protected:
  OperatorReply pin(int id) {
    const Time began = simulator_.now();
    OperatorReply reply =
        end(start(OperatorCall(replicas_, {RequestId(id), SetPins{{circuit(2, id, 7)}}}, 900ms, true)));
    EXPECT_LT(simulator_.now() - began, 1s);
    return reply;
  }
};

TEST_F(RepeatWithoutMajority, IsCommittedIfSomeReplicaKnowsThatAndOtherwiseUnknown) {
  simulator_.kill(spine(2));
  simulator_.kill(replica(2));
  wait(500ms);
  ASSERT_EQ(pin(1).outcome, Outcome::kCommitted);
  simulator_.kill(replica(1));
  wait(500ms);
  EXPECT_EQ(pin(1).outcome, Outcome::kCommitted);
  simulator_.kill(replica(0));
  simulator_.restart(replica(2));
  EXPECT_EQ(pin(1).outcome, Outcome::kUnknown);
  EXPECT_THAT(pin(2).text, HasSubstr("this attempt had no effect"));
  EXPECT_EQ(outcome_of(SetPaused{true}), Outcome::kRefused);
}

}  // namespace
}  // namespace heliostat::operating
