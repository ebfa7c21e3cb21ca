// What a ToR makes of the reads of its counters, and that the reads which a feeder leaves out add nothing.
#include <gtest/gtest.h>

#include "agents/tor/counter_watch.h"
#include "agents/tor/demand_meter.h"
#include "base/random.h"
#include "data_plane/rig.h"
#include "emulation/data_plane/whole_reads.h"

namespace heliostat {
namespace {

constexpr int kWatchedTors = 8;
constexpr Time kWatchStart{1000s + 77us};

// The demand side of one host. It notes every sample, and after every read, every row.
class WatchedHost : private ArrivalListener {
 public:
  explicit WatchedHost(const Rig& idle) : idle_(idle), meter_(idle.site(), HostId(0)) {}

  void play(const std::vector<TraceRow>& rows, Duration length) {
    const Trace trace = Trace::from_rows(rows, idle_.site().fabric.tors).value();
    BatchMaker maker(idle_.site(), HostId(0), trace.rows(TorId(0), TorId(kWatchedTors)), kWatchStart);
    DueBatches stretch = maker.next_stretch();
    each_read(length, [&] {
      while (!stretch.empty() && kWatchStart + stretch.front().due == now_) {
        take(stretch.front().batch);
        stretch.pop_front();
        if (stretch.empty()) stretch = maker.next_stretch();
      }
    });
    EXPECT_TRUE(stretch.empty());
  }

  // Works out each read from the rows alone. Their rates are whole Gb/s, so the counters are exact.
  void read_every_time(const std::vector<TraceRow>& rows, Duration length) {
    std::map<std::pair<TorId, TorId>, std::int64_t> counted_bits;
    each_read(length, [&] {
      std::map<std::pair<TorId, TorId>, std::int64_t> bits;
      for (const TraceRow& row : rows) {
        const Duration sent_for = std::clamp(now_ - kWatchStart - row.start, 0ns, row.duration);
        bits[{row.src, row.dst}] += row.bytes / row.duration / gbps(1) * sent_for.count();
      }
      std::array<std::vector<ArrivalRun>, kWatchedTors> runs;
      for (const auto& [pair, total] : bits) {
        const Bytes gained(total / 8 - std::exchange(counted_bits[pair], total) / 8);
        if (gained > Bytes()) runs[pair.first.value].push_back({pair.second, gained});
      }
      for (int src = 0; src < kWatchedTors; ++src, ++steps)
        watch_.arrived(TorId(src), now_ - schedule_.period(), now_, runs[src]);
    });
  }

  // When ToR 0 first asked, after `since`, for a rate that `wanted` accepts.
  [[nodiscard]] Duration first_report(Duration since, auto&& wanted) const {
    for (const auto& [at, src, urgent, remainder, pairs] : reports) {
      if (src == 0 && at > since.count() && wanted(pairs.empty() ? Rate() : Rate(pairs.front().rate)))
        return Duration(at) - since;
    }
    return 1h;
  }

  std::vector<std::tuple<std::int64_t, int, bool, std::int64_t, std::vector<PairDemand>>> reports;
  std::array<std::vector<std::vector<std::int64_t>>, kWatchedTors> samples;
  std::size_t steps = 0;

 private:
  void each_read(Duration length, auto&& read) {
    for (now_ = schedule_.read_after(kWatchStart); now_ < kWatchStart + length; now_ += schedule_.period()) {
      read();
      std::array<bool, kWatchedTors> urgent{};
      meter_.changed().drain([&](TorId src) { urgent[src.value] = true; });
      for (int src = 0; src < kWatchedTors; ++src) {
        const DemandRow row = meter_.row(now_, TorId(src), idle_.plane_of(src));
        reports.emplace_back((now_ - kWatchStart).count(), src, urgent[src], row.remainder.value,
                             std::vector(row.pairs.begin(), row.pairs.end()));
      }
    }
  }

  void take(const ArrivalBatch& batch) {
    std::span<const ArrivalRun> runs = batch.runs;
    for (const ArrivalStep& step : batch.steps) {
      whole_.arrived(step.src, kWatchStart + step.start, kWatchStart + step.end, runs.first(step.runs));
      runs = runs.subspan(step.runs);
      ++steps;
    }
  }

  bool arrived(TorId src, Time start, Time end, std::span<const ArrivalRun> runs) override {
    std::vector sample{(now_ - kWatchStart).count(), (start - kWatchStart).count(),
                       (end - kWatchStart).count()};
    for (const ArrivalRun& run : runs) sample.insert(sample.end(), {run.dst.value, run.bytes.value});
    samples[src.value].push_back(sample);
    return meter_.arrived(src, start, end, runs);
  }

  const Rig& idle_;
  DemandMeter meter_;
  CounterWatch watch_{idle_.site(), HostId(0), *this};
  WholeReads whole_{idle_.site(), HostId(0), watch_};
  ReadSchedule schedule_{idle_.site(), HostId(0)};
  Time now_;
};

class CounterReads : public testing::TestWithParam<int> {
 protected:
  Random random_{static_cast<std::uint64_t>(GetParam())};
  Fabric fabric_ = fabric_of(std::size_t{4} * kWatchedTors, 1, 1);
};

TEST_P(CounterReads, ThoseThatAFeederLeavesOutChangeNoReport) {
  fabric_.data_plane.arrival_notice = GetParam() % 2 == 0 ? 500us : 1us * random_.between(200, 3000);
  std::vector<TraceRow> rows(std::size_t{4} << random_.below(7));
  for (TraceRow& row : rows) {
    row = stream(static_cast<int>(random_.below(kWatchedTors)), 8 + static_cast<int>(random_.below(3)),
                 gbps(random_.between(1, std::int64_t{2} << random_.below(8))),
                 1us * random_.between(1, std::int64_t{64} << random_.below(11)),
                 1us * random_.between(0, 100'000));
  }
  for (std::size_t row = 0; GetParam() % 3 == 0 && row < rows.size(); row += 2)
    rows[row].start = rows[row].start / 30ms * 30ms;  // Bursts.
  const Rig idle(fabric_, {});
  WatchedHost skipping(idle);
  WatchedHost reading(idle);
  skipping.play(rows, 190ms);
  reading.read_every_time(rows, 190ms);
  for (int src = 0; src < kWatchedTors; ++src) ASSERT_EQ(skipping.samples[src], reading.samples[src]);
  EXPECT_TRUE(skipping.reports == reading.reports);
  EXPECT_LT(skipping.steps, reading.steps / 2);
}

TEST_P(CounterReads, AStartAStepAndAStopAreReportedWithinTwoReadsAndNeverOverstated) {
  const Duration start = 1us * random_.between(0, 5000);
  const Duration step = start + 20ms + 1us * random_.between(0, 5000);
  const Duration stop = step + 1us * random_.between(11'000, 30'000);
  const Rate first = gbps(random_.between(30, 100));
  const Rate second = first + gbps(random_.between(30, 300));
  const Rig idle(fabric_, {});
  WatchedHost host(idle);
  host.play({stream(0, 9, first, step - start, start), stream(0, 9, second, stop - step, step)}, 100ms);
  for (const auto& [at, rate] : {std::pair(start, first), {step, second}, {stop, Rate()}}) {
    const Duration delay =
        host.first_report(at, [&](Rate reported) { return std::abs((reported - rate).value) <= 1; });
    EXPECT_GE(delay, rate == Rate() ? 240us : 249us);  // A read that is almost empty names no pair.
    EXPECT_LE(delay, 500us);
  }
  EXPECT_GT(host.first_report(0ns, [&](Rate reported) { return reported > first + Rate(1); }), step);
  EXPECT_EQ(host.first_report(0ns, [&](Rate reported) { return reported > second + Rate(1); }), 1h);
}

TEST_P(CounterReads, InABurstTheLaterToRsReportOnlyTheWholeRate) {
  const Duration start = 1us * random_.between(0, 5000);
  std::vector<TraceRow> rows;
  rows.reserve(kWatchedTors);
  for (int src = 0; src < kWatchedTors; ++src) rows.push_back(stream(src, 9, gbps(380), 20ms, start));
  const Rig idle(fabric_, {});
  WatchedHost host(idle);
  host.play(rows, 40ms);
  std::vector<Rate> urgent_rates;
  for (const auto& [at, src, urgent, remainder, pairs] : host.reports) {
    if (urgent && src == kWatchedTors - 1 && Duration(at) < start + 750us)
      urgent_rates.emplace_back(pairs.at(0).rate);
  }
  EXPECT_EQ(urgent_rates, std::vector{gbps(380)});
}

INSTANTIATE_TEST_SUITE_P(Seeds, CounterReads, testing::Range(0, 60));

}  // namespace
}  // namespace heliostat
