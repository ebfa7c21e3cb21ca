// An emptied replica that has heard the leader of a replaced log, and then turns to the true voters.
#include <gtest/gtest-spi.h>

#include "consensus/scripted_replica.h"
#include "protocol/generation.h"

namespace heliostat {
namespace {

using CarriedGeneration = ScriptedReplica;

// Expected to fail: bug 412.
TEST_F(CarriedGeneration, DoesNotReachAVoterThatHasALog) {
  follow_in_term_1();
  RaftMessage request = message(1, VoteRequest{.trial = true});
  request.term = start_generation(Token(1), ReplicaId(1), 0);
  request.standing = Standing::kEmpty;
  hear(2, request);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(forced_resumes(raft->term()), 0), "forced_resumes");
}

}  // namespace
}  // namespace heliostat
