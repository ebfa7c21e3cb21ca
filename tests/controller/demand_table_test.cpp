#include "control/controller/live/demand_table.h"

#include <gmock/gmock.h>

#include "protocol/row_changes.h"
#include "support/driver.h"

namespace heliostat {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr Incarnation kOldBoot(7);
constexpr Incarnation kNewBoot(3);

class DemandTableTest : public testing::Test {
 protected:
  // An update in which every ToR of host 0 sends `rate_gbps` to ToR 6, or only an age if that is 0.
  void update(std::uint32_t collector, ReportStamp stamp, std::int64_t rate_gbps, bool whole = false) {
    stamp.sent_at = now_;
    DemandUpdate update{.collector = Incarnation(1), .sequence = ++sequences_.at(collector)};
    update.whole = whole || update.sequence == 1;
    for (const TorId tor : site_.layout.tors_of(HostId(0))) {
      if (rate_gbps == 0) break;
      put_whole_row(DemandRow{.src = tor, .pairs = {{TorId(6), gbps(rate_gbps)}}}.view(), stamp.sequence,
                    update.changes);
    }
    update.stamps = {{HostId(0), stamp}};
    update.ages = {{HostId(0), stamp}};
    table_.take(now_, collector, update);
  }

  // The same as a change to ToR 1's row of the report `earlier`.
  void change(std::uint64_t earlier, ReportStamp stamp, std::int64_t rate_gbps) {
    stamp.sent_at = now_;
    DemandUpdate update{.collector = Incarnation(1), .sequence = ++sequences_[0]};
    put_row_change({}, earlier, DemandRow{.src = TorId(1), .pairs = {{TorId(6), gbps(rate_gbps)}}}.view(),
                   stamp.sequence, update.changes);
    update.stamps = {{HostId(0), stamp}};
    update.ages = {{HostId(0), stamp}};
    table_.take(now_, 0, update);
  }

  void wait(Duration span) {
    now_ += span;
    table_.advance(now_, true, out_, [&](HostId) { return reached_; });
  }

  // The first so many hosts report for `span` that they have lost these spines.
  std::vector<SpineId> dead_after(Duration span, const std::vector<std::vector<SpineId>>& lost_by_host) {
    for (const Time end = now_ + span; now_ < end; wait(site_.fabric.control.report_period)) {
      DemandUpdate update{.collector = Incarnation(1), .sequence = ++sequences_[0], .whole = true};
      for (const HostId host : id_range<HostId>(0, lost_by_host.size())) {
        Reports reports{.stamp = {kNewBoot, update.sequence, now_}};
        for (const TorId tor : site_.layout.tors_of(host)) reports.rows.add(DemandRow{.src = tor}.view());
        table_.take(now_, host, reports);
        const OrderProgress progress{.lost_spines = lost_by_host[host.value]};
        update.ages.push_back({.host = host, .stamp = reports.stamp, .progress = progress});
      }
      table_.take(now_, 0, update);
    }
    std::vector<SpineId> dead;
    for (const auto& [spine, first, last] : table_.faults()) {
      if (spine && first == TorId(0) && last == TorId(site_.fabric.tors - 1)) dead.push_back(*spine);
    }
    return dead;
  }

  // What a new leader would make of the table.
  std::string explanation() {
    Wiring wiring(site_.fabric);
    wiring.apply({SpineId(2), TorId(1), TorId(6)});
    const std::unique_ptr<Planner> planner = make_planner(site_.fabric, wiring, now_);
    table_.feed(now_, planner.get());
    table_.feed(now_, nullptr);
    return planner->explain(now_, TorId(1), TorId(6)).text;
  }

  // What a new leader would say of a circuit that ToR 1 sends on.
  bool counts_as_dead() { return explanation().contains("dead ToR"); }

  std::vector<HostId> stale_hosts() {
    ControllerStatus status;
    table_.describe(now_, status);
    return status.stale_hosts;
  }

  Site site_{tiny_fabric(), kTinyLayout};
  DemandTable table_{site_};
  Time now_ = kStart;
  Outbox out_;
  std::optional<bool> reached_ = false;  // By the switches.
  std::array<std::uint64_t, 2> sequences_{};
};

TEST_F(DemandTableTest, ASpineThatDiesWhileOneHostReportsIsDead) {
  const std::vector spine{SpineId(1)};
  EXPECT_THAT(dead_after(1s, {spine, {}}), IsEmpty());
  EXPECT_EQ(dead_after(1s, {spine}), spine);
}

TEST_F(DemandTableTest, AHostThatHasJustStartedRevivesNoSpine) {
  const std::vector spine{SpineId(1)};
  EXPECT_EQ(dead_after(1s, {spine}), spine);
  EXPECT_EQ(dead_after(site_.fabric.control.quiet_after, {spine, {}}), spine);
  EXPECT_THAT(dead_after(1s, {spine, {}}), IsEmpty());
}

TEST_F(DemandTableTest, AChangeMayStartFromARowThatCameAnotherWay) {
  update(0, {kNewBoot, 1}, 73);
  table_.take(
      now_, HostId(0),
      Reports{.stamp = {kNewBoot, 2}, .rows = packed({{.src = TorId(1), .pairs = {{TorId(5), gbps(9)}}}})});
  change(1, {kNewBoot, 2}, 50);
  EXPECT_EQ(table_.rate(TorId(1), TorId(6)), Rate());
  change(2, {kNewBoot, 3}, 60);
  EXPECT_EQ(table_.rate(TorId(1), TorId(5)), gbps(9));
  EXPECT_EQ(table_.rate(TorId(1), TorId(6)), gbps(60));
}

TEST_F(DemandTableTest, AChangeToARowThatIsMissingKeepsNoHostFreshUntilAllIsSentAgain) {
  update(0, {kNewBoot, 1}, 73);
  wait(30ms);
  change(2, {kNewBoot, 3}, 60);
  EXPECT_EQ(table_.rate(TorId(1), TorId(6)), gbps(73));
  out_.messages.clear();
  wait(20ms);
  EXPECT_THAT(stale_hosts(), ElementsAre(HostId(0)));
  EXPECT_TRUE(take_sent<DemandInterest>(out_, {Role::kCollector, 0}).at(0).wants_whole);
  update(0, {kNewBoot, 3}, 60, true);
  EXPECT_THAT(stale_hosts(), IsEmpty());
  EXPECT_EQ(table_.rate(TorId(1), TorId(6)), gbps(60));
}

TEST_F(DemandTableTest, RowsOfAnotherBootDoNotReplaceThoseOfALiveOne) {
  update(0, {kNewBoot, 1}, 73);
  update(1, {kOldBoot, 900}, 291);
  EXPECT_THAT(explanation(), testing::HasSubstr("73"));
}

TEST_F(DemandTableTest, EveryRowOfTheFollowedBootHeardDirectlyKeepsAHostFresh) {
  const auto report = [&](ReportStamp stamp, std::size_t tors) {
    stamp.sent_at = now_;
    Reports reports{.stamp = stamp, .copied = true};
    for (const TorId tor : id_range<TorId>(0, tors)) reports.rows.add({.src = tor});
    table_.take(now_, HostId(0), reports);
  };
  update(0, {kNewBoot, 1}, 73);
  wait(50ms);
  report({kOldBoot, 900}, 4);
  report({kNewBoot, 2}, 3);
  EXPECT_THAT(stale_hosts(), ElementsAre(HostId(0)));
  report({kNewBoot, 3}, 4);
  wait(30ms);
  EXPECT_THAT(stale_hosts(), IsEmpty());
  wait(20ms);
  EXPECT_THAT(stale_hosts(), ElementsAre(HostId(0)));
}

TEST_F(DemandTableTest, AnOldBootOrReportDoesNotKeepAHostFresh) {
  update(0, {kNewBoot, 50}, 73);
  wait(30ms);
  update(1, {kOldBoot, 900}, 0);
  update(1, {kNewBoot, 20}, 0);
  wait(20ms);
  EXPECT_THAT(stale_hosts(), ElementsAre(HostId(0)));
}

TEST_F(DemandTableTest, AfterAQuickRestartTheHostIsStaleUntilTheNewBootsRowsHaveBeenSentAgain) {
  update(0, {kOldBoot, 900}, 291);
  update(0, {kNewBoot, 1}, 73);
  wait(50ms);
  update(0, {kNewBoot, 6}, 0);
  EXPECT_THAT(stale_hosts(), ElementsAre(HostId(0)));
  out_.messages.clear();
  wait(20ms);
  EXPECT_TRUE(take_sent<DemandInterest>(out_, {Role::kCollector, 0}).at(0).wants_whole);
  update(0, {kNewBoot, 8}, 73, true);
  EXPECT_THAT(stale_hosts(), IsEmpty());
  EXPECT_THAT(explanation(), testing::HasSubstr("73"));
}

TEST_F(DemandTableTest, ANewPlannerKnowsThatAHostsLeaseHasRunOut) {
  update(0, {kNewBoot, 1}, 73);
  wait(0ms);
  wait(900ms);
  EXPECT_FALSE(counts_as_dead());
  wait(130ms);
  EXPECT_TRUE(counts_as_dead());
}

TEST_F(DemandTableTest, OnlyASwitchCanSayThatAHostIsGone) {
  update(0, {kNewBoot, 1}, 73);
  for (const std::optional<bool> reached : {std::optional<bool>(), std::optional(true)}) {
    reached_ = reached;
    wait(5s);
    EXPECT_FALSE(counts_as_dead());
  }
  reached_ = false;
  wait(300ms);
  EXPECT_FALSE(counts_as_dead());
  wait(500ms);
  EXPECT_TRUE(counts_as_dead());
  reached_ = true;
  wait(10ms);
  EXPECT_THAT(explanation(), testing::HasSubstr("73"));
}

TEST_F(DemandTableTest, ALeaseIsTimedAfreshForAHostThatCameBack) {
  for (const std::uint64_t report : {1, 2}) {
    update(0, {kNewBoot, report}, 73);
    wait(0ms);
    wait(report == 1 ? 1100ms : 900ms);
  }
  EXPECT_THAT(explanation(), testing::HasSubstr("73"));
}

TEST_F(DemandTableTest, ACollectorWhoseConnectionBrokeIsAskedEveryPeriod) {
  update(0, {kNewBoot, 1}, 73);
  wait(10ms);
  out_.messages.clear();
  table_.disconnected(0);
  for (int period = 0; period < 3; ++period) wait(10ms);
  EXPECT_THAT(take_sent<DemandInterest>(out_, {Role::kCollector, 0}), testing::SizeIs(3));
}

// One host has all the ToRs, and each sends to the next.
class LargeDemandTableTest : public testing::Test {
 protected:
  static constexpr std::size_t kLargeTors = 1024;

  static Site large_site() {
    Fabric fabric;
    fabric.tors = kLargeTors;
    Layout layout = Layout::for_one_machine(kLargeTors);
    layout.hosts = layout.collectors = 1;
    return {fabric, layout};
  }
  static DemandRow row_of(TorId src, std::int64_t rate_gbps) {
    return {.src = src, .pairs = {{TorId((src.value + 1) % kLargeTors), gbps(rate_gbps)}}};
  }

  void SetUp() override { table_.advance(now_, false, out_); }

  [[nodiscard]] DemandUpdate whole_update(std::uint64_t sequence, std::int64_t rate_gbps) const {
    const ReportStamp stamp{kNewBoot, sequence, now_};
    DemandUpdate update{.collector = Incarnation(1), .sequence = sequence, .whole = true};
    for (const TorId tor : id_range<TorId>(0, kLargeTors))
      put_whole_row(row_of(tor, rate_gbps).view(), sequence, update.changes);
    update.stamps = {{HostId(0), stamp}};
    update.ages = {{HostId(0), stamp}};
    return update;
  }
  [[nodiscard]] Rate last_rate() const { return table_.rate(TorId(kLargeTors - 1), TorId(0)); }

  const Site site_ = large_site();
  DemandTable table_{site_};
  Time now_ = Time(1s);
  Outbox out_;
};

TEST_F(LargeDemandTableTest, AFollowerTakesAnUpdateOverSeveralTurnsAndOnlyThenCountsTheHostFresh) {
  table_.take_in_slices(now_, 0, whole_update(1, 100));
  int turns = 1;
  for (; table_.advance(now_, false, out_) == now_; ++turns) EXPECT_TRUE(table_.stale(HostId(0)));
  EXPECT_GT(turns, 2);
  EXPECT_FALSE(table_.stale(HostId(0)));
  EXPECT_EQ(last_rate(), gbps(100));
}

TEST_F(LargeDemandTableTest, ANewLeaderHasEveryUpdateThatCameBeforeItLed) {
  table_.take_in_slices(now_, 0, whole_update(1, 100));
  table_.take_in_slices(now_, 0, whole_update(2, 200));
  table_.advance(now_, false, out_);
  table_.advance(now_, true, out_);
  EXPECT_EQ(last_rate(), gbps(200));
}

TEST_F(LargeDemandTableTest, ACollectorsChangeStartsFromARowOfABurstThatIsNotYetFiled) {
  table_.take(now_, 0, whole_update(1, 100));
  Reports burst{.stamp = {kNewBoot, 2, now_}, .urgent = true, .burst = true};
  for (const TorId tor : id_range<TorId>(0, kLargeTors)) burst.rows.add(row_of(tor, 300).view());
  table_.take(now_, HostId(0), std::move(burst));
  EXPECT_EQ(last_rate(), gbps(300));

  DemandRow changed = row_of(TorId(5), 300);
  changed.remainder = gbps(7);
  DemandUpdate update{.collector = Incarnation(1), .sequence = 2};
  put_row_change(row_of(TorId(5), 300).view(), 2, changed.view(), 3, update.changes);
  update.stamps = {{HostId(0), {kNewBoot, 3, now_}}};
  table_.take(now_, 0, update);
  EXPECT_TRUE(table_.peaks().has_traffic());
  EXPECT_EQ(table_.rate(TorId(5), TorId(6)), gbps(300));
  EXPECT_EQ(table_.row(TorId(5)).remainder, gbps(7));
}

}  // namespace
}  // namespace heliostat
