// The voters of an earlier membership restart together, most from old disks, in a whole cluster in virtual
// time.
#include "sim/operating.h"

namespace heliostat::operating {
namespace {

using testing::ElementsAre;

// The parameter says whether the replicas that go back are cut off from the switches too.
class GoingBack : public Operating, public testing::WithParamInterface<bool> {
 protected:
  GoingBack() : Operating(fabric_with(3)) {}

  void grow_to(std::size_t voters) {
    const std::size_t before = replicas_.size();
    start_controllers(voters);
    for (const ReplicaId id : id_range<ReplicaId>(before, voters))
      ASSERT_EQ(outcome_of(ChangeMembers{id, true}), Outcome::kDone);
  }

  void expect_a_schedule_to_outlast(const std::vector<DiskImage>& first_disks) {
    ASSERT_EQ(outcome_of(connect(circuit(2, 0, 1))), Outcome::kDone);
    conditions_.from_switches = GetParam();
    for (int id = 0; id < std::ssize(first_disks); ++id) {
      conditions_.side.insert(replica(id));
      simulator_.replace_disk(replica(id), first_disks[id]);
    }
    conditions_.side.insert(replica(2));
    for (const NodeId id : conditions_.side) simulator_.restart(id);
    wait(2s);
    for (const NodeId id : conditions_.side)
      EXPECT_FALSE(ask<OperatorReply>(id, OperatorRequest{.body = ShowStatus{}}).leader) << id.name();

    conditions_.side.clear();
    wait(2s);
    EXPECT_EQ(outcome_of(connect(circuit(2, 2, 3))), Outcome::kDone);
    EXPECT_THAT(lit(2), ElementsAre(circuit(2, 0, 1), circuit(2, 2, 3)));
  }
};

TEST_P(GoingBack, AScheduleOutlastsTwoOfTheFirstThreeOfSix) {
  const DiskImage old = simulator_.disk(replica(0));
  ASSERT_NO_FATAL_FAILURE(grow_to(6));
  expect_a_schedule_to_outlast({old, {}});
}

INSTANTIATE_TEST_SUITE_P(CutOffFromSwitches, GoingBack, testing::Bool());

}  // namespace
}  // namespace heliostat::operating
