#include "control/operator/operator_call.h"

#include <gmock/gmock.h>

#include "protocol/generation.h"
#include "support/driver.h"

namespace heliostat {
namespace {

constexpr NodeId kFirst = node_of(ReplicaId(0));
constexpr NodeId kSecond = node_of(ReplicaId(1));
constexpr RequestId kId{42};

class Call : public testing::Test {
 protected:
  void says(NodeId replica, ControllerStatus status) {
    driver_.deliver(replica, OperatorReply{.id = survey_, .status = std::move(status)});
  }
  void says_it_leads(NodeId replica, int term) { says(replica, {.term = Token(term), .leading = true}); }
  void remembers(NodeId replica, ControllerStatus status) {
    driver_.deliver(replica, OperatorReply{.id = survey_, .status = std::move(status), .remembered = true});
  }
  // As one of five voters, of which it hears the first few.
  void says_it_hears(NodeId replica, std::size_t heard, bool trusted = true) {
    ControllerStatus status{.replica = ReplicaId(replica.index), .refusal = "no leader"};
    for (const ReplicaId id : id_range<ReplicaId>(0, 5))
      status.replicas.push_back({id, true, trusted, id.value < heard});
    says(replica, std::move(status));
  }
  // How long the call lasts, if that is what each survey brings.
  Duration length_given(const std::function<void()>& survey) {
    for (; !call_->result(); driver_.wait(50ms)) survey();
    EXPECT_EQ(call_->result()->outcome, Outcome::kRefused);
    return driver_.now - kStart;
  }
  void answers(NodeId replica, Outcome outcome) { driver_.deliver(replica, OperatorReply{kId, outcome}); }
  std::ptrdiff_t copies_sent(NodeId replica) {
    return std::ranges::count(take_sent<OperatorRequest>(driver_.out, replica), kId, &OperatorRequest::id);
  }
  Outcome outcome_after(Duration span) {
    driver_.wait(span);
    return call_->result().value().outcome;
  }

  std::unique_ptr<OperatorCall> made_ =
      std::make_unique<OperatorCall>(std::vector{kFirst, kSecond}, OperatorRequest{kId, SetPaused{}}, 5s);
  OperatorCall* call_ = made_.get();
  Driver driver_{std::move(made_)};
  RequestId survey_ = take_sent<OperatorRequest>(driver_.out, kFirst).at(0).id;
};

TEST_F(Call, WithoutALeaderItIsRefusedInTheReplicasWordsAndNeverSent) {
  says(kFirst, {.refusal = "start replica 3"});
  EXPECT_EQ(outcome_after(1s), Outcome::kRefused);
  EXPECT_EQ(call_->result()->text, "start replica 3");
  EXPECT_EQ(copies_sent(kFirst), 0);
}

TEST_F(Call, WithNoAnswerItIsCommittedIfAReplicaRemembersIt) {
  says_it_leads(kFirst, 1);
  remembers(kSecond, {.origin = {.resumed_at = Time(1s)}});
  EXPECT_EQ(outcome_after(6s), Outcome::kCommitted);
}

TEST_F(Call, TheMemoryOfALogThatTheSwitchesHaveShutOutProvesNothing) {
  says_it_leads(kFirst, 1);
  driver_.deliver(kFirst, OperatorReply{.id = kId, .outcome = Outcome::kUnknown, .log_in_doubt = true});
  remembers(kSecond, {});
  EXPECT_EQ(outcome_after(6s), Outcome::kUnknown);
}

TEST_F(Call, NorDoesThatOfALogFromBeforeAResumeThatAnotherReplicaHasHad) {
  remembers(kSecond, {});
  says(kFirst, {.term = Token(1), .leading = true, .origin = {.resumed_at = Time(1s)}});
  EXPECT_EQ(outcome_after(6s), Outcome::kUnknown);
}

TEST_F(Call, NorDoesThatOfAReplicaWhichKnowsThatItWasLeftBehind) {
  says_it_leads(kFirst, 1);
  remembers(kSecond, {.term = start_generation(Token(1), ReplicaId(0), 1)});
  EXPECT_EQ(outcome_after(6s), Outcome::kUnknown);
}

class AcrossAForcedResume : public Call {
 protected:
  AcrossAForcedResume() {
    says_it_leads(kFirst, 1);
    answers(kFirst, Outcome::kCommitted);
    says(kSecond, {.term = start_generation(Token(1), ReplicaId(1), 1), .leading = true});
  }
};

TEST_F(AcrossAForcedResume, WhatTheNewLeaderRefusesIsNoLongerCommitted) {
  answers(kSecond, Outcome::kRefused);
  EXPECT_EQ(outcome_after(0s), Outcome::kUnknown);
}

TEST_F(AcrossAForcedResume, NorIsWhatItDoesNotAnswer) { EXPECT_EQ(outcome_after(6s), Outcome::kUnknown); }

TEST_F(AcrossAForcedResume, WhatItHasKeptStillIs) {
  answers(kSecond, Outcome::kCommitted);
  EXPECT_EQ(outcome_after(6s), Outcome::kCommitted);
}

class Witnessed : public Call {
 protected:
  Witnessed() {
    driver_.deliver(kSecond, OperatorReply{.id = survey_,
                                           .status = ControllerStatus{.origin = kOrigin},
                                           .remembered = true,
                                           .witnesses = {SpineId(2), SpineId(3), SpineId(4)}});
    driver_.wait(50ms);
  }
  void obeys(int spine, Token term = Token(1), Origin origin = kOrigin) {
    const NodeId node = node_of(SpineId(spine));
    const std::optional<Time> asked_at = take_sent<RecordRequest>(driver_.out, node).at(0).asked_at;
    driver_.deliver(node, Record{.term = term, .asked_at = asked_at, .origin = origin});
    driver_.wait(50ms);
  }

  static constexpr Origin kOrigin{LogId(1)};
};

TEST_F(Witnessed, AMemoryCountsIfEnoughSwitchesObeyItsLog) {
  obeys(2);
  obeys(3);
  EXPECT_EQ(outcome_after(1s), Outcome::kCommitted);
}

TEST_F(Witnessed, NotIfTheyAreSilentOrAnswerAnEarlierCall) {
  obeys(2);
  driver_.deliver(node_of(SpineId(3)), Record{.term = Token(1), .origin = kOrigin});
  EXPECT_EQ(outcome_after(1s), Outcome::kUnknown);
}

TEST_F(Witnessed, NotIfTheyObeyALaterGenerationOrAnotherLog) {
  obeys(2);
  obeys(3, start_generation(Token(1), ReplicaId(0), 1));
  obeys(4, Token(1), {LogId(2)});
  EXPECT_EQ(outcome_after(1s), Outcome::kUnknown);
}

TEST_F(Witnessed, NotIfTheyHaveLostTheirFoldersAndObeyNobody) {
  obeys(2);
  obeys(3, Token(), {});
  EXPECT_EQ(outcome_after(1s), Outcome::kUnknown);
}

TEST_F(Call, IsRefusedSoonIfTooFewVotersHearEachOther) {
  EXPECT_EQ(length_given([&] { says_it_hears(kFirst, 2); }), 250ms);
}

TEST_F(Call, IsRefusedSoonIfTheMajorityHasRestarted) {
  EXPECT_EQ(length_given([&] { says_it_hears(kFirst, 4, false); }), 250ms);
}

TEST_F(Call, IsRefusedSoonIfEveryReplicaIsDown) {
  EXPECT_EQ(length_given([&] { driver_.disconnect(kFirst), driver_.disconnect(kSecond); }), 250ms);
}

TEST_F(Call, CountsAWaitInWhichOthersFoundNoLeaderButStillListens) {
  call_->set_leaderless_for(700ms);
  EXPECT_EQ(length_given([&] { says_it_hears(kFirst, 3), says_it_hears(kSecond, 2); }), 150ms);
  EXPECT_TRUE(call_->found_no_leader());
}

TEST_F(Call, WaitsLongerForAnElectionThatCanBeWon) {
  EXPECT_EQ(length_given([&] { says_it_hears(kFirst, 3), says_it_hears(kSecond, 2); }), 700ms);
}

TEST_F(Call, WaitsLongerForAUnanimousElection) {
  EXPECT_EQ(length_given([&] { says_it_hears(kFirst, 5, false); }), 700ms);
}

TEST_F(Call, WaitsLongerForAReplicaThatIsOnlySlowToAnswer) {
  EXPECT_EQ(length_given([&] { driver_.disconnect(kFirst); }), 700ms);
}

TEST(PausedCall, IsRefusedWithinASecondUnlessThePauseTakesMostOfItOrOutlastsIt) {
  for (const Duration pause : {100ms, 150ms, 200ms, 300ms, 490ms}) {
    for (Duration from; from < OperatorCall::kRefuseAfter && from + pause < 950ms; from += 10ms) {
      OperatorCall call({kFirst}, {kId, SetPaused{}}, 5s);
      Outbox out;
      Time now = kStart;
      for (; !call.result(); now += 1ms) {
        if (now == kStart + from + 1ms) call.held_up(now += pause, pause);
        call.tick(now, out);
      }
      EXPECT_LT(now - kStart, 1s) << pause.count() << " " << from.count();
    }
  }
}

TEST_F(Call, AsksAgainAfterAPauseThatEndsPastItsDeadline) {
  driver_.wait(400ms);
  call_->held_up(driver_.now += 400ms, 400ms);
  driver_.wait(20ms);
  says_it_leads(kFirst, 1);
  EXPECT_EQ(copies_sent(kFirst), 1);
}

TEST_F(Call, TakesNoSparesWordThatThereIsNoMajority) {
  EXPECT_EQ(length_given([&] { says_it_hears(node_of(ReplicaId(6)), 0); }), 700ms);
}

TEST_F(Call, DoesNotBelieveAStatusThatAnEarlierCallAskedFor) {
  survey_ = survey_.next();
  says_it_leads(kFirst, 1);
  EXPECT_EQ(outcome_after(1s), Outcome::kRefused);
  EXPECT_EQ(copies_sent(kFirst), 0);
}

TEST_F(Call, ALeaderThatFindsItHasNoMajorityRefuses) {
  says_it_leads(kFirst, 1);
  answers(kFirst, Outcome::kNotLeader);
  EXPECT_EQ(outcome_after(1s), Outcome::kRefused);
}

TEST_F(Call, AnUnansweredCopyIsNeverCalledRefused) {
  says_it_leads(kFirst, 1);
  says_it_leads(kSecond, 2);
  answers(kSecond, Outcome::kRefused);
  EXPECT_EQ(outcome_after(5s), Outcome::kUnknown);
}

TEST_F(Call, TakesTheIdUnderWhichAnEarlierReleaseCommittedIt) {
  call_->set_former_ids({RequestId(7)});
  driver_.deliver(kFirst, OperatorReply{.id = survey_,
                                        .status = ControllerStatus{.term = Token(1), .leading = true},
                                        .former_id = RequestId(7)});
  EXPECT_EQ(take_sent<OperatorRequest>(driver_.out, kFirst).back().id, RequestId(7));
}

TEST_F(Call, FollowsTheLeadership) {
  says_it_leads(kFirst, 1);
  says_it_leads(kFirst, 1);
  answers(kFirst, Outcome::kUnknown);
  says_it_leads(kSecond, 2);
  EXPECT_EQ(copies_sent(kFirst), 1);
  EXPECT_EQ(copies_sent(kSecond), 1);
  answers(kSecond, Outcome::kDone);
  EXPECT_EQ(outcome_after(0s), Outcome::kDone);
}

TEST_F(Call, AsksAgainAsSoonAsABrokenConnectionToTheLeaderIsBack) {
  says_it_leads(kFirst, 1);
  answers(kFirst, Outcome::kCommitted);
  driver_.disconnect(kFirst);
  says_it_leads(kFirst, 1);
  EXPECT_EQ(copies_sent(kFirst), 2);
}

TEST_F(Call, SaysThatItCommittedIfTheSwitchesAreSlow) {
  says_it_leads(kFirst, 1);
  answers(kFirst, Outcome::kCommitted);
  EXPECT_EQ(outcome_after(5s), Outcome::kCommitted);
}

}  // namespace
}  // namespace heliostat
