// A job keeps its old circuit until the new one is lit. So it is listed on a part whose drain has committed,
// but never on one that is called safe.
#include "sim/reserving.h"

namespace heliostat::operating {
namespace {

Fabric with_links(bool duplex) {
  Fabric fabric = without_relays(3);
  fabric.demand_aware.duplex = duplex;
  return fabric;
}

// The parameters are whether links are duplex, and whether the drain is forced.
class JobOnDrainedPart : public Reserving, public testing::WithParamInterface<std::tuple<bool, bool>> {
 protected:
  JobOnDrainedPart() : Reserving(with_links(std::get<0>(GetParam()))) {}
};

INSTANTIATE_TEST_SUITE_P(Each, JobOnDrainedPart, testing::Combine(testing::Bool(), testing::Bool()));

TEST_P(JobOnDrainedPart, IsListedThereOnlyUntilItsNewCircuitIsLit) {
  send({{0, 1, gbps(90)}, {1, 0, gbps(90)}}, 10s);
  ASSERT_EQ(outcome_of(job("job", {{0, 1, 100}, {1, 0, 100}})), Outcome::kDone);
  const SpineId spine = view_of("job").placed.front().spine;
  const auto is_listed_there = [&] {
    return std::ranges::count(view_of("job").placed, spine, &Circuit::spine) > 0;
  };
  const OperatorRequest drain{
      .id = RequestId(900), .body = SetDrained{{.spine = spine}, true}, .force = std::get<1>(GetParam())};
  const OperatorCall& call = start(OperatorCall(replicas_, drain, kPatience));
  bool was_listed_while_draining = false;
  for (bool listed = true; listed;) {
    const ControllerStatus status =
        ask<OperatorReply>(replica(0), OperatorRequest{.body = ShowStatus{}}).status.value();
    ASSERT_TRUE(status.leading);
    const std::vector<DrainView>& drains = status.drains;
    listed = is_listed_there();
    if (!listed || drains.empty()) continue;
    was_listed_while_draining = true;
    ASSERT_NE(drains.front().waits, "");
  }
  EXPECT_TRUE(was_listed_while_draining);
  EXPECT_EQ(view_of("job").dark, 0);
  EXPECT_EQ(end(call).outcome, Outcome::kDone);
  EXPECT_FALSE(is_listed_there());
}

}  // namespace
}  // namespace heliostat::operating
