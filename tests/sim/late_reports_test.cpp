// Reports that are held up on their way to the leader.
#include "sim/carrying.h"

namespace heliostat::operating {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class LateReports : public Carrying {
 protected:
  static constexpr Duration kDelay = 400ms;
  static constexpr std::array kCollectors{NodeId{Role::kCollector, 0}, NodeId{Role::kCollector, 1}};

  void delay(std::span<const NodeId> senders, std::span<const NodeId> receivers) {
    for (const NodeId from : senders) {
      for (const NodeId to : receivers) conditions_.slow[{from, to}] = kDelay;
    }
  }
  void expect_stale(const auto& hosts) {
    wait(3s);
    for (int look = 0; look < 20; ++look, wait(37ms)) ASSERT_THAT(leader().second.stale_hosts, hosts);
  }
};

TEST_F(LateReports, TheirHostIsStaleAndGetsNoCircuitForTrafficThatHasEnded) {
  delay(std::array{host(0)}, kCollectors);
  delay(std::array{host(0)}, replicas_);
  expect_stale(ElementsAre(HostId(0)));
  send({{0, 5, gbps(80)}}, 150ms);
  wait(1s);
  EXPECT_THAT(lit(4), IsEmpty());
  EXPECT_THAT(lit(5), IsEmpty());
  conditions_.slow.clear();
  expect_stale(IsEmpty());
}

TEST_F(LateReports, TheWayFromTheCollectorsCountsToo) {
  delay(kCollectors, replicas_);
  expect_stale(testing::SizeIs(4));
}

TEST_F(LateReports, AHostLeavesTheOneCollectorThatItReachesLate) {
  delay(std::array{host(0)}, std::span(kCollectors).first(1));
  expect_stale(IsEmpty());
}

TEST_F(LateReports, HostsLeaveACollectorThatReachesTheReplicasLate) {
  delay(std::span(kCollectors).first(1), replicas_);
  expect_stale(IsEmpty());
  EXPECT_THAT(leader().second.silent_collectors, ElementsAre(0));
  conditions_.slow.clear();
  expect_stale(IsEmpty());
  EXPECT_THAT(leader().second.silent_collectors, IsEmpty());
}

TEST_F(LateReports, ALeaderThatAloneHearsTheCollectorsLateHandsOver) {
  delay(kCollectors, std::array{leader().first});
  expect_stale(IsEmpty());
}

TEST_F(LateReports, TheLeadStaysIfEveryReplicaHearsThemLate) {
  const Token term = leader().second.term;
  delay(kCollectors, replicas_);
  wait(5s);
  EXPECT_EQ(leader().second.term, term);
}

TEST_F(LateReports, LateAnswersMakeNoHostStale) {
  delay(kCollectors, std::array{host(0)});
  expect_stale(IsEmpty());
}

}  // namespace
}  // namespace heliostat::operating
