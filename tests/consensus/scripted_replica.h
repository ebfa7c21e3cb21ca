// Replica 0 of three, alone: the test speaks for its peers and its disk.
#pragma once

#include <gtest/gtest.h>

#include "consensus/fake_disk.h"
#include "consensus/referee.h"

namespace heliostat {

inline LogEntry entry(int term, std::string payload) { return {Token(term), Fragment{std::move(payload)}}; }
inline LogPosition at(int term, LogIndex index) { return {Token(term), index}; }

class ScriptedReplica : public testing::Test {
 protected:
  static constexpr Incarnation kPeerBoot{77};

  ScriptedReplica() { boot(); }

  void boot() {
    incarnation = incarnation.next();
    writes.clear();
    history.emplace(referee);
    raft =
        Raft::open({.replicas = 3, .snapshot_every_kib = 16}, ReplicaId(0), incarnation, now, disk).value();
    turn();
    sync();
  }

  void turn() {
    raft->tick(now, *history);
    raft->compact(*history);
    RaftOutput output = raft->take_output();
    std::ranges::move(output.messages, std::back_inserter(sent_));
    for (DiskOp& op : output.disk) op.prepare();
    std::ranges::move(output.disk, std::back_inserter(writes));
  }

  void sync() {
    while (!writes.empty()) {
      for (const DiskOp& op : std::exchange(writes, {})) {
        carry_out(op, disk);
        raft->disk_done(now, {op.id, ""});
      }
      turn();
    }
  }

  void wait(Duration span) {
    for (const Time end = now + span; now < end; turn()) now += 1ms;
  }

  [[nodiscard]] RaftMessage message(int term, RaftMessage::Body body) const {
    return {Token(term), kPeerBoot, incarnation, Standing::kTrusted, std::move(body)};
  }
  void hear(int from, RaftMessage heard) {
    raft->receive(now, ReplicaId(from), std::move(heard));
    turn();
  }
  void hear(int from, int term, RaftMessage::Body body) { hear(from, message(term, std::move(body))); }

  // The messages of this type to a peer since the last call. Forgets all others.
  template <class Body>
  std::vector<Body> said_to(int to) {
    std::vector<Body> bodies;
    for (const RaftEnvelope& envelope : std::exchange(sent_, {})) {
      const Body* body = std::get_if<Body>(&envelope.message.body);
      if (body != nullptr && envelope.to == ReplicaId(to)) bodies.push_back(*body);
    }
    return bodies;
  }

  // Follows replica 1 in term 1, is trusted, and holds the uncommitted entries "a" and "b".
  void follow_in_term_1() {
    hear(1, 1, Append{.entries = {entry(1, "a"), entry(1, "b")}, .trust_at = 1});
    sync();
    ASSERT_TRUE(raft->trusted());
    sent_.clear();
  }

  void campaign() {
    const int term = static_cast<int>(raft->term().value);
    wait(150ms);
    hear(2, term, VoteReply{.trial = true, .asked_in = Token(term)});
    ASSERT_EQ(raft->term(), Token(term + 1));
    sync();
  }

  // The same, then is elected in term 2, whose opening entry is number 3.
  void win_term_2() {
    follow_in_term_1();
    campaign();
    hear(2, 2, VoteReply{.asked_in = Token(2)});
    ASSERT_EQ(raft->leader(), ReplicaId(0));
  }

  void lead_term_2() {
    win_term_2();
    sync();
    hear(2, 2, AppendReply{.stored = 3});
    ASSERT_TRUE(raft->leading());
    sent_.clear();
  }

  Referee referee;
  Time now;
  Incarnation incarnation;
  DiskImage disk;
  std::vector<DiskOp> writes;  // Not yet synced.
  std::optional<History> history;
  std::optional<Raft> raft;

 private:
  std::vector<RaftEnvelope> sent_;
};

}  // namespace heliostat
