// What a collector sends to the leader while every ToR's demand changes in every period.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "collector/update_reader.h"
#include "control/collector/collector.h"
#include "support/driver.h"

namespace heliostat {
namespace {

struct Flood {
  std::int64_t packets = 0;  // In its one second, from all collectors.
  Duration longest_silence{};
  bool newest_arrived = false;
};

// As `cluster init` sets it up for 4,096 ToRs on many machines, where host 0 has a quarter of them.
Flood flood(std::int64_t budget, std::size_t packet_bytes) {
  constexpr NodeId kReplica = node_of(ReplicaId(0));
  constexpr int kPeriods = 100;
  constexpr std::int64_t kCollectors = 4;
  Fabric fabric;
  fabric.control.stale_after = 100ms;
  Site site(fabric, {.tors = fabric.tors, .hosts = kCollectors, .collectors = kCollectors});
  site.packet_budget = budget;
  Driver collector(make_collector(site, {kStart, Incarnation(9)}));
  collector.size_packets(kReplica, packet_bytes);
  const auto rate_in = [](int period) { return gbps(100) * (1 + period % 7); };
  for (int period = 0; period < kPeriods; ++period) {
    std::vector<DemandRow> rows;
    for (const TorId tor : site.layout.tors_of(HostId(0))) {
      DemandRow& row = rows.emplace_back(DemandRow{.src = tor});
      for (int pair = 0; pair < 32; ++pair) row.pairs.push_back({TorId(2000 + pair), rate_in(period)});
    }
    collector.deliver(kReplica, DemandInterest{.leading = true});
    collector.deliver(node_of(HostId(0)),
                      Reports{.stamp = {Incarnation(1), period + 1U}, .rows = packed(rows)});
    collector.wait(fabric.control.report_period);
  }
  collector.wait(fabric.control.stale_after / 2);

  Flood result;
  UpdateReader reader;
  Time last = kStart;
  for (const DemandUpdate& update : take_sent<DemandUpdate>(collector.out, kReplica)) {
    std::string encoded;
    encode_message(update, encoded);
    if (update.sent_at < kStart + 1s)
      result.packets += kCollectors * static_cast<std::int64_t>(1 + (encoded.size() / packet_bytes));
    result.longest_silence =
        std::max(result.longest_silence, update.sent_at - std::exchange(last, update.sent_at));
    if (const std::vector<DemandRow> rows = reader.take(update); !rows.empty())
      result.newest_arrived = Rate(rows.back().pairs[0].rate) == rate_in(kPeriods - 1);
  }
  return result;
}

TEST(UpdatePace, RowsMergeUntilTheyFitTheBudget) {
  EXPECT_GT(flood(0, 1448).packets, 25'000);
  const Flood paced = flood(25'000, 1448);
  EXPECT_LT(paced.packets, 25'000 * 6 / 10);
  EXPECT_GT(paced.packets, 25'000 * 4 / 10);
  EXPECT_TRUE(paced.newest_arrived);
}

TEST(UpdatePace, RowsThatFitAreNotHeld) { EXPECT_LE(flood(25'000, 8948).longest_silence, 5ms); }

TEST(UpdatePace, NoBudgetIsLowEnoughToMakeRowsStale) {
  const Flood starved = flood(100, 1448);
  EXPECT_LT(starved.longest_silence, 50ms);
  EXPECT_TRUE(starved.newest_arrived);
}

// Bug 95. `cluster init` allows no such budget, but a later edit can.
TEST(UpdatePace, ABudgetTooSmallForFreshRowsIsKeptToo) {
  const std::int64_t packets = flood(5'000, 1448).packets;
  EXPECT_LE(packets, 5'000);
}

// Expected to fail: what is left of bug 95.
TEST(UpdatePace, SoIsOneTooSmallForAnyRows) {
  const std::int64_t packets = flood(100, 1448).packets;
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(packets, 100), "packets");
}

}  // namespace
}  // namespace heliostat
