// When a forced resume must count the switches, and which of them it may count.
#include <gmock/gmock.h>

#include "control/operator/forced_resume.h"
#include "protocol/generation.h"
#include "protocol/recent_ledger.h"
#include "support/driver.h"

namespace heliostat {
namespace {

// Replicas 0, 1 and 2 are the voters, and there are two demand-aware switches.
class ShuttingOut : public testing::Test {
 protected:
  // The replicas that are not in `gone` answer. The first switches answer with `switches`.
  Result<PlannedResume> plan(ReplicaSet gone, const std::vector<Record>& switches, bool destroyed = false) {
    const std::vector<NodeId> replicas = first_replicas(3);
    Survey survey = answered_by(switches);
    ControllerStatus status{.leading = leading_, .last_entry = {Token(1), 5}, .origin = origin_};
    for (const ReplicaId id : voters_.ids()) status.replicas.push_back({.id = id, .voter = true});
    GivenUp given_up{.destroyed = destroyed};
    for (const ReplicaId id : voters_.ids()) {
      status.replica = id;
      if (gone.has(id)) given_up.replicas.push_back(id);
      if (!gone.has(id)) survey.receive(Time(), node_of(id), OperatorReply{.status = status}, out_);
    }
    return plan_resume(site_, replicas, voters_, given_up, survey);
  }

  Survey answered_by(const std::vector<Record>& switches, std::size_t replicas = 3) {
    Survey survey;
    ask_before_resume(site_, first_replicas(replicas), survey);
    survey.tick(Time(), out_);
    for (std::size_t n = 0; n < switches.size(); ++n)
      survey.receive(Time(), node_of(SpineId(2 + n)), switches[n], out_);
    return survey;
  }

  static void expect_to_need_the_word(const Result<PlannedResume>& planned) {
    ASSERT_FALSE(planned);
    EXPECT_THAT(planned.error().message, testing::HasSubstr("add --destroyed"));
  }

  const Site site_{tiny_fabric(), kTinyLayout};
  const ReplicaSet voters_ = ReplicaSet::first(3);
  const ReplicaSet most_ = ReplicaSet::first(2);
  const Origin origin_{.log = LogId(7), .voters = voters_};
  const Record kept_{.origin = origin_};
  const Record moved_{.blank = true};
  const Token forced_ = start_generation(Token(1), ReplicaId(2), 0);
  bool leading_ = false;
  Outbox out_;
};

TEST_F(ShuttingOut, AMovedSwitchDoesNotSpeakForItsOldFolder) {
  expect_to_need_the_word(plan(most_, {moved_, moved_}));
  EXPECT_TRUE(plan(most_, {moved_, moved_}, true));
}

TEST_F(ShuttingOut, NorIsTheResumeDoneWhenOnlyThatOneHasStoredIt) {
  const PlannedResume planned = plan(most_, {moved_, kept_}).value();
  ASSERT_EQ(planned.switches_to_tell, 1);
  Record told{.remembers = true};
  told.term = forced_;
  EXPECT_EQ(switches_told(planned, answered_by({told, kept_})), 0);
  EXPECT_EQ(switches_told(planned, answered_by({moved_, told})), 1);
}

TEST_F(ShuttingOut, ASurvivorThatStillLeadsMayHaveSteppedDownWhenItIsAsked) {
  leading_ = true;
  expect_to_need_the_word(plan(most_, {}));
}

TEST_F(ShuttingOut, OneReplicaCanLeadIfItWasForcedOnAlone) {
  const ReplicaSet last = ReplicaSet::of(ReplicaId(2));
  EXPECT_EQ(plan(last, {kept_}).value().switches_to_tell, 0);
  Record obeyed{.origin = {.log = LogId(7), .voters = last}};
  obeyed.term = forced_;
  EXPECT_EQ(plan(last, {obeyed}).value().switches_to_tell, 1);
}

// Spare 3 was to replace 1, and only 0 and 3 have stored that. So 1 and 2 are most of the voters that they
// know.
TEST_F(ShuttingOut, TheFormerVotersCanLeadUntilTheChangeHasCommitted) {
  const std::vector<NodeId> replicas = first_replicas(4);
  const ReplicaSet later = ReplicaSet::first(4) - ReplicaSet::of(ReplicaId(1));
  const auto planned = [&](bool changing, const std::vector<Record>& switches) {
    Survey survey = answered_by(switches, replicas.size());
    ControllerStatus status{.last_entry = {Token(1), 5},
                            .origin = {.log = LogId(7), .voter_changes = 1, .voters = later},
                            .voters_changing = changing};
    for (const ReplicaId id : ReplicaSet::first(4).ids())
      status.replicas.push_back({.id = id, .voter = later.has(id)});
    for (const ReplicaId id : {ReplicaId(0), ReplicaId(3)}) {
      status.replica = id;
      survey.receive(Time(), node_of(id), OperatorReply{.status = status}, out_);
    }
    return plan_resume(site_, replicas, voters_, {.replicas = {ReplicaId(1), ReplicaId(2)}}, survey);
  };
  expect_to_need_the_word(planned(true, {}));
  expect_to_need_the_word(planned(true, {moved_, moved_}));
  EXPECT_EQ(planned(true, {kept_}).value().switches_to_tell, 1);
  EXPECT_EQ(planned(false, {}).value().switches_to_tell, 0);
}

}  // namespace
}  // namespace heliostat
