// A drain that still has a circuit to move when a staged schedule with quick steps begins.
#include "fabric/demand_peaks.h"
#include "sim/carrying.h"

namespace heliostat::operating {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;

// ToR 0 sends more than the other spines carry, so its circuit on the drained spine 4 must stay.
class DrainBesideSteps : public Carrying, public testing::WithParamInterface<Duration> {
 protected:
  static constexpr Duration kLength = 3s + DemandPeaks::kSpan;

  void drain_under_load(const Drain& part, Duration load_lasts, Rate rate = gbps(480)) {
    ASSERT_EQ(outcome_of(connect(circuit(4, 0, 1))), Outcome::kDone);
    send({{0, 1, rate}}, load_lasts);
    wait(100ms);
    // Only a drain that waits for the traffic to end must also outwait its peak.
    const Duration patience = kPatience + (load_lasts < kLength ? DemandPeaks::kSpan : 0s);
    draining_ = &start(OperatorCall(replicas_, {RequestId(clients_ + 1), SetDrained{part, true}}, patience));
    wait(100ms);
    ASSERT_THAT(lit(4), ElementsAre(circuit(4, 0, 1)));
  }
  // Keeps moving a circuit that carries nothing. `more` joins the first step from `at` on.
  void begin_steps(Duration at = kLength, std::vector<Change> more = {}) {
    ApplySchedule apply{{.staged = true}};
    for (int step = 0; step * GetParam() < kLength; ++step) {
      ScheduleStep next{step * GetParam(), {{{SpineId(5), TorId(8), TorId(9 + step % 2)}}}};
      if (next.at >= at) std::ranges::move(std::exchange(more, {}), std::back_inserter(next.stage.changes));
      apply.schedule.steps.push_back(std::move(next));
    }
    begin(apply);
  }
  void expect_done_before_the_steps() {
    EXPECT_EQ(end(*draining_).outcome, Outcome::kDone);
    EXPECT_GT(leader().second.schedule_steps_left, 0);
  }

  const OperatorCall* draining_ = nullptr;
};
INSTANTIATE_TEST_SUITE_P(Gaps, DrainBesideSteps, testing::Values(500us, 30ms, 400ms));

TEST_P(DrainBesideSteps, ItWaitsForTheTrafficToEndAndNoLonger) {
  drain_under_load({.spine = SpineId(4)}, 1s);
  begin_steps();
  wait(600ms);
  EXPECT_THAT(lit(4), ElementsAre(circuit(4, 0, 1)));
  expect_done_before_the_steps();
  EXPECT_THAT(lit(4), IsEmpty());
}

TEST_P(DrainBesideSteps, ItEndsOnceAStepHasGivenTheTrafficAnotherCircuit) {
  drain_under_load({.spine = SpineId(4)}, 30s, gbps(290));
  begin_steps(400ms, {{SpineId(5), TorId(0), TorId(1)}});
  expect_done_before_the_steps();
  EXPECT_THAT(lit(5), Contains(circuit(5, 0, 1)));
  EXPECT_EQ(totals().dropped.value, 0);
}

TEST_P(DrainBesideSteps, ANewLeaderCarriesItOn) {
  drain_under_load({.spine = SpineId(4)}, 1s);
  begin_steps();
  wait(200ms);
  const NodeId old_leader = leader().first;
  simulator_.kill(old_leader);
  wait(200ms);
  simulator_.restart(old_leader);
  expect_done_before_the_steps();
}

}  // namespace
}  // namespace heliostat::operating
