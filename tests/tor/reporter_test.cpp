// A ToR host's reports, under the settings that send them some other way.
#include <gmock/gmock.h>

#include "emulation/host/tor_host.h"
#include "protocol/report_routes.h"
#include "support/driver.h"

namespace heliostat {
namespace {

using testing::IsEmpty;

constexpr NodeId kOwnCollector{Role::kCollector, 0};
constexpr NodeId kFeeder{Role::kClient, 0};
constexpr ReplicaId kLeading(3);
constexpr std::size_t kHostTors = 32;

// A host at which the first ToRs have just come to need circuits to half of the other host's ToRs.
class BusyHost {
 public:
  explicit BusyHost(std::int64_t packet_budget, std::size_t senders = kHostTors, Duration since = 10ms)
      : site_(fabric_with(packet_budget), {2 * kHostTors, 2, 2}) {
    driver.deliver(kOwnCollector, ReportsHeard{kLeading});
    driver.deliver(kFeeder, IngressRequest{IngressHello{.feed = 1, .asked_at = kStart}});
    driver.wait(1ms);
    driver.out.messages.clear();
    ArrivalBatch batch{
        .feed = 1, .host = Incarnation(1), .sequence = 1, .trace_start = kStart, .read_at = 1ms};
    for (const TorId src : id_range<TorId>(0, senders)) {
      for (const TorId dst : id_range<TorId>(kHostTors, kHostTors * 3 / 2))
        batch.edges.push_back({src, dst, 0s, gbps(60)});
    }
    driver.deliver(kFeeder, IngressRequest{std::move(batch)});
    driver.wait(since);
  }

 private:
  static Fabric fabric_with(std::int64_t packet_budget) {
    Fabric fabric = tiny_fabric();
    fabric.tors = 2 * kHostTors;
    fabric.rehearsal.packet_budget = packet_budget;
    return fabric;
  }

  Site site_;

 public:
  Driver driver{make_tor_host(site_, HostId(0), {kStart, Incarnation(1)})};
};

TEST(Reporter, TellsTheLeaderItselfIfThePacketBudgetHasRoom) {
  BusyHost host(25'000, 1);
  EXPECT_TRUE(take_sent<Reports>(host.driver.out, node_of(kLeading)).at(0).urgent);
}

TEST(Reporter, TellsTheLeaderOfABurstUnderAnyBudget) {
  BusyHost host(1'000);
  EXPECT_TRUE(take_sent<Reports>(host.driver.out, node_of(kLeading)).at(0).urgent);
}

TEST(Reporter, TellsOnlyItsCollectorUnderATightPacketBudget) {
  BusyHost host(1'000, 1);
  EXPECT_THAT(take_sent<Reports>(host.driver.out, node_of(kLeading)), IsEmpty());
  EXPECT_TRUE(take_sent<Reports>(host.driver.out, kOwnCollector).at(0).urgent);
}

// Twice as many would leave the larger fabric's leader too little time to read their rows.
TEST(Reporter, SendsFewerUrgentReportsInAFabricThatFillsTheLeader) {
  const auto most_in_a_second = [](std::size_t tors) {
    Fabric fabric;
    fabric.tors = tors;
    const Site site(fabric, Layout::for_one_machine(tors));
    int reports = 0;
    for (Time due = kStart; due < kStart + 1s; due = next_urgent_report(site, due, due)) ++reports;
    return reports;
  };
  EXPECT_EQ(most_in_a_second(4096), 4000);
  EXPECT_EQ(most_in_a_second(16'384), 2000);
}

TEST(Reporter, SearchesEveryCollectorForOneThatHearsTheLeader) {
  constexpr NodeId kLast{Role::kCollector, 7};
  const Site site(tiny_fabric(), {8, 2, 8});
  Driver host(make_tor_host(site, HostId(0), {kStart, Incarnation(1)}));
  for (int period = 0; period < 200; ++period) {
    host.deliver(kOwnCollector, ReportsHeard{.cut_off = true});
    host.wait(site.fabric.control.report_period);
  }
  EXPECT_THAT(take_sent<Reports>(host.out, kLast), testing::Not(IsEmpty()));
}

TEST(Reporter, CopiesUrgentReportsToTheLeaderAndSaysSoInLaterOnes) {
  BusyHost host(0);
  const std::vector<Reports> direct = take_sent<Reports>(host.driver.out, node_of(kLeading));
  const std::vector<Reports> all = take_sent<Reports>(host.driver.out, kOwnCollector);
  ASSERT_EQ(std::ssize(direct), std::ranges::count(all, true, &Reports::urgent));
  EXPECT_EQ(direct.at(0).rows.size(), kHostTors);
  EXPECT_EQ(direct.at(0).stamp.sequence, all.at(0).stamp.sequence);
  EXPECT_TRUE(all.at(0).copied);
  EXPECT_FALSE(all.at(1).urgent);
  EXPECT_EQ(all.at(1).told_others, direct.at(0).stamp.sequence);
}

TEST(Reporter, CopiesPeriodicReportsOnlyWhileItsCollectorIsSilent) {
  BusyHost host(0);
  const auto periodic_copies = [&] {
    return std::ranges::count(take_sent<Reports>(host.driver.out, node_of(kLeading)), false,
                              &Reports::urgent);
  };
  for (int period = 0; period < 5; ++period) {
    host.driver.deliver(kOwnCollector, ReportsHeard{kLeading});
    host.driver.wait(10ms);
  }
  EXPECT_EQ(periodic_copies(), 0);
  host.driver.wait(50ms);
  EXPECT_GE(periodic_copies(), 3);
}

TEST(Reporter, HasItsCollectorPassOnAtOnceWhatTheLeaderMayHaveMissed) {
  BusyHost host(25'000, 1, 2ms);
  ASSERT_TRUE(take_sent<Reports>(host.driver.out, node_of(kLeading)).at(0).urgent);
  host.driver.out.messages.clear();
  host.driver.disconnect(node_of(kLeading));
  const Reports again = take_sent<Reports>(host.driver.out, kOwnCollector).at(0);
  EXPECT_TRUE(again.urgent);
  EXPECT_FALSE(again.copied);
}

TEST(Reporter, DoesNotGoRoundCollectorsThatAreAllSlow) {
  Fabric fabric = tiny_fabric();
  fabric.control.stale_after = 100ms;
  const Site site(fabric, {8, 2, 8});
  Driver host(make_tor_host(site, HostId(0), {kStart, Incarnation(1)}));
  std::set<NodeId> called;
  for (int answer = 0; answer < 50; ++answer) {
    host.wait(50ms);
    for (const Envelope& sent : std::exchange(host.out.messages, {})) {
      if (sent.peer.role != Role::kCollector) continue;
      if (!std::get<Reports>(sent.message).rows.empty()) called.insert(sent.peer);
      if (sent.peer != kOwnCollector) host.deliver(sent.peer, ReportsHeard{kLeading});
    }
  }
  EXPECT_EQ(called.size(), 2);
}

// A host with no traffic, whose collector answers each report until it is silenced.
class IdleHost {
 public:
  explicit IdleHost(Duration stale_after) : site_(fabric_with(stale_after), {8, 2, 2}) { run(10s); }

  // Returns when each report with rows was sent, and to which collector.
  std::vector<std::pair<Time, NodeId>> run(Duration span, bool answers = true) {
    std::vector<std::pair<Time, NodeId>> sent;
    for (const Time end = driver.now + span; driver.now < end; driver.wait(1ms)) {
      for (const Envelope& each : std::exchange(driver.out.messages, {})) {
        const auto* reports = std::get_if<Reports>(&each.message);
        if (reports == nullptr || reports->rows.empty() || each.peer.role != Role::kCollector) continue;
        sent.emplace_back(reports->stamp.sent_at, each.peer);
        told_of_traffic |= !reports->rows.pairs.empty() || reports->rows[0].remainder > Rate();
        if (answers) driver.deliver(each.peer, ReportsHeard{});
      }
    }
    return sent;
  }

 private:
  static Fabric fabric_with(Duration stale_after) {
    Fabric fabric = tiny_fabric();
    fabric.control.stale_after = stale_after;
    return fabric;
  }

  Site site_;

 public:
  Driver driver{make_tor_host(site_, HostId(0), {kStart, Incarnation(1)})};
  bool told_of_traffic = false;
};

TEST(Reporter, AnIdleHostReportsLessOftenAsFarAsItsRowsStayFresh) {
  for (const auto& [stale_after, gap] : {std::pair{40ms, 10ms}, {60ms, 20ms}, {100ms, 30ms}, {400ms, 30ms}}) {
    const auto sent = IdleHost(stale_after).run(1s);
    ASSERT_GT(sent.size(), 1);
    for (std::size_t i = 1; i < sent.size(); ++i) EXPECT_EQ(sent[i].first - sent[i - 1].first, gap);
  }
}

TEST(Reporter, AnIdleHostLeavesASilentCollectorBeforeItsRowsAreStale) {
  for (const Duration stale_after : {40ms, 60ms, 90ms, 100ms}) {
    IdleHost host(stale_after);
    const Time answered = host.run(1s).back().first;
    const auto sent = host.run(1s, false);
    const auto moved = std::ranges::find(sent, NodeId{Role::kCollector, 1}, &std::pair<Time, NodeId>::second);
    ASSERT_NE(moved, sent.end());
    EXPECT_LE(moved->first - answered, stale_after);
  }
}

TEST(Reporter, AnIdleHostThatHasJustMovedIsQuietAndStillLeavesInTime) {
  IdleHost host(100ms);
  host.driver.disconnect(kOwnCollector);
  host.run(100ms);
  const auto answered = host.run(300ms);
  EXPECT_EQ(answered.size(), 10);
  const auto sent = host.run(1s, false);
  const auto moved =
      std::ranges::find_if(sent, [&](const auto& each) { return each.second != answered.back().second; });
  ASSERT_NE(moved, sent.end());
  EXPECT_LE(moved->first - answered.back().first, 90ms);
}

TEST(Reporter, TellsOfLightTrafficWithinAPeriodAndThenOnlyKeepsItsRowsFresh) {
  for (Duration phase = 0ms; phase < 30ms; phase += 10ms) {
    IdleHost host(100ms);
    host.run(phase);
    host.driver.deliver(kFeeder, IngressRequest{IngressHello{.feed = 1, .asked_at = host.driver.now}});
    ArrivalBatch batch{
        .feed = 1, .host = Incarnation(1), .sequence = 1, .trace_start = host.driver.now, .read_at = 1ms};
    batch.edges.push_back({TorId(0), TorId(6), 0s, gbps(5)});
    host.driver.deliver(kFeeder, IngressRequest{std::move(batch)});
    host.run(13ms);
    EXPECT_TRUE(host.told_of_traffic);
    host.run(300ms);
    EXPECT_EQ(host.run(300ms).size(), 10);
  }
}

TEST(Reporter, MakesANewCollectorPassOnEveryRow) {
  BusyHost host(0);
  const std::uint64_t last = take_sent<Reports>(host.driver.out, kOwnCollector).back().stamp.sequence;
  host.driver.disconnect(kOwnCollector);
  EXPECT_GT(take_sent<Reports>(host.driver.out, {Role::kCollector, 1}).at(0).told_others, last);
}

}  // namespace
}  // namespace heliostat
