// A request waits for its own changes, and not for all the others that its switch has in hand.
#include "sim/operating.h"

namespace heliostat::operating {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// A move takes longer than a client waits. Spine 2 has the circuit from ToR 0 to ToR 1.
class BusySwitch : public Operating {
 protected:
  static Fabric with_slow_moves() {
    Fabric fabric = fabric_with(3);
    fabric.demand_aware.reconfiguration = 2 * kPatience;
    fabric.data_plane.relay_over_circuits = false;  // Or such slow ports would all be lit.
    return fabric;
  }
  BusySwitch() : Operating(with_slow_moves()) {
    EXPECT_EQ(apply_as(1001, 1), Outcome::kCommitted);
    wait(2 * kPatience);
    EXPECT_THAT(lit(2), ElementsAre(circuit(2, 0, 1)));
  }

  const OperatorCall& begin_as(int id, int dst) {
    ApplySchedule apply = connect(circuit(2, 0, dst), true);
    apply.pause_planning = false;
    return start(OperatorCall(replicas_, {RequestId(id), apply}, kPatience));
  }
  Outcome apply_as(int id, int dst) { return end(begin_as(id, dst)).outcome; }
  void move_another_port() {
    begin(SetPins{.pin = {circuit(2, 4, 5)}});
    wait(100ms);
  }
};

TEST_F(BusySwitch, TheRepeatOfAScheduleThatWasHeldIsDone) {
  move_another_port();
  EXPECT_EQ(apply_as(1001, 1), Outcome::kDone);
}

TEST_F(BusySwitch, ThatRepeatNeedsNoWordFromTheSwitch) {
  simulator_.kill(spine(2));
  wait(1s);
  EXPECT_EQ(apply_as(1001, 1), Outcome::kDone);
}

TEST_F(BusySwitch, ADisconnectIsDoneOnceItsOwnCircuitHasGone) {
  move_another_port();
  simulator_.pause(node_of(HostId(0)));
  const OperatorCall& call = begin_as(1002, kNoTor.value);
  wait(100ms);
  EXPECT_FALSE(call.result());
  simulator_.resume(node_of(HostId(0)));
  EXPECT_EQ(end(call).outcome, Outcome::kDone);
  EXPECT_THAT(lit(2), IsEmpty());
}

// A drain first gives the policy the time of one move to replace the circuit, and looks again after half of
// one.
TEST_F(BusySwitch, ADrainIsDoneOnceItsOwnCircuitHasGone) {
  const SetDrained drain{{.spine = SpineId(2), .tor = TorId(1)}, true};
  begin(drain);
  wait(3 * kPatience - 1s);
  move_another_port();
  EXPECT_EQ(outcome_of(drain), Outcome::kDone);
  EXPECT_THAT(lit(2), IsEmpty());
}

TEST_F(BusySwitch, ACancelThatKeepsPlanningIsDone) {
  move_another_port();
  EXPECT_EQ(outcome_of(ApplySchedule{.pause_planning = false}), Outcome::kDone);
}

TEST_F(BusySwitch, APauseStillWaitsForEveryMove) {
  move_another_port();
  EXPECT_EQ(outcome_of(SetPaused{true}), Outcome::kCommitted);
}

}  // namespace
}  // namespace heliostat::operating
