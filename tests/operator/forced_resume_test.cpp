#include "control/operator/forced_resume.h"

#include <gmock/gmock.h>

#include "protocol/recent_ledger.h"
#include "support/driver.h"

namespace heliostat {
namespace {

// Replicas 0, 1 and 2 answer, and spares 3 and 4 do not. The switches have obeyed a log that was upgraded,
// and so counts no change of voters.
class ResumeAfterUpgrade : public testing::TestWithParam<LogPosition> {
 protected:
  Result<PlannedResume> plan(ReplicaSet remembered, const std::vector<ReplicaId>& gone = {}) {
    const ReplicaSet first = ReplicaSet::first(3);
    const std::vector<NodeId> replicas = first_replicas(5);
    Survey survey;
    Outbox out;
    ask_before_resume(site_, replicas, survey);
    survey.tick(Time(), out);
    for (const ReplicaId id : first.ids()) {
      const ControllerStatus status{.replica = id,
                                    .last_entry = GetParam(),
                                    .origin = {.voters = first},
                                    .member_changes = shares_,
                                    .on_its_machine = in_sight_};
      survey.receive(Time(), node_of(id), OperatorReply{.status = status}, out);
    }
    for (const SpineId spine : site_.fabric.spines(SpineKind::kDemandAware))
      survey.receive(Time(), node_of(spine), Record{.origin = {.log = LogId(7), .voters = remembered}}, out);
    return plan_resume(site_, replicas, first, {gone}, survey);
  }

  MemberChanges shares_ = MemberChanges::kUnknown;
  ReplicaSet in_sight_ = ReplicaSet::first(5);

 private:
  Site site_{tiny_fabric(), kTinyLayout};
};

TEST_P(ResumeAfterUpgrade, AVoterThatWasAddedBeforeItMustBeNamed) {
  const Result<PlannedResume> bare = plan(ReplicaSet::first(4));
  ASSERT_FALSE(bare);
  EXPECT_THAT(bare.error().message, testing::HasSubstr("add 3 to the command"));
  EXPECT_TRUE(plan(ReplicaSet::first(4), {ReplicaId(3)}));
}

TEST_P(ResumeAfterUpgrade, ASpareNeedNot) { EXPECT_TRUE(plan(ReplicaSet::first(3))); }

TEST_P(ResumeAfterUpgrade, UnlessAShareKnowsOfAChangeThatTheSwitchesLack) {
  shares_ = MemberChanges::kSome;
  EXPECT_FALSE(plan(ReplicaSet::first(3)));
  EXPECT_TRUE(plan(ReplicaSet::first(3), {ReplicaId(3), ReplicaId(4)}));
}

TEST_P(ResumeAfterUpgrade, OrItsMachineIsSilent) {
  shares_ = MemberChanges::kNone;
  in_sight_ = ReplicaSet::first(4);
  EXPECT_FALSE(plan(ReplicaSet::first(3)));
  EXPECT_TRUE(plan(ReplicaSet::first(3), {ReplicaId(4)}));
}

INSTANTIATE_TEST_SUITE_P(EmptyOrOldLogs, ResumeAfterUpgrade,
                         testing::Values(LogPosition(), LogPosition{Token(1), 5}));

}  // namespace
}  // namespace heliostat
