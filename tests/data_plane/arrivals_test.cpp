// What a ToR is told about flows with no duration, and when.
#include <gtest/gtest.h>

#include "data_plane/rig.h"

namespace heliostat {
namespace {

// The first run of ToR 0's pair with `dst` that ends after `time`.
Rig::Run first_run_after(const Rig& rig, int dst, Duration time) {
  for (const Rig::Run& run : rig.runs()) {
    if (run.src == TorId(0) && run.dst == TorId(dst) && run.end > time) return run;
  }
  return {.end = 1ns, .told_at = Duration::max()};
}

double gbps_of(const Rig::Run& run) { return ratio(run.bytes, gbps(1) * (run.end - run.start)); }

TEST(Arrivals, RunsLieInThePastFollowEachOtherAndAddUp) {
  std::vector<TraceRow> rows = {flow(0, 5, mib(900), 7ms), stream(0, kAllTors, gbps(100), 90ms)};
  for (int row = 0; row < 200; ++row) {
    rows.push_back(stream(row % 3, 4 + row % 7, Rate(1 + row * row), 1us + 377us * row, 1237us * (row % 50)));
  }
  Rig rig(fabric_of(16, 2, 8), rows);
  rig.drain();
  Bytes total;
  std::map<std::pair<TorId, TorId>, Rig::Run> last;
  for (const Rig::Run& run : rig.runs()) {
    Rig::Run& before = last[{run.src, run.dst}];
    EXPECT_LE(run.end, run.told_at);
    EXPECT_GE(run.start, before.end);
    before = run;
    total += run.bytes;
  }
  EXPECT_EQ(total, mib(900));
  for (const auto& [pair, run] : last) EXPECT_EQ(run.bytes, Bytes());
}

TEST(Arrivals, AFlowShowsOnlyTheRateAtWhichItIsServed) {
  Rig rig(fabric_of(16, 0, 1), {flow(0, 9, mib(100'000))});
  rig.run_until(50ms);
  for (const Rig::Run& run : rig.runs()) EXPECT_NEAR(gbps_of(run), 90, 3);
  EXPECT_TRUE(rig.plane_of(0).backlogged(TorId(0)));
}

TEST(Arrivals, AFlowsFirstReadShowsOnlyWhatWasSentInIt) {
  Rig rig(fabric_of(16, 0, 1), {flow(0, 9, mib(100), 1200us)});
  rig.run_until(5ms);
  const Rig::Run run = first_run_after(rig, 9, 0ns);
  EXPECT_EQ(run.start, 1000us);
  EXPECT_EQ(run.end, 1250us);
  EXPECT_EQ(run.bytes, rig.site().fabric.rotor_link() * 50us);
}

TEST(Arrivals, NothingThatAToRSeesTellsAFlowsSizeBeforeItsEnd) {
  const auto seen_of = [](Bytes size) {
    Fabric fabric = fabric_of(1024, 4, 1);
    fabric.data_plane.frame_period = 100ms;
    Rig rig(fabric, {flow(0, 9, size, 30us)});
    rig.run_until(15ms);
    std::vector seen{Bytes(int{rig.plane_of(0).backlogged(TorId(0))}), rig.plane_of(0).free_buffer(TorId(0))};
    for (const Rig::Run& run : rig.runs()) seen.push_back(run.bytes);
    return seen;
  };
  EXPECT_GT(seen_of(mib(1000)).size(), 4);
  EXPECT_EQ(seen_of(mib(1000)), seen_of(mib(1'000'000)));
}

TEST(Arrivals, AShortFlowsEndIsToldWithItsStart) {
  for (int read = 0; read < 20; ++read) {
    Rig rig(fabric_of(16, 2, 2), {flow(0, 9, Bytes(100'000), 10ms + (250us * read) + 50us)});
    rig.drain();
    ASSERT_EQ(rig.runs().size(), 2);
    EXPECT_EQ(rig.runs().back().bytes, Bytes());
    EXPECT_EQ(rig.runs().back().told_at, rig.runs().front().told_at) << read;
  }
}

TEST(Arrivals, AnIdleHourSendsNothing) {
  Rig rig(fabric_of(16, 2, 2), {stream(0, 9, gbps(1), 1ms), stream(0, 9, gbps(1), 1ms, 1h)});
  rig.drain();
  EXPECT_EQ(rig.delivered(), rig.offered());
  EXPECT_LE(rig.uplink_messages(), 4);
  EXPECT_LE(rig.load_messages(), 20);
}

}  // namespace
}  // namespace heliostat
