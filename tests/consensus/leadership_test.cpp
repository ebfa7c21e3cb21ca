#include "consensus/leadership.h"

#include <gtest/gtest.h>

namespace heliostat {
namespace {

TEST(Leadership, OnlyAReplyWithNewsShowsThatAFollowerIsAlive) {
  const Membership members{.voters = ReplicaSet::first(3)};
  RaftLog log({}, members);
  log.append({.term = Token(1)});
  Leadership leadership(ReplicaId(0), log, {}, Time());
  const auto hear = [&](Duration at, AppendReply reply) {
    const RaftMessage message{.term = Token(1), .sender = Incarnation(7), .standing = Standing::kTrusted};
    leadership.hear(Time(at), ReplicaId(1), message, reply, log);
    return leadership.has_quorum(members, Time(at));
  };
  const std::uint64_t round = leadership.start_round();
  EXPECT_TRUE(hear(1s, {.round = round}));
  EXPECT_FALSE(hear(2s, {.round = round}));
  EXPECT_FALSE(hear(3s, {.round = round - 1}));
  EXPECT_TRUE(hear(4s, {.stored = 1, .round = round}));
}

}  // namespace
}  // namespace heliostat
