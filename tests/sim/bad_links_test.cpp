// Retargeting while a leader's links, or those of every replica, are slow, lossy, cut or flapping.
#include "sim/carrying.h"

namespace heliostat::operating {
namespace {

using testing::IsEmpty;

class BadLinks : public Carrying {
 protected:
  BadLinks() : Carrying(five_replicas()) {
    for (int step = 0; step < 8; ++step) send({{step, 8 + step, gbps(60)}});
    first_ = leader().first;
    first_term_ = term();
  }
  static Fabric five_replicas() {
    Fabric fabric = two_of_each_kind();
    fabric.consensus.replicas = 5;
    // Or the first late heartbeat would bring an election, and leave nothing to test.
    fabric.consensus.election_timeout = 200ms;
    return fabric;
  }

  static std::vector<NodeId> switches() { return {spine(4), spine(5)}; }
  static std::vector<NodeId> collectors() { return {{Role::kCollector, 0}, {Role::kCollector, 1}}; }
  static std::vector<NodeId> timed_nodes() { return {spine(4), spine(5), collectors()[0], collectors()[1]}; }
  static std::vector<NodeId> hosts() { return {host(0), host(1), host(2), host(3)}; }
  [[nodiscard]] std::vector<std::vector<NodeId>> everyone() const {
    return {switches(), collectors(), hosts(), replicas_};
  }

  void slow(NodeId node, const std::vector<NodeId>& peers, Duration each_way) {
    for (const NodeId peer : peers)
      conditions_.slow[{node, peer}] = conditions_.slow[{peer, node}] = each_way;
  }
  void cut_from(NodeId node, const std::vector<NodeId>& peers) {
    for (const NodeId peer : peers) cut(node, peer);
  }
  void move_every_replica_away(Duration each_way) {
    for (const NodeId id : replicas_) {
      for (const auto& peers : {switches(), collectors(), hosts()}) slow(id, peers, each_way);
    }
  }
  // As TCP makes a loss look: a fifth of what passes between `nodes` and `peers` waits to be sent again.
  // Every replica is 2 ms from the fabric besides.
  void resend_for(Duration span, const std::vector<NodeId>& nodes, const std::vector<NodeId>& peers) {
    for (const Time end = simulator_.now() + span; simulator_.now() < end; wait(5ms)) {
      move_every_replica_away(2ms);
      for (const NodeId node : nodes) {
        for (const NodeId peer : peers) {
          if (resent_.chance(0.2)) conditions_.slow[{node, peer}] += 12ms;
          if (resent_.chance(0.2)) conditions_.slow[{peer, node}] += 12ms;
        }
      }
    }
  }
  // On a crowded machine, every replica's answers often wait for a processor. The kernels of those that are
  // `lossy` also send a fifth of their packets again.
  void stall_for(Duration span, const std::vector<NodeId>& lossy, double stalling = 0.5) {
    for (const Time end = simulator_.now() + span; simulator_.now() < end; wait(5ms)) {
      conditions_.resending.clear();
      for (const NodeId id : replicas_) {
        for (const NodeId peer : timed_nodes()) {
          const auto resend = [&](NodeId from, NodeId to) {
            if (std::ranges::count(lossy, id) == 0 || !resent_.chance(0.2)) return 0ms;
            conditions_.resending.emplace(from, to);
            return 12ms;
          };
          conditions_.slow[{id, peer}] = resent_.chance(stalling) ? 10ms : 0ms;
          conditions_.slow[{id, peer}] += resend(id, peer);
          conditions_.slow[{peer, id}] = resend(peer, id);
        }
      }
    }
    conditions_.slow.clear();
    conditions_.resending.clear();
  }
  // Asks again if the lead moves meanwhile.
  NodeId next_leader() {
    try {
      return leader().first;
    } catch (const std::runtime_error&) {
      wait(10ms);
      return leader().first;
    }
  }
  std::uint64_t term() { return term_count(leader().second.term); }

  // From the start of a new heavy pair until its switch has lit its circuit.
  Duration retarget_time() {
    const Circuit wanted = circuit(4, 8 + next_pair_, next_pair_);
    ++next_pair_;
    const Time starts = simulator_.now() + 10ms;
    send({{wanted.src.value, wanted.dst.value, gbps(80)}});
    const auto is_lit = [&](int id) {
      return std::ranges::count(lit(id), Circuit{SpineId(id), wanted.src, wanted.dst}) > 0;
    };
    while (!is_lit(4) && !is_lit(5) && simulator_.now() < starts + 3s) {
    }
    return simulator_.now() - starts;
  }
  void expect_one_hand_over_within(Duration span) {
    wait(span - 20ms);
    EXPECT_LT(retarget_time(), 20ms);
    wait(5s);
    EXPECT_NE(leader().first, first_);
    EXPECT_EQ(term(), first_term_ + 1);
    EXPECT_EQ(leader().second.slow_links, std::nullopt);
  }

  NodeId first_;
  std::uint64_t first_term_ = 0;
  int next_pair_ = 0;
  Random resent_{1};
};

TEST_F(BadLinks, ALeaderWhoseLinksAreAllSlowHandsOver) {
  for (const auto& peers : everyone()) slow(first_, peers, 25ms);
  expect_one_hand_over_within(500ms);
}

TEST_F(BadLinks, SoDoesOneThatIsSlowOnlyTowardsTheOtherReplicas) {
  slow(first_, replicas_, 12ms);
  expect_one_hand_over_within(500ms);
}

TEST_F(BadLinks, SoDoesOneThatLosesAFifthOfItsMessages) {
  conditions_.lossy = {first_};
  expect_one_hand_over_within(500ms);
}

// Bug 970. On average, its links are less than twice as slow as any other's.
TEST_F(BadLinks, SoDoesEachWhoseLostPacketsAreSentAgain) {
  for (std::uint64_t turn = 1; turn <= 10; ++turn) {
    resend_for(500ms, {leader().first}, timed_nodes());
    move_every_replica_away(2ms);
    next_leader();
    ASSERT_EQ(term(), first_term_ + turn);
    wait(2s);
  }
}

// Bug 970.
TEST_F(BadLinks, SoDoesEachWhoseLossesHideAmongEveryonesStalls) {
  for (int turn = 0; turn < 10; ++turn) {
    const NodeId lossy = next_leader();
    stall_for(500ms, {lossy});
    ASSERT_NE(next_leader(), lossy) << turn;
    wait(2s);
  }
}

TEST_F(BadLinks, CountedLossesThatEveryReplicaHasMoveNothing) {
  stall_for(10s, replicas_, 1);
  EXPECT_EQ(term(), first_term_);
}

TEST_F(BadLinks, CountedLossesThatComeWithTheLeadMoveItOnce) {
  for (int look = 0; look < 200; ++look) stall_for(20ms, {next_leader()}, 1);
  EXPECT_EQ(term(), first_term_ + 1);
}

TEST_F(BadLinks, BriefLossesMoveNothing) {
  for (int spell = 0; spell < 20; ++spell) {
    resend_for(120ms, {first_}, timed_nodes());
    move_every_replica_away(2ms);
    wait(700ms);
  }
  EXPECT_EQ(term(), first_term_);
}

TEST_F(BadLinks, LossesThatEveryReplicaHasMoveNothing) {
  resend_for(10s, replicas_, {spine(4)});
  resend_for(10s, replicas_, switches());
  resend_for(10s, replicas_, timed_nodes());
  EXPECT_EQ(term(), first_term_);
}

TEST_F(BadLinks, LossesThatComeWithTheLeadMoveItOnce) {
  for (int look = 0; look < 200; ++look) resend_for(20ms, {next_leader()}, timed_nodes());
  EXPECT_EQ(term(), first_term_ + 1);
}

TEST_F(BadLinks, SoDoesOneThatIsCutFromTheSwitches) {
  cut_from(first_, switches());
  expect_one_hand_over_within(300ms);
}

// Bug 970. Its answers were late even before.
TEST_F(BadLinks, SoDoesOneThatIsCutFromSwitchesThatWereNeverNear) {
  move_every_replica_away(2ms);
  wait(2s);
  cut_from(first_, switches());
  expect_one_hand_over_within(300ms);
}

TEST_F(BadLinks, SoDoesOneThatIsCutFromTheCollectorsWhileASwitchIsDown) {
  simulator_.kill(spine(5));
  wait(3s);
  cut_from(first_, collectors());
  wait(300ms);
  EXPECT_NE(leader().first, first_);
}

TEST_F(BadLinks, ALinkThatFlapsMovesTheLeadOnce) {
  for (const Duration down : {60ms, 100ms, 400ms, 1500ms}) {
    const auto [flapping, before] = leader();
    for (int flap = 0; flap < 4; ++flap) {
      cut_from(flapping, switches());
      wait(down);
      conditions_.cut.clear();
      wait(down);
    }
    EXPECT_EQ(term(), term_count(before.term) + 1) << in_ms(down);
    wait(2s);
  }
}

TEST_F(BadLinks, ALossySwitchThatFallsSilentToEachReplicaInTurnMovesNothing) {
  conditions_.lossy = {spine(4)};
  wait(1s);
  for (int turn = 0; turn < 20; ++turn) {
    cut(replica(turn % 5), spine(4));
    wait(180ms);
    conditions_.cut.clear();
  }
  EXPECT_EQ(term(), first_term_);
}

TEST_F(BadLinks, TheLeadGoesStraightToTheOneGoodReplica) {
  for (const NodeId id : replicas_ | std::views::take(4)) {
    for (const auto& peers : {switches(), collectors()}) slow(id, peers, 15ms);
  }
  expect_one_hand_over_within(500ms);
  EXPECT_EQ(leader().first, replica(4));
}

TEST_F(BadLinks, PausesOfAnyNodeMoveNothing) {
  for (const Duration pause : {10ms, 35ms, 70ms, 95ms}) {
    for (const NodeId id : {first_, replica(3), spine(4), collectors().front()}) {
      for (int again = 0; again < 3; ++again) {
        simulator_.pause(id);
        wait(pause);
        simulator_.resume(id);
        wait(23ms);
      }
      wait(1100ms);
    }
  }
  EXPECT_EQ(term(), first_term_);
}

TEST_F(BadLinks, ADelayThatComesWithTheLeadMovesItOnce) {
  for (int look = 0; look < 200; ++look, wait(20ms)) {
    conditions_.slow.clear();
    slow(leader().first, switches(), 15ms);
  }
  EXPECT_EQ(term(), first_term_ + 1);
}

TEST_F(BadLinks, ASilenceThatComesWithTheLeadMovesItOnceInASecond) {
  for (const Time end = simulator_.now() + 1s; simulator_.now() < end; wait(20ms)) {
    const NodeId leading = next_leader();
    conditions_.cut.clear();
    cut_from(leading, switches());
  }
  EXPECT_EQ(term(), first_term_ + 1);
  conditions_.cut.clear();
  wait(2s);
  EXPECT_EQ(term(), first_term_ + 1);
}

TEST_F(BadLinks, ASuccessorThatIsReallyCutOffStillHandsOn) {
  cut_from(first_, switches());
  while (next_leader() == first_) wait(5ms);
  cut_from(leader().first, switches());
  wait(1300ms);
  EXPECT_LT(retarget_time(), 20ms);
  EXPECT_EQ(term(), first_term_ + 2);
}

TEST_F(BadLinks, WithNoBetterReplicaTheLeadStaysAndStatusSaysThatItIsSlow) {
  move_every_replica_away(13ms);
  wait(3s);
  EXPECT_EQ(term(), first_term_);
  EXPECT_NEAR(in_ms(leader().second.slow_links.value_or(0s)), 26, 2);
  conditions_.slow.clear();
  wait(1s);
  EXPECT_EQ(leader().second.slow_links, std::nullopt);
}

TEST_F(BadLinks, ReplicasBeyondStaleAfterStillServeDemandThatLasts) {
  for (const Duration each_way : {45ms, 100ms}) {
    move_every_replica_away(each_way);
    wait(1s);
    for (int look = 0; look < 20; ++look, wait(37ms)) ASSERT_THAT(leader().second.stale_hosts, IsEmpty());
    EXPECT_LT(retarget_time(), 2 * each_way + 25ms);
  }
  EXPECT_EQ(term(), first_term_);
  simulator_.pause(host(2));
  wait(300ms);
  EXPECT_THAT(leader().second.stale_hosts, testing::ElementsAre(HostId(2)));
}

TEST_F(BadLinks, SoDoTheyWithTheCollectorsBesideThem) {
  for (const NodeId id : replicas_) {
    for (const auto& peers : {switches(), hosts()}) slow(id, peers, 45ms);
  }
  for (const NodeId id : collectors()) slow(id, hosts(), 45ms);
  wait(3s);
  for (int look = 0; look < 20; ++look, wait(37ms)) ASSERT_THAT(leader().second.stale_hosts, IsEmpty());
  EXPECT_LT(retarget_time(), 115ms);
}

}  // namespace
}  // namespace heliostat::operating
