// All the voters of an earlier membership go back to it, in a whole cluster in virtual time.
#include "consensus/version_one.h"
#include "sim/operating.h"

namespace heliostat::operating {
namespace {

using testing::ElementsAre;

// The parameter says whether the replicas that go back are cut off from the switches too.
class GoingBack : public Operating, public testing::WithParamInterface<bool> {
 protected:
  explicit GoingBack(std::size_t replicas = 3) : Operating(fabric_with(replicas)) {}

  void grow_to(std::size_t voters) {
    const std::size_t before = replicas_.size();
    keep_in_service(voters);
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

class OneGoingBack : public GoingBack {
 protected:
  OneGoingBack() : GoingBack(1) {}
};

TEST_P(OneGoingBack, AScheduleOutlastsTheFirstOfThree) {
  const DiskImage old = simulator_.disk(replica(0));
  ASSERT_NO_FATAL_FAILURE(grow_to(3));
  expect_a_schedule_to_outlast({old});
}

TEST_P(GoingBack, AScheduleOutlastsTheFirstThreeOfSeven) {
  ASSERT_NO_FATAL_FAILURE(grow_to(7));
  expect_a_schedule_to_outlast({{}, {}, {}});
}

TEST_P(GoingBack, AScheduleOutlastsTwoOldDisksAndOneThatVersionOneRemoved) {
  const ReplicaSet first = ReplicaSet::first(3);
  const ReplicaSet voters = ReplicaSet::first(6) - ReplicaSet::of(ReplicaId(2));
  keep_in_service(6);
  for (const NodeId id : replicas_) simulator_.replace_disk(id, version_one_disk({first, voters}));
  for (const SpineId id : site_.fabric.spines()) simulator_.restart(node_of(id));
  for (const ReplicaId id : voters.ids()) simulator_.restart(node_of(id));
  wait(2s);
  expect_a_schedule_to_outlast(std::vector(3, version_one_disk({first})));
}

INSTANTIATE_TEST_SUITE_P(CutOffFromSwitches, OneGoingBack, testing::Bool());
INSTANTIATE_TEST_SUITE_P(CutOffFromSwitches, GoingBack, testing::Bool());

}  // namespace
}  // namespace heliostat::operating
