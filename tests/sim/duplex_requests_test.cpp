// On a duplex fabric a request may name either direction of a link, and gets both.
#include "sim/operating.h"

namespace heliostat::operating {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

Fabric with_duplex_circuits() {
  Fabric fabric = fabric_with(3);
  fabric.demand_aware.duplex = true;
  return fabric;
}

// The parameter is whether schedules are staged.
class DuplexRequests : public Operating, public testing::WithParamInterface<bool> {
 protected:
  DuplexRequests() : Operating(with_duplex_circuits()) {}

  static ApplySchedule steps(const std::vector<std::pair<int, int>>& pairs) {
    ApplySchedule apply{{.staged = GetParam()}};
    for (const auto& [src, dst] : pairs)
      apply.schedule.steps.push_back({0s, {{{SpineId(2), TorId(src), dst < 0 ? kNoTor : TorId(dst)}}}});
    return apply;
  }
};
INSTANTIATE_TEST_SUITE_P(StagedOrNot, DuplexRequests, testing::Bool());

TEST_P(DuplexRequests, AScheduleMakesMovesAndRemovesWholeLinks) {
  ASSERT_EQ(outcome_of(steps({{0, 1}, {3, 2}, {4, 5}})), Outcome::kDone);
  ASSERT_EQ(outcome_of(steps({{6, 7}, {2, 1}, {5, -1}, {7, -1}})), Outcome::kDone);
  EXPECT_THAT(lit(2), ElementsAre(circuit(2, 1, 2), circuit(2, 2, 1)));
  ASSERT_EQ(outcome_of(RollBack{}), Outcome::kDone);
  EXPECT_EQ(lit(2).size(), 6);
}

TEST_P(DuplexRequests, APinHoldsBothDirectionsAndEitherUnpinsIt) {
  ASSERT_EQ(outcome_of(SetPins{.pin = {circuit(2, 4, 1)}}), Outcome::kDone);
  EXPECT_THAT(lit(2), ElementsAre(circuit(2, 1, 4), circuit(2, 4, 1)));
  for (const auto& step : {std::pair(1, 2), {2, 4}, {1, -1}})
    EXPECT_EQ(outcome_of(steps({step})), Outcome::kInvalid);
  ASSERT_EQ(outcome_of(SetPins{.unpin = {circuit(2, 1, 4)}}), Outcome::kDone);
  ASSERT_EQ(outcome_of(steps({{1, -1}})), Outcome::kDone);
  EXPECT_THAT(lit(2), IsEmpty());
}

}  // namespace
}  // namespace heliostat::operating
