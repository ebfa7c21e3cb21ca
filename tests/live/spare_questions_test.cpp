#include "deploy/spare_questions.h"

#include <gtest/gtest.h>

namespace heliostat {
namespace {

// Replica 3 is the spare, and the fabric has four demand-aware switches.
class SpareQuestionsTest : public testing::Test {
 protected:
  static Origin voters(std::uint64_t changes, std::initializer_list<int> ids, Time resumed_at = {}) {
    Origin origin{LogId(1), changes, resumed_at};
    for (const int id : ids) origin.voters.add(ReplicaId(id));
    return origin;
  }

  void watch(bool was_called) {
    Fabric fabric;
    fabric.demand_aware.spines = 4;
    std::vector<NodeId> replicas;
    for (const ReplicaId id : id_range<ReplicaId>(0, 5)) replicas.push_back(node_of(id));
    questions_ =
        std::make_unique<SpareQuestions>(fabric, replicas, node_of(ReplicaId(3)), "here", was_called);
  }

  std::optional<bool> first_verdict(int rounds = 3) {
    for (const Time end = now_ + rounds * SpareQuestions::kRound; now_ < end;) {
      Outbox out;
      const Time next = questions_->tick(now_, out);
      std::size_t switches_asked = 0;
      for (const auto& sent : std::exchange(out.messages, {})) {
        if (sent.peer.role == Role::kSwitch && switches_asked < switches.size())
          questions_->receive(now_, sent.peer, Record{.origin = switches[switches_asked++]}, out);
        if (sent.peer.role == Role::kController && logs.contains(sent.peer.index))
          questions_->receive(now_, sent.peer, OperatorReply{.status = logs[sent.peer.index]}, out);
      }
      now_ = next;
      if (const std::optional<bool> verdict = questions_->take_verdict()) return verdict;
    }
    return std::nullopt;
  }

  // Of those that answer.
  std::map<std::size_t, ControllerStatus> logs;
  std::vector<Origin> switches;

 private:
  std::unique_ptr<SpareQuestions> questions_;
  Time now_;
};

TEST_F(SpareQuestionsTest, HalfOfTheSwitchesStartAVoterWhoseMachineHasLostItsDisk) {
  watch(false);
  logs[1].origin = voters(1, {1, 2, 3});
  switches = {logs[1].origin};
  EXPECT_EQ(first_verdict(), std::nullopt);
  switches.push_back(logs[1].origin);
  EXPECT_EQ(first_verdict(), true);
}

TEST_F(SpareQuestionsTest, AVoterStartsThoughNoReplicaThatAnswersKnowsOfIt) {
  watch(true);
  switches.assign(4, voters(2, {2, 3, 4}));
  EXPECT_EQ(first_verdict(), true);
  logs[0].origin = voters(0, {0, 1, 2});
  EXPECT_EQ(first_verdict(), true);
}

TEST_F(SpareQuestionsTest, AVoterRunsOnlyWhereTheReplicasExpectIt) {
  watch(true);
  logs[1].origin = voters(1, {1, 2, 3});
  logs[1].replica_machines = {"a", "b", "c", "elsewhere"};
  EXPECT_EQ(first_verdict(), std::nullopt);
  logs[1].leading = true;
  EXPECT_EQ(first_verdict(), false);
  logs[1].replica_machines[3] = "here";
  EXPECT_EQ(first_verdict(), true);
}

TEST_F(SpareQuestionsTest, OldLogsStartNoReplicaThatASwitchSawRemoved) {
  watch(true);
  logs[1].origin = logs[2].origin = voters(1, {1, 2, 3});
  switches = {logs[1].origin, logs[1].origin, voters(2, {1, 2})};
  EXPECT_EQ(first_verdict(), std::nullopt);
}

TEST_F(SpareQuestionsTest, ListsFromBeforeAnyChangeStartNoReplicaThatIsMarkedSpare) {
  watch(false);
  logs[1].origin = voters(0, {0, 1, 2, 3, 4});
  switches.assign(4, logs[1].origin);
  EXPECT_EQ(first_verdict(), std::nullopt);
}

TEST_F(SpareQuestionsTest, SwitchesThatMissedAForcedResumeStartNoReplicaThatItGaveUp) {
  watch(true);
  logs[1].origin = voters(2, {1}, Time() + 1s);
  switches.assign(4, voters(3, {0, 2, 3}));
  EXPECT_EQ(first_verdict(), std::nullopt);
}

TEST_F(SpareQuestionsTest, AFormerVoterStartsWhileTheChangeHasNotEnded) {
  watch(true);
  logs[1].origin = voters(2, {1, 2, 4});
  logs[1].voters_changing = true;
  logs[1].replicas = {{ReplicaId(3)}};
  EXPECT_EQ(first_verdict(), true);
}

TEST_F(SpareQuestionsTest, OnlyALeaderThatHasLongHadNoUseForASpareStopsIt) {
  watch(true);
  logs[1].origin = logs[3].origin = voters(0, {0, 1, 2});
  EXPECT_EQ(first_verdict(100), std::nullopt);
  logs[1].leading = true;
  logs[1].replicas = {{ReplicaId(3)}};  // As a learner.
  EXPECT_EQ(first_verdict(100), std::nullopt);
  logs[1].replicas.clear();
  EXPECT_EQ(first_verdict(SpareQuestions::kIdleRounds - 1), std::nullopt);
  EXPECT_EQ(first_verdict(), false);
}

}  // namespace
}  // namespace heliostat
