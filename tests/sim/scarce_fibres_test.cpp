// No request commits more circuits than a bundle has fibres, whether or not its steps pass by the planner.
#include "fabric/matching.h"
#include "sim/carrying.h"

namespace heliostat::operating {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::UnorderedElementsAre;

Fabric with_two_fibres_in_a_bundle() {
  Fabric fabric = two_of_each_kind();
  fabric.demand_aware.ports = 6;
  fabric.planner.policy = Policy::kNone;
  return fabric;
}

// The parameter is whether schedules are staged. The first two circuits are lit, and fill their bundle.
class ScarceFibres : public Carrying, public testing::WithParamInterface<bool> {
 protected:
  ScarceFibres() : Carrying(with_two_fibres_in_a_bundle()) {
    Matching used(16);
    for (int pair = 0; pair < 16 * 16; ++pair) {
      const Circuit each = circuit(4, pair / 16, pair % 16);
      if (each.src == each.dst || used.dst_of(each.src) != kNoTor || used.src_of(each.dst) != kNoTor ||
          site_.cabling.bundle(each) != site_.cabling.bundle(circuit(4, 0, 1)))
        continue;
      used.connect(each.src, each.dst);
      rivals_.push_back(each);
    }
    for (const int first : {0, 1}) EXPECT_EQ(outcome_of(connect(rivals_.at(first))), Outcome::kDone);
  }

  Outcome ask_for(const Circuit& wanted, bool force) {
    const OperatorRequest request{.id = RequestId(901), .body = connect(wanted, GetParam()), .force = force};
    return end(start(OperatorCall(replicas_, request, 2s))).outcome;
  }

  std::vector<Circuit> rivals_;  // All in one bundle, with no port in common.
};
INSTANTIATE_TEST_SUITE_P(StagedOrNot, ScarceFibres, testing::Bool());

TEST_P(ScarceFibres, WhilePlanningIsPausedAStepIsBlockedUntilItIsForced) {
  EXPECT_EQ(ask_for(rivals_.at(2), false), Outcome::kCommitted);
  EXPECT_THAT(leader().second.blocked,
              ElementsAre(testing::Field(&BlockedChange::why, HasSubstr("no fibre"))));
  EXPECT_THAT(end(begin(ShowWiring{})).wiring.value().committed, ElementsAre(rivals_[0], rivals_[1]));
  EXPECT_EQ(ask_for(rivals_[2], true), Outcome::kDone);
  EXPECT_THAT(end(begin(ShowWiring{})).wiring.value().committed, ElementsAre(testing::_, rivals_[2]));
}

TEST_P(ScarceFibres, ForceTakesNoFibreFromTheSchedulesOwnCircuits) {
  send({{rivals_[1].src.value, rivals_[1].dst.value, gbps(60)}});
  ApplySchedule apply = connect(rivals_[0], GetParam());
  apply.schedule.steps[0].stage.changes.push_back(connect(rivals_.at(2)).schedule.steps[0].stage.changes[0]);
  wait(200ms);
  EXPECT_EQ(
      end(start(OperatorCall(replicas_, {.id = RequestId(901), .body = apply, .force = true}, 3s))).outcome,
      Outcome::kDone);
  EXPECT_THAT(lit(4), UnorderedElementsAre(rivals_[0], rivals_[2]));
}

TEST_P(ScarceFibres, OtherwiseItTakesAFibreThatIsNotItsSchedulesUnderAnyLeader) {
  ASSERT_EQ(outcome_of(SetPaused{false}), Outcome::kDone);
  ApplySchedule apply = connect(rivals_[0], GetParam());
  apply.pause_planning = false;
  apply.schedule.steps.push_back({1s, connect(rivals_.at(2)).schedule.steps[0].stage});
  const OperatorCall& call = begin(apply);
  wait(300ms);
  simulator_.restart(leader().first);
  EXPECT_EQ(end(call).outcome, Outcome::kDone);
  EXPECT_THAT(lit(4), UnorderedElementsAre(rivals_[0], rivals_[2]));
  EXPECT_THAT(end(begin(ShowWiring{})).wiring.value().committed, ElementsAre(testing::_, rivals_[2]));
}

}  // namespace
}  // namespace heliostat::operating
