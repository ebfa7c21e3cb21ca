#include "runtime/net/budget_gauge.h"

#include <gtest/gtest-spi.h>

#include <deque>

#include "live/live_fixture.h"
#include "runtime/net/link_rules.h"

namespace heliostat {
namespace {

constexpr std::int64_t kBudget = 25'000;

// The most packets that a leader takes in any second. Its 16 switches and 4 followers write whenever their
// pace allows, and hear of its restraint a little late. From the second second on, so many packets of rows
// come too.
std::int64_t busiest_second(std::int64_t of_rows, bool restraining) {
  constexpr Duration kStep = 50us;
  constexpr PacketBudget kShared{kBudget, 48, 5};
  const Fabric fabric{.consensus = {.election_timeout = 70ms}};
  std::vector<Pace> paces(16, Pace(kShared, fabric, Role::kSwitch, Role::kController));
  paces.resize(20, Pace(kShared, fabric, Role::kController, Role::kController));
  BudgetGauge gauge(kBudget);
  std::deque<std::int64_t> totals(1s / kStep);
  std::deque<std::int64_t> restraints(10ms / kStep);
  std::int64_t writes = 0;
  std::int64_t most = 0;
  for (Time now(100s); now < Time(104s); now += kStep) {
    for (Pace& pace : paces) {
      pace.restrain(restraining ? restraints.front() : 0);
      if (now < pace.due(true)) continue;
      pace.wrote(now);
      ++writes;
    }
    const std::int64_t total = writes + std::max<std::int64_t>(of_rows * (now - Time(101s)) / 1s, 0);
    if (gauge.due(now)) gauge.count(now, {.in = static_cast<std::uint64_t>(total)});
    most = std::max(most, total - totals.front());
    totals.push_back(total);
    totals.pop_front();
    restraints.push_back(gauge.restraint_percent());
    restraints.pop_front();
  }
  return most;
}

TEST(BudgetGauge, SmallWritesMakeRoomForRows) {
  for (const std::int64_t of_rows : {9'000, 12'000, 16'000}) {
    EXPECT_GT(busiest_second(of_rows, false), kBudget);
    EXPECT_LE(busiest_second(of_rows, true), kBudget);
  }
}

TEST(BudgetGauge, NothingSlowsWhileThereIsRoom) {
  EXPECT_EQ(busiest_second(3'000, true), busiest_second(3'000, false));
}

using BudgetedReplica = NetworkTest;

// A client, which is not paced, takes up the budget.
TEST_F(BudgetedReplica, ItsPeersLearnOfTheirPacketsSizeAndSlowDownOnceItIsOverBudget) {
  constexpr NodeId kReplica = node_of(ReplicaId(0));
  cluster_.packet_budget = 200;
  const Duration gap = write_gap(cluster_, cluster_.site->fabric, Role::kController);
  Endpoint& collector = start(kCollector);
  Endpoint& replica = start(kReplica);
  Endpoint& client = start(kClient);
  std::size_t packet_bytes = 0;
  collector.transport->handlers.sized_packets = [&](NodeId /*peer*/, std::size_t bytes) {
    packet_bytes = bytes;
  };
  const auto flood_for = [&](Duration span) {
    const Time end = clock_now() + span;
    return eventually([&] {
      for (int write = 0; write < 20; ++write) {
        client.transport->send(kReplica, RecordRequest{});
        client.transport->flush(clock_now());
      }
      replica.heard.clear();
      replica.transport->send(kCollector, DemandInterest{});
      collector.transport->send(kReplica, DemandUpdate{});
      return clock_now() > end && collector.heard.size() > 1;
    });
  };
  ASSERT_TRUE(flood_for(20 * gap));
  EXPECT_GT(packet_bytes, 0);
  const std::uint64_t writes = collector.counters().writes;
  const Time began = clock_now();
  ASSERT_TRUE(flood_for(40 * gap));
  EXPECT_LE(collector.counters().writes - writes, (clock_now() - began) / (2 * gap) + Pace::kBurst);
}

using BudgetedHost = NetworkTest;

// Expected to fail: what is left of bug 95.
TEST_F(BudgetedHost, EmulatedTrafficKeepsToTheBudgetToo) {
  cluster_.packet_budget = 10;
  cluster_.local_sockets = false;
  Endpoint& spine = start(kSwitch);
  Endpoint& host = start(kHost);
  connect(host, spine);
  const std::uint64_t before = host.counters().packets.out;
  const Time began = clock_now();
  Frames frames{.sender = Incarnation(1), .sequence = 1};
  frames.traffic.static_frames.resize(300'000);
  host.transport->send(kSwitch, frames);
  const std::uint64_t heard = spine.counters().frames_in;
  ASSERT_TRUE(eventually([&] { return spine.counters().frames_in > heard; }));
  const auto allowed = static_cast<std::uint64_t>(cluster_.packet_budget * (1 + (clock_now() - began) / 1s));
  const std::uint64_t packets = host.counters().packets.out - before;
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(packets, allowed), "packets");
}

}  // namespace
}  // namespace heliostat
