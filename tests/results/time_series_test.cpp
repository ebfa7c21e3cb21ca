#include "experiment/results/record/time_series.h"

#include <gmock/gmock.h>

namespace heliostat {
namespace {

TEST(TimeSeriesTest, ALongRunKeepsItsRatesAndPeaksInFewSamples) {
  SampleClock clock(20ms);
  TimeSeries series;
  Duration before{};
  for (bool first = true; clock.next_at() <= 1h;) {
    TimeSeries::Sample sample{.at = clock.next_at()};
    series.add_moved({gbps(40) * (sample.at - before)}, before, sample.at);
    before = sample.at;
    if (sample.at > 0s && std::exchange(first, false)) sample.fullest_buffer = mib(9);
    series.add(sample);
    clock.sampled(sample.at);
  }
  const Json columns = series.columns();
  EXPECT_THAT(columns["time_ms"].size(), testing::AllOf(testing::Ge(500), testing::Le(1000)));
  EXPECT_THAT(columns["accepted_gbps"].get<std::vector<double>>(), testing::Each(40));
  EXPECT_EQ(columns["fullest_buffer_bytes"][0], mib(9).value);
}

TEST(TimeSeriesTest, BytesThatAreToldOfLateGoToTheRowsInWhichTheyMoved) {
  TimeSeries series;
  for (const Duration at : {0ms, 20ms, 40ms, 60ms}) series.add({.at = at});
  series.add_moved({gbps(40) * 30ms}, 10ms, 40ms);
  series.add({.at = 80ms});
  EXPECT_THAT(series.columns()["accepted_gbps"].get<std::vector<double>>(),
              testing::ElementsAre(20, 40, 0, 0));
}

TEST(TimeSeriesTest, ColumnsBecomeCsv) {
  EXPECT_EQ(to_csv({{"a", {1, 2}}, {"b", {0.5, 7}}}), "a,b\n1,0.5\n2,7\n");
}

}  // namespace
}  // namespace heliostat
