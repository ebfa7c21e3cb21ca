// What a host makes of its counters, and that a feeder which runs ahead shows it nothing early.
#include <gtest/gtest.h>

#include "base/random.h"
#include "emulation/feeders/feeder.h"
#include "emulation/host/emulated_driver.h"
#include "emulation/host/feed_counters.h"
#include "emulation/host/tor_host.h"
#include "support/driver.h"

namespace heliostat {
namespace {

constexpr int kWatchedTors = 8;
constexpr Time kWatchStart = kStart + 5077us;

TraceRow steady_row(int src, int dst, Rate rate, Duration duration, Duration start) {
  return {
      .start = start, .duration = duration, .bytes = rate * duration, .src = TorId(src), .dst = TorId(dst)};
}

// A feeder and a host, with no delay between them. It notes every row that the host reports.
class WatchedHost {
 public:
  using Row = std::tuple<Duration, int, bool, std::int64_t, std::vector<PairDemand>>;

  WatchedHost(const Site& site, const std::vector<TraceRow>& rows)
      : trace_(Trace::from_rows(rows, site.fabric.tors).value()),
        feeder_(site, HostId(0), trace_.rows(TorId(0), TorId(kWatchedTors)), kWatchStart),
        host_(make_tor_host(site, HostId(0), {kStart, Incarnation(1)})) {}

  void run_to(Duration end) {
    while (now_ < kWatchStart + end) {
      Outbox fed;
      Outbox out;
      Time next = feeder_runs ? feeder_.tick(now_, fed) : kNever;
      for (Envelope& sent : fed.messages) {
        if (!loses(sent.message)) host_->receive(now_, {}, std::move(sent.message), out);
      }
      next = std::min(next, host_->tick(now_, out));
      for (const Envelope& sent : out.messages) {
        if (const auto* told = std::get_if<Reports>(&sent.message)) note(sent.peer, *told);
        if (sent.peer.role != Role::kClient) continue;
        feeder_.receive(now_, node_of(HostId(0)), sent.message, fed);
        next = now_;
      }
      now_ = std::max(now_, next);
    }
  }

  // When ToR 0 first asked, after `since`, for a rate that `wanted` accepts.
  [[nodiscard]] Duration first_report(Duration since, auto&& wanted) const {
    for (const auto& [at, src, urgent, remainder, pairs] : reports) {
      if (src == 0 && at > since && wanted(pairs.empty() ? Rate() : Rate(pairs.front().rate)))
        return at - since;
    }
    return 1h;
  }

  std::vector<Row> reports;
  bool feeder_runs = true;
  std::function<bool(const Message&)> loses = [](const Message& /*message*/) { return false; };

 private:
  void note(NodeId collector, const Reports& told) {
    for (const RowView row : told.rows.views()) {
      reports.emplace_back(now_ - kWatchStart, row.src.value, told.urgent,
                           row.remainder.value + row.free_buffer.value,
                           std::vector(row.pairs.begin(), row.pairs.end()));
    }
    Outbox unused;
    if (!told.rows.empty()) host_->receive(now_, collector, ReportsHeard{}, unused);
  }

  Trace trace_;
  Feeder feeder_;
  std::unique_ptr<Node> host_;
  Time now_ = kStart;
};

class CounterReads : public testing::TestWithParam<int> {
 protected:
  std::vector<TraceRow> random_rows() {
    std::vector<TraceRow> rows(std::size_t{4} << random_.below(7));
    for (TraceRow& row : rows) {
      row = steady_row(static_cast<int>(random_.below(kWatchedTors)), 8 + static_cast<int>(random_.below(3)),
                       gbps(8 * random_.between(1, std::int64_t{2} << random_.below(5))),
                       1us * random_.between(1, std::int64_t{64} << random_.below(11)),
                       1us * random_.between(0, 100'000));
    }
    for (std::size_t row = 0; GetParam() % 3 == 0 && row < rows.size(); row += 2)
      rows[row].start = rows[row].start / 30ms * 30ms;  // Bursts.
    return rows;
  }

  Random random_{static_cast<std::uint64_t>(GetParam())};
  const Site site_{Fabric{.tors = 512}, {.tors = 512, .hosts = 512 / kWatchedTors}};
};

struct ShownRates : CounterListener {
  void read(Time /*end*/, std::span<const RateChange> changes) override {
    for (const RateChange& change : changes) {
      EXPECT_NE(change.before, change.after);
      EXPECT_EQ(std::exchange(rates[{change.src, change.dst}], change.after), change.before);
    }
  }
  std::map<std::pair<TorId, TorId>, ShortRate> rates;
};

TEST_P(CounterReads, TheChangesAreThoseOfCountersWorkedOutFromTheRowsAlone) {
  const std::vector<TraceRow> rows = random_rows();
  const Trace trace = Trace::from_rows(rows, site_.fabric.tors).value();
  TracePlayer player(site_, HostId(0), trace.rows(TorId(0), TorId(kWatchedTors)), kWatchStart);
  FeedCounters counters(site_, HostId(0));
  ShownRates shown;
  const ReadSchedule schedule(site_, HostId(0));
  for (Time end = schedule.read_after(kWatchStart); end < kWatchStart + 190ms; end += schedule.period()) {
    if (std::deque<ArrivalBatch> batches; player.next_due() == end) {
      player.play(batches);
      counters.take(end, batches.front(), shown);
    }
    std::map<std::pair<TorId, TorId>, std::int64_t> gained;
    for (const TraceRow& row : rows) {
      const auto sent_for = [&](Time by) {
        return std::clamp(by - kWatchStart - row.start, 0ns, row.duration);
      };
      gained[{row.src, row.dst}] +=
          (row.bytes / row.duration).value * (sent_for(end) - sent_for(end - schedule.period())).count();
    }
    for (const auto& [pair, amount] : gained)
      ASSERT_NEAR(shown.rates[pair].value, static_cast<std::int32_t>(amount / schedule.period().count()), 1);
  }
  EXPECT_TRUE(counters.silent());
}

TEST_P(CounterReads, CuttingATraceChangesNoReportBeforeTheCut) {
  const Duration cut = 1us * random_.between(20'000, 90'000);
  std::vector<TraceRow> rows = random_rows();
  rows.push_back(steady_row(0, 20, gbps(80), 150ms, 0s));
  std::vector<TraceRow> until_cut;
  for (const TraceRow& row : rows) {
    if (row.start >= cut) continue;
    until_cut.push_back(steady_row(row.src.value, row.dst.value, row.bytes / row.duration,
                                   std::min(row.duration, cut - row.start), row.start));
  }
  WatchedHost whole(site_, rows);
  WatchedHost shortened(site_, until_cut);
  for (WatchedHost* host : {&whole, &shortened}) host->run_to(cut);
  EXPECT_GT(whole.reports.size(), 2 * kWatchedTors);
  EXPECT_TRUE(whole.reports == shortened.reports);
  for (WatchedHost* host : {&whole, &shortened}) host->run_to(cut + 2ms);
  EXPECT_FALSE(whole.reports == shortened.reports);
}

TEST_P(CounterReads, AStartAStepAndAStopAreReportedWithinTwoReadsAndAGapAndNeverOverstated) {
  const Duration start = 1us * random_.between(0, 5000);
  const Duration step = start + 20ms + 1us * random_.between(0, 5000);
  const Duration stop = step + 1us * random_.between(11'000, 30'000);
  const Rate first = gbps(random_.between(55, 100));
  const Rate second = first + gbps(random_.between(100, 300));
  WatchedHost host(
      site_, {steady_row(0, 9, first, step - start, start), steady_row(0, 9, second, stop - step, step)});
  host.run_to(100ms);
  const auto circuits = [&](Rate rate) {
    return Demand{rate}.circuits_wanted(site_.fabric.link, site_.fabric.planner.threshold(site_.fabric.link));
  };
  for (const auto& [at, rate] : {std::pair(start, first), {step, second}, {stop, Rate()}})
    EXPECT_LE(host.first_report(at, [&](Rate told) { return circuits(told) == circuits(rate); }), 1ms);
  EXPECT_GT(host.first_report(0ns, [&](Rate told) { return told > first + Rate(1); }), step);
  EXPECT_EQ(host.first_report(0ns, [&](Rate told) { return told > second + Rate(1); }), 1h);
}

TEST_P(CounterReads, SmallRowsThatAddUpToALargeChangeAreReportedPromptly) {
  const Duration start = 1us * random_.between(0, 5000);
  WatchedHost host(site_, std::vector(20, steady_row(0, 9, gbps(4), 50ms, start)));
  host.run_to(20ms);
  EXPECT_LE(host.first_report(start, [](Rate told) { return told >= gbps(25); }), 500us);
}

TEST_P(CounterReads, InABurstToRsReportOnlyTheWholeRate) {
  const Duration start = 1us * random_.between(0, 5000);
  std::vector<TraceRow> rows;
  rows.reserve(kWatchedTors);
  for (int src = 0; src < kWatchedTors; ++src) rows.push_back(steady_row(src, 9, gbps(380), 20ms, start));
  WatchedHost host(site_, rows);
  host.run_to(start + 10ms);
  std::vector<Rate> urgent_rates;
  for (const auto& [at, src, urgent, remainder, pairs] : host.reports) {
    if (urgent && src == kWatchedTors - 1) urgent_rates.emplace_back(pairs.at(0).rate);
  }
  EXPECT_EQ(urgent_rates, std::vector{gbps(380)});
}

TEST_P(CounterReads, EveryStepOfAClimbIsReportedWithinTwoReads) {
  std::vector<TraceRow> rows;
  rows.reserve(4);
  for (int step = 0; step < 4; ++step)
    rows.push_back(steady_row(0, 9, gbps(95), 1s, 50ms + step * 4ms + 1us * random_.between(0, 1000)));
  WatchedHost host(site_, rows);
  host.run_to(100ms);
  Rate next_circuit_from = site_.fabric.planner.threshold(site_.fabric.link);
  for (const TraceRow& row : rows) {
    EXPECT_LE(host.first_report(row.start, [&](Rate told) { return told >= next_circuit_from; }),
              2 * site_.fabric.data_plane.counter_period());
    next_circuit_from += site_.fabric.link;
  }
}

TEST_P(CounterReads, EdgesThatAreLostAreRestated) {
  const Duration step = 200ms + 1us * random_.between(0, 5000);
  WatchedHost host(site_, {steady_row(0, 9, gbps(80), 2s, 0s), steady_row(0, 9, gbps(160), 1s, step)});
  host.loses = [&](const Message& message) {
    const auto* batch = std::get_if<ArrivalBatch>(&std::get<IngressRequest>(message).body);
    return batch != nullptr && !batch->edges.empty() && batch->edges.back().at == step;
  };
  host.run_to(500ms);
  EXPECT_LE(host.first_report(step, [](Rate told) { return told == gbps(240); }), 50ms);
}

TEST_P(CounterReads, TheTrafficOfAFeederThatDiesIsSoonTakenToHaveStopped) {
  WatchedHost host(site_, {steady_row(0, 9, gbps(80), 10s, 0s)});
  const Duration dies = 1ms * random_.between(10, 100);
  host.run_to(dies);
  host.feeder_runs = false;
  host.run_to(1s);
  EXPECT_LE(host.first_report(dies, [](Rate told) { return told == Rate(); }),
            Feeder::kLead + longest_counter_gap(site_.fabric) + 2ms);
}

INSTANTIATE_TEST_SUITE_P(Seeds, CounterReads, testing::Range(0, 20));

TEST(LowThreshold, APairThatCrossesItIsNewsAtOnce) {
  const Site site(Fabric{.tors = 8, .planner = {.threshold_percent = 2}}, {.tors = 8, .hosts = 8});
  const Time read = ReadSchedule(site, HostId(0)).read_after(kStart + 1s);
  DemandMeter meter(site, HostId(0));
  meter.read(read, std::array{RateChange{TorId(0), TorId(1), {}, site.fabric.link * 3 / 100}});
  EXPECT_FALSE(meter.changed().empty());
}

TEST(Burst, IsReportedInPiecesThatGiveEachToROnceAndInFull) {
  const Site site(Fabric{.tors = 1024}, {.tors = 1024, .hosts = 2});
  const Time first_read = ReadSchedule(site, HostId(0)).read_after(kStart + 1s);
  const Duration period = site.fabric.data_plane.counter_period();
  DemandMeter meter(site, HostId(0));
  const auto read = [&](Time end, Rate before, Rate after) {
    std::vector<RateChange> changes;
    for (const TorId src : site.layout.tors_of(HostId(0))) {
      for (int dst = 600; dst < 605; ++dst) changes.push_back({src, TorId(dst), before, after});
    }
    meter.read(end, changes);
  };
  read(first_read, {}, gbps(70));
  EXPECT_EQ(meter.advance(first_read), first_read + period);
  EXPECT_TRUE(meter.changed().empty());

  const Time now = first_read + period;
  read(now, gbps(70), gbps(180));
  HostChannel channel(site, HostId(0));
  StepRates steps(site, HostId(0), meter);
  EventLog events;
  const EmulatedDriver queues(TorId(0), channel, {meter, steps, events});
  std::vector<TorId> reported;
  int pieces = 0;
  for (Time next = now; next <= now; ++pieces) {
    next = meter.advance(now);
    EXPECT_TRUE(meter.in_burst());
    meter.changed().drain([&](TorId src) {
      reported.push_back(src);
      const DemandRow row = meter.row(now, src, queues);
      EXPECT_EQ(std::ranges::count(row.pairs, ShortRate(gbps(180)), &PairDemand::rate), 5);
    });
  }
  EXPECT_GE(pieces, 4);
  EXPECT_TRUE(std::ranges::equal(reported, site.layout.tors_of(HostId(0))));
}

}  // namespace
}  // namespace heliostat
