#include "runtime/net/crowding.h"

#include <netinet/in.h>
#include <sys/socket.h>

#include "live/live_fixture.h"
#include "runtime/net/link_rules.h"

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

using CrowdedClusterTest = NetworkTest;

TEST_F(CrowdedClusterTest, LongTripsHoldAHeartbeatOnOnlyOneSideOfAGateway) {
  constexpr Duration kTrip = 165ms;
  const Time now{100s};
  cluster_.packet_budget = 25'000;
  Crowding::Network network;
  Crowding host(network, crowding_limits(cluster_, Role::kTor, Role::kGateway), true);
  host.note_trip(now, kTrip, {kTrip, 1ms});
  host.wrote(now);
  ASSERT_TRUE(host.active(now));
  EXPECT_LT(host.due(now) + kTrip, now + cluster_.site->fabric.control.quiet_after);
}

TEST(PatientResending, OutlastsRoundTripsOfOverASecond) {
  const Descriptor tcp(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const auto longest_wait_ms = [&] {
    constexpr int kTcpRtoMaxMs = 44;
    int value = 0;
    socklen_t size = sizeof value;
    return getsockopt(tcp.get(), IPPROTO_TCP, kTcpRtoMaxMs, &value, &size) == 0 ? value : 0;
  };
  if (longest_wait_ms() == 0) GTEST_SKIP() << "needs Linux 6.15";
  tune_tcp(tcp.get());
  resend_soon(tcp.get());
  resend_patiently(tcp.get());
  EXPECT_GT(longest_wait_ms(), 2000);
  resend_soon(tcp.get());
  EXPECT_EQ(longest_wait_ms(), 1000);
}

}  // namespace
}  // namespace heliostat
