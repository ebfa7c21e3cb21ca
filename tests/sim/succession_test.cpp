// A leader that is cut off from switches or collectors, while its followers are not.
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
};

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
