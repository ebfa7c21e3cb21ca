#include "protocol/report_routes.h"

#include <gtest/gtest.h>

namespace heliostat {
namespace {

class ReportRoutes : public testing::Test {
 protected:
  static constexpr std::size_t kBurstRows = 60;

  static Fabric with_budget() {
    Fabric fabric;
    fabric.rehearsal.packet_budget = 25'000;
    return fabric;
  }

  // How many of a second's reports may go to the leader.
  int direct_in_a_second(Duration gap, std::size_t rows) {
    int direct = 0;
    for (const Time end = now_ + 1s; now_ < end; now_ += gap) direct += allowance_.spend(now_, rows) ? 1 : 0;
    return direct;
  }

  Site site_{with_budget(), {4096, 50, 6}};
  DirectAllowance allowance_{site_, HostId(0)};
  Time now_{1000s};
};

TEST_F(ReportRoutes, AQuietHostSendsEveryReportToTheLeader) { EXPECT_EQ(direct_in_a_second(10ms, 1), 100); }

TEST_F(ReportRoutes, ABusyHostSendsOnlyItsBursts) {
  direct_in_a_second(1ms, 1);
  EXPECT_EQ(direct_in_a_second(1ms, 1), 0);
  EXPECT_TRUE(allowance_.spend(now_, kBurstRows));
  EXPECT_TRUE(allowance_.spend(now_, kBurstRows));
}

TEST_F(ReportRoutes, EndlessBurstsKeepToAFifthOfTheBudget) {
  direct_in_a_second(1ms, kBurstRows);
  EXPECT_EQ(direct_in_a_second(1ms, kBurstRows), 25'000 / 5 / 50);
}

TEST_F(ReportRoutes, ManyHostsLeaveTheLeaderAloneAndNoBudgetLeavesTheShardsOut) {
  EXPECT_TRUE(reports_to_leader(site_) && uses_planner_shards(site_));
  const Site large(with_budget(), {4096, 865, 21});
  EXPECT_TRUE(!reports_to_leader(large) && uses_planner_shards(large));
  const Site local({}, {4096, 16, 2});
  EXPECT_TRUE(reports_to_leader(local) && !uses_planner_shards(local));
}

}  // namespace
}  // namespace heliostat
