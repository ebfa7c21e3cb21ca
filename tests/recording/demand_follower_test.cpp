#include "experiment/recording/demand_follower.h"

#include <gmock/gmock.h>

#include "control/collector/collector.h"
#include "support/driver.h"

namespace heliostat {
namespace {

using testing::ElementsAre;
using SpanInMs = std::tuple<std::int64_t, std::int64_t, std::int64_t>;  // From, until, and Gb/s.

// Real collectors, to which host 0 reports ToR 1's demand toward ToR 6 every 10 ms.
class Following : public testing::Test {
 protected:
  Following() {
    restart(0);
    restart(1);
    send(40, 100ms, 0);
    start_ = now_;
    follower_.begin(start_);
  }

  void restart(std::uint32_t collector) {
    collectors_.at(collector) = make_collector(site_, {now_, Incarnation(++sequence_)});
  }

  // To no collector, if none is named.
  void send(std::int64_t rate_gbps, Duration span, std::optional<std::uint32_t> collector) {
    for (const Time end = now_ + span; now_ < end; now_ += 10ms) {
      Outbox out;
      const Reports reports{.stamp = {Incarnation(1), ++sequence_},
                            .rows = packed({{.src = TorId(1), .pairs = {{TorId(6), gbps(rate_gbps)}}}})};
      if (collector) collectors_.at(*collector)->receive(now_, node_of(HostId(0)), reports, out);
      for (const auto& each : collectors_) each->tick(now_, out);
      if (awake_) poll();
    }
  }

  std::vector<SpanInMs> finish() {
    follower_.end_at(now_);
    EXPECT_TRUE(follower_.finish());
    return spans_;
  }

  [[nodiscard]] double unheard_share() const { return follower_.unheard_share(); }
  void set_awake(bool awake) { awake_ = awake; }

 private:
  void poll() {
    Outbox questions;
    follower_.tick(now_, questions);
    for (const auto& [peer, question] : questions.messages) {
      Outbox answers;
      collectors_.at(peer.index)->receive(now_, {Role::kClient, 0}, question, answers);
      for (int copy = 0; copy < 2; ++copy)
        follower_.receive(now_, peer, answers.messages.at(0).message, answers);
    }
  }

  Site site_{tiny_fabric(), {.tors = 8, .hosts = 1, .collectors = 2}};
  Time now_ = kStart;
  Time start_;
  std::uint64_t sequence_ = 0;
  bool awake_ = true;
  std::array<std::unique_ptr<Node>, 2> collectors_;
  std::vector<SpanInMs> spans_;
  DemandFollower follower_{site_, [this](const TraceRow& row) {
                             spans_.emplace_back(row.start / 1ms, (row.start + row.duration) / 1ms,
                                                 row.bytes / row.duration / gbps(1));
                             return Result<>();
                           }};
};

TEST_F(Following, KeepsChangesThatNoPlannerWouldHearAndAveragesNoise) {
  send(40, 100ms, 0);
  send(44, 100ms, 0);
  send(100, 100ms, 0);
  send(102, 100ms, 0);
  EXPECT_THAT(finish(), ElementsAre(SpanInMs(0, 100, 40), SpanInMs(100, 200, 44), SpanInMs(200, 400, 101)));
  EXPECT_EQ(unheard_share(), 0);
}

TEST_F(Following, AHostComesBackToACollectorWithTheRowThatItLeftThere) {
  send(40, 100ms, 0);
  send(80, 100ms, 1);
  send(40, 100ms, 0);
  EXPECT_THAT(finish(), ElementsAre(SpanInMs(0, 100, 40), SpanInMs(100, 200, 80), SpanInMs(200, 300, 40)));
}

TEST_F(Following, ItsOwnPauseLosesNothing) {
  set_awake(false);
  send(40, 1s, 0);
  send(80, 2s, 0);
  set_awake(true);
  send(20, 100ms, 0);
  EXPECT_THAT(finish(),
              ElementsAre(SpanInMs(0, 1000, 40), SpanInMs(1000, 3000, 80), SpanInMs(3000, 3100, 20)));
  EXPECT_EQ(unheard_share(), 0);
}

TEST_F(Following, APauseThatOutlastsWhatCollectorsKeepIsASilence) {
  send(40, 1s, 0);
  set_awake(false);
  send(80, 8s, 0);
  set_awake(true);
  send(40, 1s, 0);
  EXPECT_THAT(finish(), ElementsAre(SpanInMs(0, 1000, 40), SpanInMs(9000, 10000, 40)));
  EXPECT_DOUBLE_EQ(unheard_share(), 0.8);
}

TEST_F(Following, ACollectorsRestartIsBridgedAndCounted) {
  send(40, 400ms, 0);
  restart(0);
  send(40, 200ms, std::nullopt);
  send(40, 400ms, 0);
  EXPECT_THAT(finish(), ElementsAre(SpanInMs(0, 1000, 40)));
  EXPECT_DOUBLE_EQ(unheard_share(), 0.2);
}

TEST_F(Following, ADeadHostsTrafficEndsWhereItWasLastHeard) {
  send(40, 1s, 0);
  send(40, 3s, std::nullopt);
  EXPECT_THAT(finish(), ElementsAre(SpanInMs(0, 1000, 40)));
}

TEST(DemandTrace, PartsASpanThatNoRowCouldHold) {
  TraceTotals totals;
  DemandTrace trace(8, [&](const TraceRow& row) -> Result<> {
    HELIO_TRY(totals.add(row));
    return {};
  });
  ASSERT_TRUE(trace.take(0s, {.src = TorId(1), .remainder = gbps(4000)}));
  ASSERT_TRUE(trace.take(24h, {.src = TorId(1)}));
  EXPECT_EQ(totals.bytes, Bytes(500'000'000'000 * 86400));
  EXPECT_EQ(trace.spread_bytes(), totals.bytes);
  EXPECT_EQ(totals.length, 24h);
}

}  // namespace
}  // namespace heliostat
