// Who leads, and how soon. All times are virtual.
#include "consensus/cluster_fixture.h"

namespace heliostat {
namespace {

using testing::HasSubstr;

TEST_F(Five, BootsFromEmptyDisksInOneElection) { EXPECT_EQ(raft(0).term(), Token(1)); }

TEST_F(Five, ElectsAtOnceWhenTheLeadersProcessDies) {
  kill(0);
  EXPECT_LT(time_until_successor(), 3ms);
}

TEST_F(Five, ElectsAtOnceThoughTheOthersLearnOfTheDeathAMomentLater) {
  crash(0);
  for (const int id : {1, 2, 3, 4}) {
    with(id, [&](Raft& raft) { raft.peer_disconnected(now(), ReplicaId(0)); });
    run_for(200us);
  }
  EXPECT_LT(time_until_successor(), 2ms);
}

TEST_F(Five, ElectsAtOnceEvenIfTheDeadLeadersLastMessagesFollowTheHint) {
  hop = 150us;
  propose(0, "a");
  hop = 100us;
  kill(0);
  EXPECT_LT(time_until_successor(), 10ms);
}

TEST_F(Five, ElectsAfterOneTimeoutWhenTheLeaderGoesSilent) {
  isolate({0});
  EXPECT_LT(time_until_successor(), 33ms);
  EXPECT_EQ(raft(leader()).term(), Token(2));
}

// The log keeps growing, so somebody is waiting for the leader.
class Busy : public Five {
 protected:
  void work_for(Duration span) {
    for (const Time end = now() + span; now() < end; run_for(2ms)) {
      if (leader() >= 0) propose(leader(), "a");
    }
  }
  void stall_leader(Duration span) {
    work_for(400ms);
    pause(leader(), span);
    run_for(span + 50ms);
  }
};

TEST_F(Busy, ElectsSoonerIfTheLeaderHasBeenPunctual) {
  work_for(400ms);
  isolate({0});
  EXPECT_LT(time_until_successor(), 14ms);
}

TEST_F(Busy, AStallDuringTheBootDoesNotSlowAnElection) {
  pause(0, 20ms);
  run_for(30ms);
  work_for(400ms);
  isolate({0});
  EXPECT_LT(time_until_successor(), 14ms);
}

TEST_F(Busy, AsksAgainSoonIfTheVotersAreALittleMorePatient) {
  work_for(400ms);
  cut_one_way(0, 1);
  with(0, [](Raft& raft) { raft.expect_pause(4ms); });
  run_for(200us);
  isolate({0});
  EXPECT_LT(time_until_successor(), 15ms);
}

TEST_F(Busy, KeepsALeaderThatStallsAtTheStartOfABurst) {
  work_for(20ms);
  pause(0, 24ms);
  run_for(100ms);
  EXPECT_EQ(referee.elections(), 1);
}

TEST_F(Busy, KeepsANewLeaderThatStallsOnItsBacklog) {
  work_for(400ms);
  kill(0);
  work_for(6ms);
  pause(leader(), 24ms);
  run_for(100ms);
  EXPECT_EQ(referee.elections(), 2);
}

TEST_F(Busy, ShortStallsBuyPatienceForLongerOnesUntilTheyAreForgotten) {
  for (const Duration span : {8ms, 16ms, 26ms}) stall_leader(span);
  EXPECT_EQ(referee.elections(), 1);
  work_for(10s);
  isolate({0});
  EXPECT_LT(time_until_successor(), 14ms);
}

TEST_F(Busy, AStallThatCostANeedlessElectionDoesNotCostAnother) {
  stall_leader(22ms);
  ASSERT_EQ(referee.elections(), 2);
  for (int again = 0; again < 3; ++again) {
    run_for(20s);
    stall_leader(22ms);
  }
  EXPECT_EQ(referee.elections(), 2);
}

TEST_F(Busy, AnOutageDoesNotSlowTheNextElection) {
  stall_leader(300ms);
  work_for(1s);
  const int second = leader();
  isolate({second});
  EXPECT_LT(time_until([&] { return leader() >= 0 && leader() != second; }), 20ms);
}

TEST_F(Five, PassesOverAFirstCandidateWhoseLogIsBehind) {
  cut_one_way(0, 1);
  ASSERT_TRUE(commit("a"));
  kill(0);
  EXPECT_LT(time_until_successor(), 10ms);
  EXPECT_EQ(leader(), 2);
}

TEST_F(Five, DoesNotSplitTheVoteWhenRoundTripsExceedTheStagger) {
  hop = 4ms;
  run_for(100ms);
  kill(0);
  time_until_successor();
  EXPECT_EQ(raft(leader()).term(), Token(2));
}

TEST_F(Five, KeepsItsLeaderWhenOneFollowerCannotHearIt) {
  cut_one_way(0, 1);
  with(1, [&](Raft& raft) { raft.peer_disconnected(now(), ReplicaId(0)); });
  run_for(1s);
  EXPECT_THAT(raft(1).why_unavailable(), HasSubstr("hears no leader, unlike replicas 2, 3, 4"));
  heal();
  ASSERT_TRUE(settle());
  EXPECT_EQ(raft(0).term(), Token(1));
}

TEST_F(Five, ElectsDespiteACandidateThatCanSendButNotHear) {
  for (const int id : {2, 3, 4}) cut_one_way(id, 1);
  kill(0);
  EXPECT_LT(time_until_successor(), 30ms);
}

TEST_F(Five, ReplacesALeaderThatCanSendButNotHear) {
  for (const int id : {1, 2, 3, 4}) cut_one_way(id, 0);
  EXPECT_LT(time_until_successor(), 100ms);
}

TEST_F(Five, KeepsALeaderThatBlocksBriefly) {
  pause(0, 20ms);
  run_for(200ms);
  EXPECT_EQ(referee.elections(), 1);
}

TEST_F(Five, ALeaderThatIsStoppingHandsOverWithWhatItHadInFlight) {
  for (const int id : {1, 4}) kill(id);  // So its vote is needed, and the first in turn is gone.
  run_for(10ms);
  propose(0, "a");
  with(0, [](Raft& raft) { raft.retire(); });
  EXPECT_FALSE(raft(0).retired());
  EXPECT_LT(time_until_successor(), 3ms);
  EXPECT_TRUE(raft(0).retired());
  EXPECT_EQ(raft(leader()).term(), Token(2));
  EXPECT_THAT(history(leader()).payloads, testing::ElementsAre("a"));
}

TEST_F(Five, ElectsAnotherIfTheSuccessorIsDead) {
  crash(1);
  with(0, [](Raft& raft) { raft.retire(); });
  EXPECT_LT(time_until_successor(), 40ms);
}

TEST_F(Single, StopsAtOnceWithNobodyToHandOverTo) {
  with(0, [](Raft& raft) { raft.retire(); });
  EXPECT_TRUE(raft(0).retired());
}

TEST_F(Five, KeepsALeaderThatAnnouncedALongPause) {
  with(0, [](Raft& raft) { raft.expect_pause(300ms); });
  pause(0, 300ms);
  run_for(1s);
  EXPECT_EQ(referee.elections(), 1);
}

TEST_F(Five, KeepsItsLeaderWhenTheWholeMachineStalls) {
  for (const int id : {1, 2, 3, 4}) pause(id, 500ms);
  pause(0, 505ms);
  run_for(1s);
  EXPECT_EQ(referee.elections(), 1);
}

TEST_F(Five, NeverConfirmsAPausedLeaderThatWasReplaced) {
  pause(0, 200ms);
  run_for(199ms);
  ASSERT_TRUE(raft(0).leading());
  const Raft::Ticket ticket = raft(0).request_confirmation();
  EXPECT_FALSE(run_until([&] { return raft(0).confirmed(ticket); }, 100ms));
  EXPECT_FALSE(raft(0).leading());
}

TEST_F(Five, BacksOffUntilSlowRoundTripsAndSyncsFit) {
  hop = 150ms;
  for (const int id : {0, 1, 2, 3, 4}) machine(id).sync = 200ms;
  kill(0);
  ASSERT_TRUE(settle(30s));
  const std::size_t elections = referee.elections();
  for (int i = 0; i < 40; ++i) ASSERT_TRUE(commit(std::to_string(i)));
  EXPECT_EQ(referee.elections(), elections);
}

TEST_F(Five, CampaignsAboveATokenMetElsewhere) {
  with(0, [](Raft& raft) { raft.observe_term(Token(40)); });
  EXPECT_FALSE(raft(0).leading());
  ASSERT_TRUE(settle());
  EXPECT_GT(raft(leader()).term(), Token(40));
}

TEST_F(Five, StepsDownAndSaysWhyWithoutAMajority) {
  for (const int id : {2, 3, 4}) isolate({id});
  EXPECT_LT(time_until([&] { return leader() < 0; }), 70ms);
  run_for(100ms);
  EXPECT_THAT(raft(0).why_unavailable(),
              HasSubstr("only 2 of 5 replicas can be reached, and 3 are needed. Start or "
                        "reconnect replicas 2, 3, 4"));
  heal();
  ASSERT_TRUE(settle());
  EXPECT_EQ(raft(0).why_unavailable(), "");
}

// Each request renews a voter's loyalty, for as long as the candidate's timeout, which may have grown long.
TEST_F(Three, ACandidateStopsAskingOnceARestartHasCostItTheElection) {
  int candidate = -1;
  Token term;
  int requests = 0;
  network = [&](int from, int, const RaftMessage& message) {
    const auto* request = std::get_if<VoteRequest>(&message.body);
    if (request != nullptr && !request->trial) {
      if (candidate < 0) std::tie(candidate, term) = std::pair(from, message.term);
      requests += message.term == term ? 1 : 0;
    }
    return std::vector{hop};
  };
  for (const int id : {0, 1, 2}) restart(id);
  ASSERT_TRUE(run_until([&] { return candidate >= 0; }));
  restart((candidate + 1) % 3);
  ASSERT_TRUE(settle());
  EXPECT_GT(raft(leader()).term(), term);
  EXPECT_EQ(requests, 2);
}

TEST_F(Three, ALeaderThatKeepsExpectingPausesStillStepsDownWithoutAMajority) {
  for (const int id : {1, 2}) restart(id);
  for (int requests = 0; requests < 20; ++requests) {
    with(0, [&](Raft& replica) {
      if (replica.leading() && replica.term() == Token(1)) replica.expect_pause(500ms);
    });
    run_for(100ms);
  }
  EXPECT_GT(raft(0).term(), Token(1));
  EXPECT_TRUE(commit("served"));
}

}  // namespace
}  // namespace heliostat
