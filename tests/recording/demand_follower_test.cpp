#include "experiment/recording/demand_follower.h"

#include <gmock/gmock.h>

#include "agents/tor/counter_tap.h"
#include "agents/tor/demand_meter.h"
#include "agents/tor/step_rates.h"
#include "base/random.h"
#include "support/driver.h"

namespace heliostat {
namespace {

using testing::ElementsAre;
using SpanInMs = std::tuple<double, double, std::int64_t>;  // From, until, and Gb/s.

// A real meter and tap, which count ToR 1's traffic toward ToR 6.
class Following : public testing::Test {
 protected:
  void begin() {
    follower_.begin(now_);
    poll();
  }

  void restart_host() { host_ = std::make_unique<Host>(site_, Incarnation(2)); }

  // In reads of that length, or of 10 ms if it is longer.
  void send(Rate rate, Duration span) {
    for (const Time end = now_ + span; now_ < end;) {
      const Time start = std::exchange(now_, std::min(end, now_ + 10ms));
      const std::array runs{ArrivalRun{.dst = TorId(6), .bytes = rate * (now_ - start)}};
      host_->steps.arrived(TorId(1), start, now_, runs);
      host_->meter.advance(now_);
      host_->tap.forget_old(now_);
      if (connected_) poll();
    }
  }

  const std::vector<TraceRow>& finish() {
    send(Rate(), 50ms);
    follower_.end_at(now_ - 50ms);
    EXPECT_TRUE(follower_.finish());
    return rows_;
  }

  std::vector<SpanInMs> spans() {
    std::vector<SpanInMs> all;
    for (const TraceRow& row : finish())
      all.emplace_back(in_ms(row.start), in_ms(row.start + row.duration), row.bytes / row.duration / gbps(1));
    return all;
  }

  [[nodiscard]] double unheard_share() const { return follower_.unheard_share(); }
  void set_connected(bool connected) { connected_ = connected; }

 private:
  struct Host {
    Host(const Site& site, Incarnation boot)
        : meter(site, HostId(0)), tap(site.fabric, boot, meter), steps(site, HostId(0), tap) {}
    DemandMeter meter;
    CounterTap tap;
    StepRates steps;
  };

  // Each answer comes twice.
  void poll() {
    Outbox out;
    follower_.tick(now_, out);
    for (const ReadCounters& question : take_sent<ReadCounters>(out, node_of(HostId(0)))) {
      const CounterLog log = host_->tap.answer(now_, question, [&] { return host_->meter.counted_rates(); });
      for (int copy = 0; copy < 2; ++copy) follower_.receive(now_, node_of(HostId(0)), log, out);
    }
  }

  Site site_{tiny_fabric(), {.tors = 8, .hosts = 1}};
  Time now_ = kStart;
  bool connected_ = true;
  std::unique_ptr<Host> host_ = std::make_unique<Host>(site_, Incarnation(1));
  std::vector<TraceRow> rows_;
  DemandFollower follower_{site_, now_, [this](const TraceRow& row) {
                             rows_.push_back(row);
                             return Result<>();
                           }};
};

// Bug 3282. The hosts answer in turn, and no answer follows on from the one before.
TEST(DemandFollower, BeginsBesideHostsThatKeepLosingTheirCounters) {
  const Site site(tiny_fabric(), {.tors = 8, .hosts = 2});
  Time now = kStart;
  DemandFollower follower(site, now, [](const TraceRow&) { return Result<>(); });
  Outbox out;
  for (std::size_t turn = 0; turn < 3; ++turn) {
    follower.tick(now += 600ms, out);
    follower.receive(now, node_of(HostId(turn % 2)),
                     CounterLog{.host = Incarnation(1), .as_of = now, .whole = true}, out);
  }
  follower.tick(now, out);
  EXPECT_TRUE(follower.caught_up());
}

TEST_F(Following, PutsAStepBackInsideTheReadThatShowedPartOfIt) {
  send(gbps(40), 100ms);
  begin();
  send(gbps(40), 100ms);
  send(gbps(70), 250us);
  send(gbps(100), 99750us);
  EXPECT_THAT(spans(), ElementsAre(SpanInMs(0, 100.125, 40), SpanInMs(100.125, 200, 100)));
  EXPECT_EQ(unheard_share(), 0);
}

TEST_F(Following, KeepsTheBytesOfNoisyReadsOfAnyLengthInFewRows) {
  send(Rate(), 100ms);
  begin();
  Random random(3);
  Bytes sent;
  for (int read = 0; read < 2000; ++read) {
    const Rate rate = gbps(read == 900 ? 800 : 18 + static_cast<std::int64_t>(random.below(5)));
    const Duration span = 256us * static_cast<std::int64_t>(1 + random.below(4));
    send(rate, span);
    sent += rate * span;
  }
  const std::vector<TraceRow>& rows = finish();
  for (const TraceRow& row : rows) sent -= row.bytes;
  EXPECT_LT(std::abs(sent.value), 100'000);
  EXPECT_LT(rows.size(), 400U);
  EXPECT_TRUE(
      std::ranges::any_of(rows, [](const TraceRow& row) { return row.bytes / row.duration > gbps(790); }));
}

TEST_F(Following, ALightPairIsSpreadUntilItsFirstChange) {
  send(gbps(1), 100ms);
  begin();
  send(gbps(1), 100ms);
  send(Rate(1200), 100ms);
  const std::vector<TraceRow>& rows = finish();
  ASSERT_EQ(rows.size(), 2U);
  EXPECT_EQ(std::tuple(rows[0].dst, rows[0].bytes), std::tuple(kAllTors, gbps(1) * 100ms));
  EXPECT_EQ(std::tuple(rows[1].dst, rows[1].bytes), std::tuple(TorId(6), Rate(1200) * 100ms));
}

TEST_F(Following, ItsOwnPauseLosesNothing) {
  send(gbps(40), 100ms);
  begin();
  set_connected(false);
  send(gbps(40), 1s);
  send(gbps(80), 2s);
  set_connected(true);
  send(gbps(20), 100ms);
  EXPECT_THAT(spans(),
              ElementsAre(SpanInMs(0, 1000, 40), SpanInMs(1000, 3000, 80), SpanInMs(3000, 3100, 20)));
  EXPECT_EQ(unheard_share(), 0);
}

TEST_F(Following, APauseThatOutlastsWhatHostsKeepIsLeftEmpty) {
  send(gbps(40), 90ms);
  begin();
  send(gbps(40), 1s);
  set_connected(false);
  send(gbps(80), 7990ms);
  set_connected(true);
  send(gbps(40), 1010ms);
  EXPECT_THAT(spans(), ElementsAre(SpanInMs(0, 1000, 40), SpanInMs(9000, 10000, 40)));
  EXPECT_DOUBLE_EQ(unheard_share(), 0.8);
}

TEST_F(Following, AnAgentsRestartIsBridgedAndCounted) {
  send(gbps(40), 90ms);
  begin();
  send(gbps(40), 400ms);
  restart_host();
  set_connected(false);
  send(gbps(40), 190ms);
  set_connected(true);
  send(gbps(40), 410ms);
  EXPECT_THAT(spans(), ElementsAre(SpanInMs(0, 600, 40), SpanInMs(600, 1000, 40)));
  EXPECT_DOUBLE_EQ(unheard_share(), 0.2);
}

TEST_F(Following, ADeadHostsTrafficEndsWhereItWasLastHeard) {
  send(gbps(40), 90ms);
  begin();
  send(gbps(40), 1s);
  set_connected(false);
  send(gbps(40), 3s);
  EXPECT_THAT(spans(), ElementsAre(SpanInMs(0, 1000, 40)));
}

TEST(DemandTrace, PartsASpanThatNoRowCouldHold) {
  TraceTotals totals;
  DemandTrace trace(tiny_fabric(), [&](const TraceRow& row) -> Result<> {
    HELIO_TRY(totals.add(row));
    return {};
  });
  ASSERT_TRUE(trace.take(0s, {.src = TorId(1), .dst = kAllTors, .after = gbps(4000)}));
  ASSERT_TRUE(trace.silence(24h, TorId(1)));
  EXPECT_EQ(totals.bytes, Bytes(500'000'000'000 * 86400));
  EXPECT_EQ(trace.spread_bytes(), totals.bytes);
  EXPECT_EQ(totals.length, 24h);
}

}  // namespace
}  // namespace heliostat
