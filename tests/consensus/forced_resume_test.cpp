// The replicas that a forced resume gave up come back.
#include "consensus/cluster_fixture.h"

namespace heliostat {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// Replicas 0 and 1 have resumed without the rest, whose machines stayed up, and have committed "kept".
class Forced : public ClusterOf<5> {
 protected:
  void SetUp() override {
    ClusterOf::SetUp();
    for (const int id : {2, 3, 4}) kill(id);
    run_for(200ms);
    ASSERT_EQ(force(0, {2, 3, 4}), "");
    ASSERT_TRUE(settle() && commit("kept") && settle());
  }

  std::string force(int id, const std::vector<int>& gone, Token above = {}) {
    return ask(id, [&](Raft& raft) { return raft.force_resume({gone.begin(), gone.end()}, above); });
  }
  void expect_survivors_to_carry_on() {
    ASSERT_TRUE(settle() && commit("more") && settle());
    for (const int id : {0, 1}) EXPECT_THAT(history(id).payloads, ElementsAre("kept", "more"));
    run_for(500ms);
    for (const int id : {2, 3, 4}) {
      EXPECT_FALSE(raft(id).leading());
      EXPECT_THAT(raft(id).why_unavailable(), HasSubstr("a resume was forced"));
    }
  }
};

TEST_F(Forced, TheyStopOnHearingOneSurvivorAndRememberThat) {
  kill(1);
  for (const int id : {2, 3, 4}) start(id);
  run_for(1s);
  isolate({2, 3, 4});
  for (const int id : {2, 3, 4}) kill(id);
  for (const int id : {2, 3, 4}) start(id);
  EXPECT_FALSE(run_until([&] { return leader() >= 0; }, 2s));
  heal();
  start(1);
  expect_survivors_to_carry_on();
}

TEST_F(Forced, NoNumberOfTheirElectionsOutranksTheSurvivors) {
  isolate({2, 3, 4});
  for (const int id : {2, 3, 4}) start(id);
  with(2, [](Raft& raft) { raft.observe_term(Token(1000)); });
  ASSERT_TRUE(run_until([&] { return raft(2).leading() || raft(3).leading() || raft(4).leading(); }));
  heal();
  expect_survivors_to_carry_on();
}

TEST_F(Forced, LaterElectionsAndRestartsStayInTheGeneration) {
  const Token first = raft(0).term();
  EXPECT_EQ(forced_resumes(first), 1);
  for (const int id : {0, 1}) kill(id);
  for (const int id : {0, 1}) start(id);
  ASSERT_TRUE(settle());
  EXPECT_GT(raft(0).term(), first);
  EXPECT_EQ(generation_of(raft(0).term()), generation_of(first));
}

TEST_F(Forced, OneOfThemCanBeAddedAgain) {
  for (const int id : {2, 3, 4}) start(id);
  run_for(500ms);
  EXPECT_EQ(ask(leader(), [](Raft& raft) { return raft.add_member(ReplicaId(3)); }), "");
  run_for(200ms);
  ASSERT_TRUE(settle());
  EXPECT_THAT(history(3).payloads, ElementsAre("kept"));
}

TEST_F(Forced, OneWhoseSnapshotIsPastTheirWholeLogSetsItAsideAndRejoins) {
  isolate({2, 3, 4});
  for (const int id : {2, 3, 4}) start(id);
  ASSERT_TRUE(run_until([&] { return raft(2).leading(); }));
  for (int i = 0; i < 100; ++i) propose(2, std::string(1024, 'x'));
  run_for(100ms);
  heal();
  EXPECT_EQ(ask(leader(), [](Raft& raft) { return raft.add_member(ReplicaId(3)); }), "");
  kill(3);
  start(3);
  run_for(200ms);
  ASSERT_TRUE(settle());
  EXPECT_THAT(history(3).payloads, ElementsAre("kept"));
  EXPECT_TRUE(machine(3).disk.contains(kGivenUpSnapshotFile));
}

TEST_F(Forced, TheOtherSideGetsAnotherGenerationIfItIsForcedToo) {
  isolate({2});
  start(2);
  run_for(200ms);
  EXPECT_EQ(force(2, {0, 1, 3, 4}), "");
  ASSERT_TRUE(run_until([&] { return raft(2).leading(); }));
  EXPECT_EQ(forced_resumes(raft(2).term()), 1);
  EXPECT_NE(generation_of(raft(2).term()), generation_of(raft(0).term()));
}

Ancestry forced_at(Duration date, Token term) {
  return {.last = {term, 1}, .log = LogId(1), .settled = true, .resumed_at = Time(date)};
}

Kinship kinship_between(const Ancestry& ours, const Ancestry& theirs) {
  const Membership members{.voters = ReplicaSet::first(1), .log = ours.log, .resumed_at = ours.resumed_at};
  return kinship(RaftLog(ours.last, members), ours.log, theirs);
}

TEST(TwoResumes, TheLaterPrevailsOverAHigherGenerationButOverwritesOnlyARival) {
  const Ancestry later = forced_at(20s, start_generation(Token(5), ReplicaId(0), 1));
  const Ancestry rival = forced_at(10s, start_generation(Token(5), ReplicaId(2), 9));
  const Ancestry twice = forced_at(10s, start_generation(rival.last.term, ReplicaId(2), 9));
  EXPECT_EQ(kinship_between(later, rival), Kinship::kPrevails);
  EXPECT_EQ(kinship_between(rival, later), Kinship::kGivesWay);
  EXPECT_EQ(kinship_between(later, twice), Kinship::kPrevails);
  EXPECT_EQ(kinship_between(twice, later), Kinship::kSame);
  EXPECT_EQ(kinship_between(later, forced_at(0s, Token(5))), Kinship::kSame);
}

TEST_F(Forced, ALeaderIsForcedOnlyPastALaterGeneration) {
  EXPECT_THAT(force(leader(), {}), HasSubstr("nothing needs forcing"));
  const Token later = start_generation(raft(0).term(), ReplicaId(4), 7);
  EXPECT_EQ(force(leader(), {}, later), "");
  ASSERT_TRUE(settle());
  EXPECT_EQ(forced_resumes(raft(0).term()), 3);
  EXPECT_THAT(history(0).payloads, ElementsAre("kept"));
}

}  // namespace
}  // namespace heliostat
