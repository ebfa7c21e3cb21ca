#include "runtime/net/crowding.h"

#include <gtest/gtest.h>

namespace heliostat {
namespace {

class CrowdingTest : public testing::Test {
 protected:
  static constexpr Crowding::Limits kLimits{140ms, 500ms};

  Time now_{100s};
  Crowding::Network network_;
  Crowding dialler_{network_, kLimits, true};
  Crowding answerer_{network_, kLimits, false};
};

TEST_F(CrowdingTest, TheEndsTakeTurnsWhilePacketsQueueAndNotAfterwards) {
  for (Crowding* end : {&dialler_, &answerer_}) {
    end->note_trip(now_, 100ms, {100ms, 1ms});
    end->wrote(now_);
  }
  answerer_.heard(now_ + 50ms, {});
  EXPECT_LT(answerer_.due(now_), now_ + 90ms) << "or the kernel sends a bare acknowledgement";
  const Time unanswered = dialler_.due(now_);
  dialler_.heard(now_ + 10ms, now_ - 1ms);
  EXPECT_EQ(dialler_.due(now_), unanswered);
  dialler_.heard(now_ + 120ms, now_);
  EXPECT_EQ(dialler_.due(now_), now_ + kLimits.cycle);
  EXPECT_LT(dialler_.due(now_), unanswered);
  EXPECT_FALSE(dialler_.active(now_ + 10s));
}

TEST_F(CrowdingTest, NeitherStallsNorDistanceSlowAConnection) {
  dialler_.note_trip(now_, 300ms, {19ms, 100us});
  dialler_.note_trip(now_, 80ms, {85ms, 80ms});
  dialler_.note_unanswered(now_, {40ms, 100us});
  EXPECT_FALSE(dialler_.active(now_));
}

}  // namespace
}  // namespace heliostat
