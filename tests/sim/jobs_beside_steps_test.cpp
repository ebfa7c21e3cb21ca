// A job that fails over may need a port that a schedule's step is about to have. Neither is lost.
#include "sim/reserving.h"

namespace heliostat::operating {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::Not;

class JobBesideSteps : public Reserving {
 protected:
  JobBesideSteps() : Reserving(without_relays()) {
    EXPECT_EQ(outcome_of(job("a", {{0, 1, 100}})), Outcome::kDone);
    EXPECT_THAT(lit(4), Contains(circuit(4, 0, 1)));
  }
};

TEST_F(JobBesideSteps, AWaitingRemovalOutlastsAJobThatTakesItsCircuit) {
  ASSERT_EQ(outcome_of(connect(circuit(5, 0, 1))), Outcome::kDone);
  send({{0, 1, gbps(560)}}, 2s);
  wait(300ms);
  begin(ApplySchedule{{.steps = {{.stage = {{{SpineId(5), TorId(0), kNoTor}}}}}}});
  wait(200ms);
  ASSERT_THAT(lit(5), Contains(circuit(5, 0, 1)));
  simulator_.kill(spine(4));
  wait(1s);
  simulator_.restart(leader().first);
  wait(10s);
  EXPECT_EQ(view_of("a").dark, 0);
  EXPECT_THAT(leader().second.schedule_waits, HasSubstr("job a"));
  simulator_.restart(spine(4));
  wait(4s);
  EXPECT_EQ(view_of("a").dark, 0);
  EXPECT_THAT(lit(5), Not(Contains(circuit(5, 0, 1))));
}

// The parameters are whether the step is staged, and how many ms after the fault it is due.
class StepRacingFailover : public JobBesideSteps,
                           public testing::WithParamInterface<std::tuple<bool, int>> {};
INSTANTIATE_TEST_SUITE_P(Each, StepRacingFailover,
                         testing::Combine(testing::Bool(), testing::Range(105, 195, 15)));

TEST_P(StepRacingFailover, BothGetTheirCircuitsOnceThereIsRoom) {
  const auto [staged, due_ms] = GetParam();
  for (const NodeId from : replicas_) {
    for (const NodeId to : replicas_) conditions_.slow[{from, to}] = 10ms;
  }
  begin(ApplySchedule{{staged, {{200ms + 1ms * due_ms, {{{SpineId(5), TorId(0), TorId(2)}}}}}}});
  wait(200ms);
  simulator_.kill(spine(4));
  wait(2s);
  simulator_.restart(spine(4));
  wait(4s);
  EXPECT_EQ(view_of("a").dark, 0);
  EXPECT_THAT(lit(5), Contains(circuit(5, 0, 2)));
}

}  // namespace
}  // namespace heliostat::operating
