// Requests that meet each other, or a schedule's steps, on their way into the log.
#include "sim/operating.h"

namespace heliostat::operating {
namespace {

using testing::AnyOf;
using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// Three parts and a last piece. Only its first step connects 0->1 on spine 2.
ApplySchedule in_parts(int first_dst = 1) {
  ApplySchedule apply{{true, std::vector<ScheduleStep>(4000)}};
  apply.schedule.steps.front().stage.changes = {{SpineId(2), TorId(0), TorId(first_dst)}};
  return apply;
}

class RacingRequests : public Operating, public testing::WithParamInterface<int> {
 protected:
  static Fabric with_slow_syncs() {
    Fabric fabric = fabric_with(3);
    fabric.rehearsal.disk_sync = 2ms;
    return fabric;
  }
  RacingRequests() : Operating(with_slow_syncs()) {}

  void wait_for_the_moment() { wait(GetParam() * 500us); }
  WiringView wiring() { return end(begin(ShowWiring{})).wiring.value(); }
};

TEST_P(RacingRequests, APinElsewhereLeavesALargeScheduleWhole) {
  const OperatorCall& applying = begin(in_parts());
  wait_for_the_moment();
  EXPECT_THAT(outcome_of(SetPins{{circuit(3, 4, 5)}}), AnyOf(Outcome::kDone, Outcome::kInvalid));
  EXPECT_EQ(end(applying).outcome, Outcome::kDone);
  EXPECT_THAT(lit(2), ElementsAre(circuit(2, 0, 1)));
  EXPECT_EQ(outcome_of(SetPaused{false}), Outcome::kDone);
}

TEST_P(RacingRequests, OfAPinAndALargeScheduleForOnePortTheLaterYields) {
  const OperatorCall& applying = begin(in_parts());
  wait_for_the_moment();
  const Outcome pinned = outcome_of(SetPins{{circuit(2, 0, 7)}});
  const OperatorReply applied = end(applying);
  if (pinned == Outcome::kDone && applied.outcome != Outcome::kDone) {
    EXPECT_EQ(applied.outcome, Outcome::kInvalid);
    EXPECT_THAT(applied.text, HasSubstr("would displace the pinned circuit"));
  }
  EXPECT_THAT(lit(2), ElementsAre(circuit(2, 0, pinned == Outcome::kDone ? 7 : 1)));
  EXPECT_EQ(outcome_of(SetPaused{false}), Outcome::kDone);
}

TEST_P(RacingRequests, ADrainElsewhereLeavesALargeScheduleWhole) {
  const OperatorCall& applying = begin(in_parts());
  wait_for_the_moment();
  EXPECT_THAT(outcome_of(SetDrained{{.spine = SpineId(3)}, true}), AnyOf(Outcome::kDone, Outcome::kInvalid));
  EXPECT_EQ(end(applying).outcome, Outcome::kDone);
  EXPECT_THAT(lit(2), ElementsAre(circuit(2, 0, 1)));
}

TEST_P(RacingRequests, ASecondLargeScheduleAfterAnElectionTakesNoPartOfTheFirst) {
  const OperatorCall& first = begin(in_parts(1));
  wait_for_the_moment();
  simulator_.kill(replica(0));
  ApplySchedule other = in_parts();
  other.schedule.steps.front().stage.changes = {{SpineId(3), TorId(0), TorId(2)}};
  const OperatorCall& second = begin(other);
  const Outcome of_first = end(first).outcome;
  const Outcome of_second = end(second).outcome;
  EXPECT_THAT((std::array{of_first, of_second}), Contains(Outcome::kDone));
  if (of_first == Outcome::kDone) {
    EXPECT_THAT(lit(2), ElementsAre(circuit(2, 0, 1)));
  }
  if (of_second == Outcome::kDone) {
    EXPECT_THAT(lit(3), ElementsAre(circuit(3, 0, 2)));
  }
}

TEST_P(RacingRequests, ACancelLeavesNoStepBehind) {
  simulator_.kill(spine(2));
  wait(500ms);
  ApplySchedule apply;
  for (int step = 0; step < 200; ++step)
    apply.schedule.steps.push_back({step * 3ms, {{{SpineId(2), TorId(0), TorId(1 + step % 7)}}}});
  const OperatorCall& applying = begin(apply);
  wait(50ms);
  wait_for_the_moment();
  EXPECT_EQ(outcome_of(ApplySchedule{}), Outcome::kDone);
  EXPECT_EQ(end(applying).outcome, Outcome::kReplaced);
  EXPECT_THAT(wiring().target, IsEmpty());
  simulator_.restart(spine(2));
  wait(2s);
  EXPECT_THAT(lit(2), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(AtEachMoment, RacingRequests, testing::Range(0, 40));

TEST_F(Operating, ARequestThatNoReplicaCouldReadBackNeverReachesTheLog) {
  EXPECT_EQ(outcome_of(connect(circuit(2, 3, 3))), Outcome::kInvalid);
  EXPECT_EQ(outcome_of(connect(circuit(2, 3, 4))), Outcome::kDone);
}

TEST_F(Operating, ALargeScheduleGetsInWhilePinsComeAndGoElsewhere) {
  const OperatorCall& applying = begin(in_parts());
  for (bool pin = true; !applying.result(); pin = !pin) {
    const std::vector one{circuit(3, 4, 5)};
    begin(pin ? SetPins{.pin = one} : SetPins{.unpin = one});
    wait(2ms);
  }
  EXPECT_EQ(end(applying).outcome, Outcome::kDone);
}

}  // namespace
}  // namespace heliostat::operating
