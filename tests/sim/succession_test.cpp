// A leader that is cut off from switches or collectors, while its followers are not.
#include "base/random.h"
#include "protocol/generation.h"
#include "sim/carrying.h"

namespace heliostat::operating {
namespace {

class Succeeding : public Operating {
 protected:
  explicit Succeeding(std::size_t switches = 2) : Operating(fabric_with(3, switches)) {}

  ControllerStatus status_of(int id) {
    return ask<OperatorReply>(replica(id), OperatorRequest{.body = ShowStatus{}}).status.value();
  }
  void cut(int id, const std::vector<NodeId>& from) {
    for (const NodeId other : from) conditions_.cut.insert({{replica(id), other}, {other, replica(id)}});
  }
  [[nodiscard]] std::vector<NodeId> collectors() const {
    std::vector<NodeId> all;
    all.reserve(site_.layout.collectors);
    for (std::uint32_t index = 0; index < site_.layout.collectors; ++index)
      all.push_back({Role::kCollector, index});
    return all;
  }
};

TEST_F(Succeeding, OneCutFromTheSwitchesHandsOverToOneThatIsNot) {
  for (const int id : {0, 1}) cut(id, {spine(2), spine(3)});
  wait(3s);
  EXPECT_TRUE(status_of(2).leading);
  EXPECT_EQ(outcome_of(connect(circuit(2, 0, 1))), Outcome::kDone);
}

TEST_F(Succeeding, SoDoesOneCutFromASingleSwitch) {
  cut(0, {spine(2)});
  wait(3s);
  EXPECT_EQ(outcome_of(connect(circuit(2, 0, 1))), Outcome::kDone);
}

TEST_F(Succeeding, SoDoesOneCutFromTheCollectors) {
  cut(0, collectors());
  wait(3s);
  const ControllerStatus status = status_of(1);
  EXPECT_TRUE(status.leading);
  EXPECT_THAT(status.stale_hosts, testing::IsEmpty());
}

TEST_F(Succeeding, NodesThatDieAndReturnMoveNothing) {
  const Token term = status_of(0).term;
  for (const Duration away : {300ms, 900ms, 1600ms, 5000ms}) {
    for (const NodeId id : {spine(2), collectors().front()}) simulator_.kill(id);
    wait(away);
    for (const NodeId id : {spine(2), collectors().front()}) simulator_.restart(id);
    wait(away);
  }
  EXPECT_EQ(status_of(0).term, term);
}

TEST_F(Succeeding, TheLeadSettlesWhenEachMissesSomething) {
  cut(0, {spine(2)});
  cut(1, {spine(3)});
  cut(2, collectors());
  wait(5s);
  const Token term = status_of(0).term;
  wait(10s);
  EXPECT_EQ(status_of(0).term, term);
}

// Stalls that are too short for an election.
class SucceedingDespiteStalls : public Carrying {
 protected:
  SucceedingDespiteStalls() : Carrying(patient_fabric()) {}

  static Fabric patient_fabric() {
    Fabric fabric = two_of_each_kind();
    fabric.consensus.replicas = 5;
    fabric.consensus.election_timeout = 200ms;
    fabric.consensus.quick_timeout_percent = 100;
    return fabric;
  }
  void stall(int times, const std::function<std::vector<NodeId>()>& victims) {
    for (int each = 0; each < times; ++each) {
      const std::vector<NodeId> stalled = victims();
      for (const NodeId id : stalled) simulator_.pause(id);
      wait(30ms);
      for (const NodeId id : stalled) simulator_.resume(id);
      wait(33ms);
    }
  }
  // Stops each replica for 5 to 60 ms at a time, so that it loses the share of its time that `percent_of`
  // gives.
  void lose_time(Duration span, const std::function<int(std::size_t, Duration)>& percent_of) {
    constexpr Duration kStep = 5ms;
    std::vector<Duration> wakes_at(replicas_.size());
    for (Duration at{}; at < span; at += kStep) {
      for (std::size_t index = 0; index < replicas_.size(); ++index) {
        if (at < wakes_at[index]) continue;
        if (at == wakes_at[index] && at > 0s) simulator_.resume(replicas_[index]);
        const int percent = percent_of(index, at);
        if (at == wakes_at[index] || !noise_.chance(percent / (100.0 - percent) / 6.5)) continue;
        wakes_at[index] = std::min(at + kStep * noise_.between(1, 12), span);
        simulator_.pause(replicas_[index]);
      }
      wait(kStep);
    }
    for (std::size_t index = 0; index < replicas_.size(); ++index) {
      if (wakes_at[index] == span) simulator_.resume(replicas_[index]);
    }
  }
  // The shares go to the leader, and then to the others in order of their ids. Returns them in that order.
  std::vector<NodeId> lose_time(Duration span, const std::vector<int>& percents) {
    std::vector<NodeId> order = replicas_;
    std::ranges::stable_partition(order, [first = leader().first](NodeId id) { return id == first; });
    lose_time(span, [&](std::size_t index, Duration) {
      return percents.at(std::ranges::find(order, replicas_[index]) - order.begin());
    });
    return order;
  }
  std::uint64_t terms() { return term_count(leader().second.term); }

  Random noise_{1};
};

TEST_F(SucceedingDespiteStalls, WhereAllStallTheLeadGoesToTheCalmestAndStays) {
  const std::uint64_t before = terms();
  const std::vector<NodeId> order = lose_time(4s, {40, 32, 26, 25, 15});
  EXPECT_EQ(leader().first, order.back());
  lose_time(10s, {15, 40, 32, 26, 25});
  EXPECT_EQ(terms(), before + 1);
}

TEST_F(SucceedingDespiteStalls, ALeaderThatLosesAQuarterMakesWayForTheCalmest) {
  const std::uint64_t before = terms();
  const std::vector<NodeId> order = lose_time(3s, {25, 10, 17, 2, 12});
  EXPECT_EQ(leader().first, order[3]);
  EXPECT_EQ(terms(), before + 1);
}

TEST_F(SucceedingDespiteStalls, TheCalmestStandsFirstInAnElection) {
  const std::uint64_t before = terms();
  const std::vector<NodeId> order = lose_time(3s, {0, 40, 30, 0, 30});
  simulator_.kill(order.front());
  std::erase(replicas_, order.front());
  wait(300ms);
  EXPECT_EQ(leader().first, order[3]);
  EXPECT_EQ(terms(), before + 1);
}

// Each replica in turn loses half of its time for a second, and then all are calm for two.
TEST_F(SucceedingDespiteStalls, SpellsThatAllHaveInTurnSoonStopMovingTheLead) {
  const std::uint64_t before = terms();
  lose_time(45s, [&](std::size_t index, Duration at) {
    return at % 3s < 1s && std::cmp_equal(at / 3s % 5, index) ? 50 : 0;
  });
  EXPECT_LE(terms(), before + 2);
}

TEST_F(SucceedingDespiteStalls, EachSuccessorThatTurnsSlowForGoodIsReplacedToo) {
  for (const Duration within : {1s, 3s, 12s}) {
    const NodeId slow = lose_time(within, {50, 0, 0, 0, 0}).front();
    EXPECT_NE(leader().first, slow) << in_ms(within);
    wait(2s);
  }
}

TEST_F(SucceedingDespiteStalls, SoIsOneThatIsSlowFromTheStartAfterAMinute) {
  lose_time(1s, {50, 0, 0, 0, 0});
  const NodeId slow = lose_time(61s, {50, 0, 0, 0, 0}).front();
  EXPECT_NE(leader().first, slow);
}

TEST_F(SucceedingDespiteStalls, ALeaderThatKeepsStallingHandsOverToOneThatDoesNot) {
  const NodeId first = leader().first;
  std::vector<NodeId> slow = replicas_;
  std::erase(slow, replicas_[(first.index + 3) % 5]);
  const Token term = leader().second.term;
  stall(30, [&] { return slow; });
  EXPECT_EQ(leader().first, replicas_[(first.index + 3) % 5]);
  EXPECT_EQ(leader().second.term, term.next());
}

TEST_F(SucceedingDespiteStalls, ABusyMomentOrTheStallsOfEveryReplicaMoveNothing) {
  const Token term = leader().second.term;
  stall(7, [&] { return std::vector{leader().first}; });
  wait(2s);
  stall(50, [&] { return replicas_; });
  EXPECT_EQ(leader().second.term, term);
}

TEST_F(SucceedingDespiteStalls, StallsThatComeWithTheLeadSoonStopMovingIt) {
  const auto whoever_leads = [&] { return std::vector{leader().first}; };
  stall(40, whoever_leads);
  const Token term = leader().second.term;
  stall(150, whoever_leads);
  EXPECT_EQ(leader().second.term, term);
}

class SucceedingAmongFourSwitches : public Succeeding {
 protected:
  SucceedingAmongFourSwitches() : Succeeding(4) {}
};

TEST_F(SucceedingAmongFourSwitches, HalfOfThemAreWorthSlowerLinks) {
  for (const int id : {4, 5}) simulator_.kill(spine(id));
  for (const int id : {1, 2}) {
    for (const int to : {2, 3}) conditions_.slow[{replica(id), spine(to)}] = 15ms;
  }
  cut(0, {spine(3)});
  wait(3s);
  EXPECT_EQ(outcome_of(connect(circuit(2, 0, 1))), Outcome::kDone);
}

}  // namespace
}  // namespace heliostat::operating
