#include <gmock/gmock.h>

#include "agents/tor/counter_tap.h"
#include "experiment/recording/demand_follower.h"
#include "support/driver.h"

namespace heliostat {
namespace {

// An emulated host, which counts each replay some time ahead. Every replay has a steady 2 Gb/s from ToR 1 to
// ToR 6, and 80 Gb/s more for 1 ms in each 10.
class CountingAhead : public testing::Test, CounterListener {
 protected:
  struct Replay {
    Duration lead;
    Duration phase;
    Rate shown;
  };

  std::vector<TraceRow> record(Duration length) {
    catch_up();
    follower_.begin(now_);
    follower_.end_at(now_ + length);
    catch_up();
    EXPECT_TRUE(follower_.finish());
    return rows_;
  }

  Bytes recorded_bytes(Duration length) {
    Bytes sum;
    for (const TraceRow& row : record(length)) sum += row.bytes;
    return sum;
  }

  std::vector<Replay> replays_;
  bool starts_flows_ = false;  // One in each millisecond.
  Time lists_flows_from_ = kStart;
  std::vector<CountedChange> under_way_;

 private:
  void read(Time /*end*/, std::span<const RateChange> /*changes*/) override {}

  void catch_up() {
    do {
      now_ += 1ms;
      count();
      answer();
    } while (!follower_.caught_up());
  }

  void count() {
    for (Replay& replay : replays_) {
      const Rate rate = gbps((now_ + replay.lead - kStart) % 10ms == replay.phase ? 82 : 2);
      const std::array changes{RateChange{TorId(1), TorId(6), replay.shown, rate}};
      if (std::exchange(replay.shown, rate) != rate) tap_.read(now_ + replay.lead, changes);
    }
    if (!starts_flows_) return;
    tap_.note_flows({.host = Incarnation(1),
                     .trace_start = now_,
                     .steps = {{.src = TorId(1), .flows = 1}},
                     .flows = {{.dst = TorId(6), .bytes = Bytes(1000)}}});
  }

  void answer() {
    std::vector<RateChange> rates;
    rates.reserve(replays_.size());
    for (const Replay& replay : replays_) rates.push_back({TorId(1), TorId(6), {}, replay.shown});
    Outbox out;
    follower_.tick(now_, out);
    for (const ReadCounters& question : take_sent<ReadCounters>(out, node_of(HostId(0)))) {
      CounterLog log = tap_.answer(now_, question, [&] { return rates; });
      for (CountedChange& flow : under_way_) flow.at = now_;
      if (question.wants_waiting && now_ >= lists_flows_from_) log.waiting = under_way_;
      follower_.receive(now_, node_of(HostId(0)), log, out);
    }
  }

  Site site_{tiny_fabric(), {.tors = 8, .hosts = 1}};
  Time now_ = kStart;
  CounterTap tap_{site_.fabric, Incarnation(1), *this};
  std::vector<TraceRow> rows_;
  DemandFollower follower_{site_, now_, [this](const TraceRow& row) {
                             rows_.push_back(row);
                             return Result<>();
                           }};
};

TEST_F(CountingAhead, TheFirstMomentsHaveTheirBursts) {
  replays_ = {{100ms, 4ms}};
  EXPECT_LT(std::abs((recorded_bytes(50ms) - gbps(10) * 50ms).value), 100'000);
}

TEST_F(CountingAhead, TwoReplaysOfOnePairAddUp) {
  replays_ = {{100ms, 4ms}, {83ms, 7ms}};
  EXPECT_LT(std::abs((recorded_bytes(3s) - gbps(20) * 3s).value), 5'000'000);
}

// All but the last flow to ToR 6 have ended by then, and one to ToR 5 began before the trace.
TEST_F(CountingAhead, EachFlowCountsOnceThoughTheListOfThoseUnderWayComesLate) {
  starts_flows_ = true;
  lists_flows_from_ = kStart + 110ms;
  under_way_ = {{.src = TorId(1), .dst = TorId(6), .flow = Bytes(500)},
                {.src = TorId(1), .dst = TorId(5), .flow = Bytes(7)}};
  EXPECT_EQ(recorded_bytes(100ms), Bytes(100'007));
}

TEST_F(CountingAhead, FlowsFromAfterTheEndAreLeftOut) {
  starts_flows_ = true;
  EXPECT_THAT(record(100ms).size(), testing::AllOf(testing::Ge(98U), testing::Le(100U)));
}

}  // namespace
}  // namespace heliostat
