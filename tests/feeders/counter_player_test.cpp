#include "emulation/feeders/counter_player.h"

#include <gtest/gtest.h>

#include <map>

#include "agents/tor/tor_driver.h"
#include "base/random.h"
#include "emulation/feeders/trace_player.h"
#include "support/driver.h"

namespace heliostat {
namespace {

class CounterPlayerTest : public testing::Test {
 protected:
  // The net change of each pair's rate at each instant, with the read that tells of it.
  using Changes = std::map<std::tuple<Duration, Duration, std::uint32_t>, std::int64_t>;

  void offer(Duration start, Duration length, std::size_t src, std::size_t dst, Rate rate) {
    rows_.push_back({start, length, rate * length, rows_.size(), TorId(src), TorId(dst)});
  }

  template <class Kind>
  std::deque<ArrivalBatch> play() {
    const Trace trace = Trace::from_rows(rows_, kTors).value();
    Kind player(site_, HostId(0), trace.rows(TorId(0), TorId(kTors / 2)), kStart);
    std::deque<ArrivalBatch> batches;
    while (player.next_due()) player.play(batches);
    return batches;
  }

  static Changes changes_in(const std::deque<ArrivalBatch>& batches) {
    Changes changes;
    for (const ArrivalBatch& batch : batches) {
      for (const ArrivalEdge& edge : batch.edges)
        changes[{batch.read_at.value_or(0s), edge.at, edge.key()}] += edge.change.value;
    }
    std::erase_if(changes, [](const auto& change) { return change.second == 0; });
    return changes;
  }

  static constexpr std::size_t kTors = 64;
  const Site site_{Fabric{.tors = kTors}, {.tors = kTors, .hosts = 2}};
  std::vector<TraceRow> rows_;
};

TEST_F(CounterPlayerTest, TheCountersChangeAsTheyDoWithEmulatedTraffic) {
  Random random(1);
  for (std::size_t row = 0; row < 4000; ++row) {
    offer(10us * random.between(0, 10'000), 10us * random.between(1, std::int64_t{2} << random.below(12)),
          row % 8, 32 + row % 7, Rate(random.between(1, 2'000'000)));
  }
  const std::deque<ArrivalBatch> batches = play<CounterPlayer>();
  EXPECT_EQ(changes_in(batches), changes_in(play<TracePlayer>()));
  Bytes left;
  for (const TraceRow& row : rows_) left += row.bytes;
  for (const ArrivalBatch& batch : batches) {
    EXPECT_TRUE(batch.well_formed());
    left -= batch.bytes();
  }
  EXPECT_EQ(left, Bytes());
}

TEST_F(CounterPlayerTest, AHostHearsOfASteadyRateOftenEnoughToKeepIt) {
  offer(0s, 2s, 1, 40, gbps(80));
  Duration last{};
  for (const ArrivalBatch& batch : play<CounterPlayer>()) {
    const Duration read = batch.read_at.value_or(1h);
    EXPECT_LT(read - std::exchange(last, read), longest_counter_gap(site_.fabric) / 2);
  }
  EXPECT_GT(last, 2s);
}

}  // namespace
}  // namespace heliostat
