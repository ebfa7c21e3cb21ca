#include "deploy/core_plan.h"

#include <gmock/gmock.h>

#include <numeric>
#include <set>

#include "live/live_fixture.h"
#include "runtime/net/link_rules.h"

namespace heliostat {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

Cluster cluster_with(std::size_t tors, NodeId node, std::string_view host) {
  Cluster cluster;
  cluster.site = std::make_shared<Site>(Fabric{.tors = tors}, live_layout(tors));
  cluster.members.push_back({.id = node, .address = {std::string(host), 1}});
  return cluster;
}

CoreShare plan(std::size_t tors, std::size_t core_count, NodeId node, std::string_view host = kLoopback) {
  std::vector<int> cores(core_count);
  std::iota(cores.begin(), cores.end(), 100);
  return cores_for(cluster_with(tors, node, host), node, cores);
}

TEST(CorePlan, KeepsWhatNoRetargetWaitsForToOnePool) {
  const std::vector<int> pool = plan(4096, 32, node_of(HostId(3))).bulk;
  EXPECT_THAT(pool, ElementsAre(100, 101, 102, 103, 104, 105, 106, 107, 108, 109));
  for (const NodeId node : {node_of(SpineId(47)), NodeId{Role::kCollector, 1}, NodeId{Role::kClient}})
    EXPECT_EQ(plan(4096, 32, node).loop, pool);
}

TEST(CorePlan, GivesReplicasAndThePlannerACoreEachAndAgentsTheRest) {
  EXPECT_THAT(plan(4096, 32, node_of(ReplicaId(0))).loop, ElementsAre(112));
  EXPECT_THAT(plan(4096, 32, node_of(ReplicaId(6))).helpers, ElementsAre(110, 111));
  EXPECT_THAT(plan(4096, 32, node_of(ReplicaId(4))).planner, ElementsAre(117));
  EXPECT_THAT(plan(4096, 32, node_of(HostId(0))).loop, ElementsAre(118));
  EXPECT_THAT(plan(4096, 32, node_of(SpineId(48))).loop, ElementsAre(126, 118));
  EXPECT_THAT(plan(16384, 32, node_of(SpineId(48))).loop, ElementsAre(118));
  EXPECT_THAT(plan(4096, 32, node_of(SpineId(53))).loop, ElementsAre(131, 123));
  EXPECT_THAT(plan(4096, 32, node_of(SpineId(59))).loop, ElementsAre(126, 121));
}

// Bug 4706.
TEST(CorePlan, LeavesHundredsOfHostsToTheScheduler) {
  Cluster cluster = cluster_with(4096, node_of(HostId(0)), kLoopback);
  cluster.site = std::make_shared<Site>(Fabric{.tors = 4096}, Layout{.tors = 4096, .hosts = 865});
  std::vector<int> cores(32);
  std::iota(cores.begin(), cores.end(), 0);
  const CoreShare share = cores_for(cluster, node_of(HostId(0)), cores);
  EXPECT_THAT(share.loop, IsEmpty());
  EXPECT_THAT(share.bulk, IsEmpty());
  EXPECT_GT(doze_period(cluster), 0s);
  EXPECT_EQ(doze_period(cluster_with(4096, node_of(HostId(0)), kLoopback)), 0s);
  cluster.members.front().address.host = "elsewhere";
  EXPECT_EQ(doze_period(cluster), 0s);
}

// Bug 4707.
TEST(Redials, HostsTogetherMakeNoMoreHoweverManyTheyAre) {
  for (const std::size_t hosts : {4, 100, 865}) {
    Roster roster;
    roster.unabridged_hosts = hosts;
    EXPECT_LE(1s * hosts / pause_between_dials(roster, Role::kTor, 0s), 4000);
    EXPECT_EQ(pause_between_dials(roster, Role::kController, 0s), 10ms);
  }
}

using CorePlanWithDevices = FolderTest;

TEST_F(CorePlanWithDevices, GivesEachSpineACoreForAllItsThreads) {
  Cluster cluster = cluster_with(4096, node_of(SpineId(48)), kLoopback);
  cluster.folder = folder_;
  write("devices.toml", "");
  std::vector<int> cores(32);
  std::iota(cores.begin(), cores.end(), 0);
  std::set<int> taken;
  for (const SpineId spine : cluster.site->fabric.spines(SpineKind::kDemandAware)) {
    const CoreShare share = cores_for(cluster, node_of(spine), cores);
    EXPECT_EQ(share.bulk, share.loop);
    EXPECT_EQ(share.devices, share.loop);
    EXPECT_TRUE(taken.insert(share.loop.at(0)).second);
  }
}

TEST(CorePlan, LeavesOtherClustersToTheScheduler) {
  EXPECT_THAT(plan(256, 32, node_of(HostId(0))).loop, IsEmpty());
  EXPECT_THAT(plan(4096, 16, node_of(HostId(0))).loop, IsEmpty());
  EXPECT_THAT(plan(4096, 128, node_of(HostId(0))).loop, IsEmpty());
  EXPECT_THAT(plan(4096, 32, node_of(HostId(0)), "rack-1.example").loop, IsEmpty());
}

TEST(CorePlan, OnlyALargeClusterOnOneMachineModeratesItsWakeups) {
  const auto period = [](std::size_t tors, NodeId node, std::string_view host = kLoopback) {
    return wakeup_period(cluster_with(tors, node, host), node);
  };
  EXPECT_GT(period(4096, node_of(HostId(0))), 0s);
  EXPECT_GT(period(4096, node_of(SpineId(48))), 0s);
  EXPECT_GT(period(4096, node_of(SpineId(47))), period(4096, node_of(SpineId(48))));
  EXPECT_GT(period(4096, {Role::kCollector, 0}), period(4096, node_of(HostId(0))));
  EXPECT_EQ(period(4096, node_of(ReplicaId(0))), 0s);
  EXPECT_EQ(period(256, node_of(HostId(0))), 0s);
  EXPECT_EQ(period(4096, node_of(SpineId(48)), "rack-1.example"), 0s);
}

TEST(CorePlan, CollectorsThatCarryUrgentReportsAreWokenAtOnce) {
  const NodeId collector{Role::kCollector, 0};
  Cluster cluster = cluster_with(4096, collector, kLoopback);
  auto site = std::make_shared<Site>(cluster.site->fabric, cluster.site->layout);
  site->packet_budget = 1'000;
  cluster.site = site;
  EXPECT_EQ(wakeup_period(cluster, collector), 0s);
}

}  // namespace
}  // namespace heliostat
