#include "control/consensus/leader_state.h"

#include <gtest/gtest.h>

namespace heliostat {
namespace {

TEST(LeaderState, OnlyAReplyWithNewsShowsThatAFollowerIsAlive) {
  const Membership members{.voters = ReplicaSet::first(3)};
  RaftLog log({}, members);
  log.append({.term = Token(1)});
  LeaderState leader(ReplicaId(0), log, {}, Time());
  const auto hear = [&](Duration at, AppendReply reply) {
    const RaftMessage message{.term = Token(1), .sender = Incarnation(7), .standing = Standing::kTrusted};
    leader.hear(Time(at), ReplicaId(1), message, reply, log);
    return leader.has_quorum(members, Time(at));
  };
  const std::uint64_t round = leader.start_round();
  EXPECT_TRUE(hear(1s, {.round = round}));
  EXPECT_FALSE(hear(2s, {.round = round}));
  EXPECT_FALSE(hear(3s, {.round = round - 1}));
  EXPECT_TRUE(hear(4s, {.stored = 1, .round = round}));
}

TEST(LeaderState, EndsIfAVoterOfAUnanimousElectionRestartsBeforeStoringItsFirstEntry) {
  const Membership members{.voters = ReplicaSet::first(3)};
  RaftLog log({}, members);
  log.append({.term = Token(1)});
  LeaderState leader(ReplicaId(0), log, {Incarnation(5), Incarnation(6), Incarnation(7)}, Time());
  const auto hear = [&](Duration at, int from, int boot) {
    const RaftMessage message{.term = Token(1), .sender = Incarnation(boot), .standing = Standing::kTrusted};
    leader.hear(Time(at), ReplicaId(from), message, {.round = leader.start_round()}, log);
  };
  hear(1s, 1, 6);
  hear(1s, 2, 7);
  EXPECT_TRUE(leader.has_quorum(members, Time(1s)));
  hear(2s, 1, 6);
  hear(2s, 2, 8);
  EXPECT_FALSE(leader.has_quorum(members, Time(2s)));
}

}  // namespace
}  // namespace heliostat
