// A leader goes on with its other work while it counts the pairs that a drain would cut off.
#include "sim/operating.h"

namespace heliostat::operating {
namespace {

// Spines 0 to 3 are rotors, and none is static. The long counts are those for a growth.
class LongDrainChecks : public Operating {
 protected:
  static Fabric only_rotors(std::size_t tors) {
    Fabric fabric = fabric_with(3);
    fabric.tors = tors;
    fabric.statics.spines = 0;
    fabric.rotors.spines = 4;
    return fabric;
  }
  LongDrainChecks() : Operating(only_rotors(16)) {}

  static SetDrained drain(int id, bool drained = true) { return {{.spine = SpineId(id)}, drained}; }
  static ApplyFabric grow(std::size_t tors) { return {list_settings(only_rotors(tors))}; }

  std::pair<NodeId, ControllerStatus> leader() {
    for (const NodeId id : replicas_) {
      const ControllerStatus status =
          ask<OperatorReply>(id, OperatorRequest{.body = ShowStatus{}}).status.value();
      if (status.leading) return {id, status};
    }
    throw std::runtime_error("no replica leads");
  }
  void prepare() {
    ASSERT_EQ(outcome_of(grow(8192)), Outcome::kDone);
    ASSERT_EQ(outcome_of(drain(1)), Outcome::kDone);
  }
};

TEST_F(LongDrainChecks, TheLeaderAnswersMeanwhile) {
  prepare();
  const Token term = leader().second.term;
  const OperatorCall& call = begin(drain(3));
  wait(5ms);
  EXPECT_THAT(leader().second.drains, testing::SizeIs(1));
  EXPECT_EQ(end(call).outcome, Outcome::kDone);
  EXPECT_EQ(leader().second.term, term);
}

TEST_F(LongDrainChecks, TwoAtOnceAreCheckedAgainstEachOther) {
  prepare();
  const OperatorCall& first = begin(drain(3));
  wait(2ms);
  const OperatorCall& second = begin(drain(2));
  EXPECT_EQ(end(first).outcome, Outcome::kDone);
  EXPECT_THAT(end(second).text, testing::HasSubstr("would have no static or rotor path"));
}

TEST_F(LongDrainChecks, AnUndrainDoesNotOvertakeOne) {
  prepare();
  begin(drain(3));
  wait(2ms);
  EXPECT_EQ(outcome_of(drain(3, false)), Outcome::kDone);
  wait(1s);
  EXPECT_THAT(leader().second.drains, testing::SizeIs(1));
}

TEST_F(LongDrainChecks, OneWhoseClientHasLeftHoldsUpNoOther) {
  prepare();
  begin(drain(3));
  wait(3ms);
  simulator_.kill({Role::kClient, clients_});
  EXPECT_EQ(outcome_of(drain(1, false)), Outcome::kDone);
  EXPECT_EQ(outcome_of(drain(2)), Outcome::kDone);
}

TEST_F(LongDrainChecks, TheNextLeaderCountsAgain) {
  prepare();
  const NodeId first = leader().first;
  const OperatorCall& call = begin(drain(3));
  wait(5ms);
  simulator_.kill(first);
  EXPECT_EQ(end(call).outcome, Outcome::kDone);
}

TEST_F(LongDrainChecks, EachGrowthIsCounted) {
  prepare();
  ASSERT_EQ(outcome_of(drain(3)), Outcome::kDone);
  ASSERT_EQ(outcome_of(grow(4096)), Outcome::kDone);
  ASSERT_EQ(outcome_of(drain(3, false)), Outcome::kDone);
  EXPECT_EQ(outcome_of(drain(3)), Outcome::kDone);
}

}  // namespace
}  // namespace heliostat::operating
