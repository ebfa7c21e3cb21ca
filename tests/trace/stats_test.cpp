#include "experiment/trace/stats.h"

#include "trace/file_fixture.h"

namespace heliostat {
namespace {

TraceRow stream(Duration start, Duration duration, int src, TorId dst, int rate_gbps) {
  return {start, duration, gbps(rate_gbps) * duration, 0, TorId(src), dst};
}

TraceStats measure(const std::vector<TraceRow>& rows, std::size_t tors) {
  return measure_trace(must(Trace::from_rows(rows, tors)), tors, gbps(100));
}

TEST(TraceStats, RowsThatOverlapOrAbutMakeOneHotSpot) {
  const HotSpotStats hot =
      measure({stream(0ms, 100ms, 0, TorId(1), 30), stream(20ms, 40ms, 0, TorId(1), 30),
               stream(60ms, 20ms, 0, TorId(1), 130), stream(70ms, 5ms, 2, TorId(1), 50),
               stream(0ms, 100ms, 2, TorId(3), 49), stream(0ms, 100ms, 3, kAllTors, 900)},
              4)
          .hot_spots;
  EXPECT_EQ(hot.count, 2);
  EXPECT_EQ(hot.lasting, 1);
  EXPECT_EQ(hot.life_p10, 5ms);
  EXPECT_EQ(hot.life_p90, 60ms);
  EXPECT_EQ(hot.circuits_falling_due, 3);
  EXPECT_EQ(hot.most_circuits_at_a_tor, 3);
  EXPECT_DOUBLE_EQ(hot.circuit_seconds, 0.040 + 2 * 0.020 + 0.005);
  EXPECT_DOUBLE_EQ(hot.bytes, (60 * 40 + 160 * 20 + 50 * 5) * 125e3);
}

TEST(TraceStats, MeasuresLoadAndSkew) {
  std::vector<TraceRow> rows = {{0us, 1us, Bytes(2990), 0, TorId(0), kAllTors}};
  for (int dst = 1; dst <= 20; ++dst) rows.push_back({0us, 0us, Bytes(dst), 0, TorId(299), TorId(dst)});
  const TraceStats stats = measure(rows, 300);
  EXPECT_EQ(stats.flows, 20);
  EXPECT_EQ(stats.flow_bytes, Bytes(210));
  EXPECT_EQ(stats.pairs, 20);
  EXPECT_EQ(stats.top_destinations_bytes, Bytes(200));
  EXPECT_EQ(stats.busiest_sender.tor, TorId(0));
  EXPECT_EQ(stats.busiest_receiver.tor, TorId(20));
  EXPECT_EQ(stats.busiest_receiver.bytes, Bytes(20 + 10));
}

}  // namespace
}  // namespace heliostat
