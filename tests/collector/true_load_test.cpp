// How long urgent rows wait in one collector that bears its share of `drift`, in the layouts of `cluster
// init`.
#include <gtest/gtest.h>

#include "base/random.h"
#include "control/collector/collector.h"
#include "protocol/row_changes.h"
#include "support/driver.h"

namespace heliostat {
namespace {

struct TrueLoad {
  Layout layout;
  Duration batch;
  Duration stale_after;
  std::size_t packet_bytes = 0;
};

class LoadedCollector {
 public:
  static constexpr NodeId kLeader = node_of(ReplicaId(0));

  explicit LoadedCollector(const TrueLoad& load) : site_(fabric_for(load), load.layout) {
    site_.packet_budget = 25'000;
    collector_.emplace(make_collector(site_, {kStart, Incarnation(9)}));
    collector_->size_packets(kLeader, load.packet_bytes);
    for (const TorId tor : id_range<TorId>(0, site_.fabric.tors)) {
      DemandRow& row = rows_.emplace_back(DemandRow{tor, gbps(1000), mib(128)});
      for (std::size_t pair = 0; pair < kPairs; ++pair) row.pairs.push_back(any_pair(pair));
    }
  }

  // Its own hosts report in every period. As many others send it the second copies of their urgent reports.
  void run(Duration span) {
    const std::size_t collectors = site_.layout.collectors;
    for (std::int64_t step = 0; step < span / 1ms; ++step) {
      if (step % 50 == 0) collector_->deliver(kLeader, DemandInterest{.leading = true});
      for (const HostId host : site_.layout.all_hosts()) {
        const bool own = host.value % collectors == 0;
        if (!own && host.value % collectors != 1) continue;
        if (own ? (step + (host.value / collectors)) % 10 == 0 : step == 0) report_all(host, own);
        report_changes(host, own);
      }
      collector_->wait(1ms);
      take_updates();
    }
  }

  // Both leave out the time in which the share that was saved up is spent.
  [[nodiscard]] Duration wait_at(std::size_t percent) {
    std::ranges::sort(waits_);
    return waits_.at(waits_.size() * percent / 100);
  }
  Duration longest_without_age{};  // Of host 0.

 private:
  static constexpr std::size_t kPairs = 8;
  static constexpr double kChangesPerMs = 0.037;  // Of each ToR.
  static constexpr Time kSettled = kStart + 500ms;

  static Fabric fabric_for(const TrueLoad& load) {
    Fabric fabric;
    fabric.tors = load.layout.tors;
    fabric.control.batch = load.batch;
    fabric.control.stale_after = load.stale_after;
    return fabric;
  }
  PairDemand any_pair(std::size_t place) {
    const std::size_t span = site_.fabric.tors / kPairs;
    return {TorId((place * span) + random_.below(span)), gbps(random_.between(65, 98))};
  }
  void send(HostId host, Reports reports) {
    reports.stamp = {Incarnation(1), ++sequence_, collector_->now};
    collector_->deliver(node_of(host), std::move(reports));
  }
  void report_all(HostId host, bool with_rows) {
    Reports reports;
    for (const TorId tor : site_.layout.tors_of(host)) {
      if (with_rows) reports.rows.add(rows_[tor.value].view());
    }
    send(host, std::move(reports));
  }
  void report_changes(HostId host, bool own) {
    Reports reports{.urgent = true, .twin = own ? Twin::kFirst : Twin::kSecond};
    for (const TorId tor : site_.layout.tors_of(host)) {
      if (!random_.chance(kChangesPerMs)) continue;
      const std::size_t place = random_.below(kPairs);
      rows_[tor.value].pairs[place] = any_pair(place);
      reports.rows.add(rows_[tor.value].view());
      if (own) changed_at_.try_emplace(tor, collector_->now);
    }
    if (!reports.rows.empty()) send(host, std::move(reports));
    take_updates();
  }
  void take_updates() {
    for (const DemandUpdate& update : take_sent<DemandUpdate>(collector_->out, kLeader)) {
      const bool counts = update.sent_at >= kSettled;
      const auto changes = split_row_changes(update.changes, site_.fabric.tors);
      for (const RowPatch& change : changes.value_or(std::vector<RowPatch>())) {
        const auto since = changed_at_.extract(change.src);
        if (since && counts) waits_.push_back(update.sent_at - since.mapped());
      }
      if (std::ranges::count(update.renewals, HostId(0), &AgeRenewal::host) == 0) continue;
      const Duration gap = update.sent_at - std::exchange(aged_at_, update.sent_at);
      if (counts) longest_without_age = std::max(longest_without_age, gap);
    }
    collector_->out.messages.clear();
  }

  Site site_;
  std::optional<Driver> collector_;
  Random random_{1};
  std::vector<DemandRow> rows_;
  std::uint64_t sequence_ = 0;
  std::map<TorId, Time> changed_at_;
  std::vector<Duration> waits_;
  Time aged_at_ = kStart;
};

class CollectorUnderTrueLoad : public testing::TestWithParam<TrueLoad> {};

TEST_P(CollectorUnderTrueLoad, KeepsNoRowWaitingBeyondABatch) {
  LoadedCollector collector(GetParam());
  collector.run(1500ms);
  EXPECT_LE(collector.wait_at(99), GetParam().batch);
  EXPECT_LE(collector.longest_without_age, GetParam().stale_after / 2);
}

INSTANTIATE_TEST_SUITE_P(
    Layouts, CollectorUnderTrueLoad,
    testing::Values(TrueLoad{{.tors = 16384, .hosts = 118, .collectors = 8}, 1365us, 371ms, 30'000},
                    TrueLoad{{.tors = 16384, .hosts = 118, .collectors = 8}, 1365us, 371ms, 1448},
                    TrueLoad{{.tors = 16384, .hosts = 431, .collectors = 15}, 1695us, 371ms, 30'000},
                    TrueLoad{{.tors = 4096, .hosts = 431, .collectors = 15}, 1695us, 101ms, 30'000},
                    TrueLoad{{.tors = 4096, .hosts = 431, .collectors = 15}, 1695us, 101ms, 1448},
                    TrueLoad{{.tors = 4096, .hosts = 4096, .collectors = 45}, 3106us, 101ms, 30'000},
                    TrueLoad{{.tors = 4096, .hosts = 4096, .collectors = 45}, 3106us, 101ms, 1448}));

}  // namespace
}  // namespace heliostat
