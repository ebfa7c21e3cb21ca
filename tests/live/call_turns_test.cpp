#include "runtime/clients/call_turns.h"

#include <gtest/gtest.h>

#include <future>

namespace heliostat {
namespace {

// The calls that have their turns never end, and never count as long.
class CallTurnsTest : public testing::Test {
 protected:
  CallTurnsTest() {
    while (running_.size() < CallTurns::kAtOnce) running_.push_back(turns_.take({}).value());
  }
  std::future<CallTurns::Turn> start_waiter() {
    return std::async(std::launch::async, [this] { return turns_.take({}).value(); });
  }

  CallTurns turns_{24h};
  std::vector<CallTurns::Turn> running_;
};

TEST_F(CallTurnsTest, ThoseThatWaitGoAheadOnceACallFindsNoLeader) {
  std::future<CallTurns::Turn> waiter = start_waiter();
  while (waiter.wait_for(1ms) != std::future_status::ready) turns_.note_no_leader();
  EXPECT_GT(waiter.get().leaderless, 0s);
}

TEST_F(CallTurnsTest, SlowCallsAndEarlierRefusalsReleaseNobody) {
  turns_.note_no_leader();
  std::future<CallTurns::Turn> waiter = start_waiter();
  EXPECT_EQ(waiter.wait_for(300ms), std::future_status::timeout);
  running_.pop_back();
  EXPECT_EQ(waiter.get().leaderless, 0s);
}

}  // namespace
}  // namespace heliostat
