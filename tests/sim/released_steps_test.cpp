// A withheld step is let go while a step of the next schedule is on its way into the log.
#include "sim/carrying.h"

namespace heliostat::operating {
namespace {

Fabric with_slow_syncs() {
  Fabric fabric = two_of_each_kind();
  fabric.rehearsal.disk_sync = 20ms;
  return fabric;
}

// The parameter is how many ms after the replacement is lit the leader hears so.
class ReleasedStep : public Carrying, public testing::WithParamInterface<int> {
 protected:
  ReleasedStep() : Carrying(with_slow_syncs()) {}

  // The removal of 0->1 from spine 4 waits for traffic, and then for the dead switch of its replacement.
  void withhold_a_removal() {
    ASSERT_EQ(outcome_of(connect(circuit(4, 0, 1))), Outcome::kDone);
    ApplySchedule apply = connect(circuit(5, 0, 1));
    apply.schedule.steps.push_back({700ms, {{{SpineId(4), TorId(0), kNoTor}}}});
    begin(apply);
    wait(300ms);
    send({{0, 1, gbps(560)}}, 1500ms);
    wait(1s);
    simulator_.kill(spine(5));
    wait(2s);
    ASSERT_THAT(leader().second.schedule_waits, testing::HasSubstr("a step that has begun"));
  }
};
INSTANTIATE_TEST_SUITE_P(AroundTheCommit, ReleasedStep, testing::Range(10, 70, 10));

TEST_P(ReleasedStep, DoesNotUndoTheNextSchedule) {
  withhold_a_removal();
  conditions_.slow[{spine(5), leader().first}] = 1ms * GetParam();
  simulator_.restart(spine(5));
  while (lit(5).empty()) wait(1ms);
  EXPECT_EQ(outcome_of(connect(circuit(4, 0, 2))), Outcome::kDone);
  wait(1s);
  EXPECT_THAT(lit(4), testing::ElementsAre(circuit(4, 0, 2)));
}

}  // namespace
}  // namespace heliostat::operating
