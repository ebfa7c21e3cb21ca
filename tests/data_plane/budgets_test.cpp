// Limits that hold whatever becomes of the link model, and whichever way bytes come.
#include <gtest/gtest.h>

#include "data_plane/rig.h"

namespace heliostat {
namespace {

std::vector<TraceRow> all_shifted(int tors, Rate rate, Duration duration) {
  std::vector<TraceRow> rows;
  rows.reserve(tors);
  for (int src = 0; src < tors; ++src) rows.push_back(stream(src, (src + 5) % tors, rate, duration));
  return rows;
}

// Of what all rotor links can carry in that time.
double rotor_load(const Rig& rig, Duration span) {
  const Fabric& fabric = rig.site().fabric;
  return ratio(rig.delivered(Path::kRotorDirect) + (rig.delivered(Path::kRotorRelayed) * 2),
               fabric.rotor_link() * static_cast<std::int64_t>(fabric.rotors.spines * fabric.tors) * span);
}

TEST(Budgets, TinyFlowsHideNoOverload) {
  std::vector<TraceRow> rows;
  for (int src = 1; src < 16; ++src) rows.push_back(stream(src, 0, gbps(100), 200ms));
  Rig plain(fabric_of(16, 4, 4), rows);
  plain.drain();
  for (int index = 0; index < 15 * 40; ++index)
    rows.push_back(flow(1 + (index % 15), 0, Bytes(1000), 5ms * (index / 15)));
  Rig rig(fabric_of(16, 4, 4), rows);
  rig.drain();
  EXPECT_NEAR(ratio(rig.dropped(), plain.dropped()), 1, 0.03);
}

TEST(Budgets, ADrainedToRRelaysNothing) {
  const auto delivered = [](bool drained) {
    Rig rig(fabric_of(9, 0, 8), {});
    for (const TorId tor : id_range<TorId>(2, 6)) rig.set_drained({.tor = tor}, drained);
    rig.announce_outages();
    rig.replay({stream(0, 1, gbps(1000), 1s)});
    rig.drain();
    return rig.delivered();
  };
  EXPECT_NEAR(ratio(delivered(true), delivered(false)), 0.5, 0.01);
}

TEST(Budgets, CircuitsAndSpreadTrafficShareTheReceiversServers) {
  Fabric fabric = fabric_of(16, 0, 32);
  fabric.demand_aware.spines = 8;
  fabric.servers = gbps(1000);
  std::vector<TraceRow> rows{stream(1, 0, gbps(350), 200ms), stream(2, 0, gbps(350), 200ms)};
  for (int src = 0; src < 16; ++src) rows.push_back(stream(src, kAllTors, gbps(600), 200ms));
  // Receivers keep their books by the frame period, so the traffic fills whole ones.
  Rig rig(fabric, {});
  rig.run_until(next_multiple(rig.trace_start() + 1ms, fabric.data_plane.frame_period) - rig.trace_start() -
                1ms);
  rig.replay(rows);
  for (int index = 0; index < 8; ++index) rig.connect(index, 1 + (index % 2), 0);
  rig.drain();
  EXPECT_NEAR(ratio(rig.dropped(), (gbps(300) * 200ms) - fabric.buffer), 1, 0.01);
}

TEST(Budgets, ASendersServersLimitItsStreams) {
  Fabric fabric = fabric_of(16, 4, 8);
  fabric.servers = gbps(100);
  Rig rig(fabric, {stream(0, 1, gbps(90), 1s), stream(0, 9, gbps(90), 1s)});
  rig.connect(0, 0, 9);
  rig.drain();
  EXPECT_NEAR(ratio(rig.delivered(), (gbps(100) * 1s) + fabric.buffer), 1, 0.001);
}

TEST(Budgets, TwoReplaysShareOneToRsUplinks) {
  const std::vector<TraceRow> rows{stream(0, 5, gbps(300), 300ms), stream(0, 9, gbps(700), 300ms)};
  Rig one(fabric_of(16, 4, 4), rows);
  one.drain();
  Rig two(fabric_of(16, 4, 4), {rows[0]});
  two.replay_beside({rows[1]});
  two.drain();
  EXPECT_NEAR(ratio(two.dropped(), one.dropped()), 1, 0.02);
}

TEST(Budgets, BytesWithNoSpineLeftAreDroppedWithThatCause) {
  Rig rig(fabric_of(8, 1, 1), {stream(0, 2, gbps(1), 100ms, 10ms), flow(1, 3, mib(1), 10ms)});
  for (const SpineId spine : id_range<SpineId>(0, 2)) rig.kill(spine);
  rig.announce_outages();
  rig.run_until(3s);
  EXPECT_EQ(rig.dropped(DropCause::kNoRoute), rig.offered());
}

TEST(Budgets, FlowsUnderWayStillPayForRelaysWhenTheLinkModelMoves) {
  const auto last_finish = [](Duration drained_at) {
    std::vector<TraceRow> rows;
    rows.reserve(16);
    for (int src = 0; src < 16; ++src) rows.push_back(flow(src, (src + 5) % 16, mib(20'000), 50ms));
    Rig rig(fabric_of(16, 0, 5), rows);
    rig.run_until(drained_at);
    rig.set_drained({.spine = SpineId(0)}, true);
    rig.announce_outages();
    rig.drain();
    return std::ranges::max(rig.finish_times() | std::views::values);
  };
  EXPECT_NEAR(ratio(last_finish(60ms), last_finish(0ms)), 1, 0.02);
}

TEST(Budgets, ALinkModelThatReturnsChargesNoOldOverload) {
  Rig rig(fabric_of(160, 3, 3), all_shifted(160, gbps(250), 200ms), 1);
  const auto drain_first_spine = [&](Duration at, bool drained) {
    rig.run_until(at);
    rig.set_drained({.spine = SpineId(0)}, drained);
    rig.announce_outages();
  };
  drain_first_spine(100ms, true);
  drain_first_spine(2s, false);
  const Bytes before = rig.dropped();
  rig.replay(all_shifted(160, gbps(1), 200ms));
  rig.drain();
  EXPECT_EQ(rig.dropped(), before);
}

TEST(Budgets, AHostsClockChangesNoCapacity) {
  const auto load = [](Duration ahead) {
    Rig rig(fabric_of(16, 0, 4), {}, 2);
    rig.set_clock(HostId(0), ahead);
    rig.run_until(10s);
    rig.replay(all_shifted(16, gbps(700), 1s));
    rig.drain();
    EXPECT_EQ(rig.accepted(), rig.offered());
    return rotor_load(rig, 1s);
  };
  const double usual = load(0s);
  EXPECT_LE(usual, 1);
  for (const Duration ahead : {-200ms, 200ms, -5000ms, 5000ms})
    EXPECT_NEAR(load(ahead), usual, 0.01) << in_ms(ahead);
}

TEST(Budgets, FlowsShareAReceiverThoughTheirClocksDisagree) {
  constexpr Bytes kSize{2'000'000'000};
  for (const Duration ahead : {-200ms, -50ms, 200ms, -5000ms}) {
    Rig rig(fabric_of(16, 0, 8), {});
    rig.set_clock(HostId(0), ahead);
    rig.run_until(10s);
    const Duration start = rig.replay({flow(0, 15, kSize), flow(4, 15, kSize)});
    rig.drain();
    const Duration together = kSize * 2 / (rig.site().fabric.rotor_link() * 8);
    EXPECT_NEAR(ratio(rig.finish_times().at(2) - start, together), 1, 0.05) << in_ms(ahead);
  }
}

TEST(Budgets, FlowsGetOnlyWhatStreamsAndSpreadTrafficLeaveOfAReceiver) {
  for (const int tors : {16, 150}) {
    const Fabric fabric = fabric_of(tors, 16, 32);
    const Rate links = (fabric.link * 16) + (fabric.rotor_link() * 32);
    std::vector<TraceRow> rows;
    for (int src = 1; src < 16; ++src)
      rows.push_back(src % 2 == 1 ? flow(src, 0, links * 20ms) : stream(src, 0, links / 10, 200ms));
    for (int src = 0; src < tors; ++src) rows.push_back(stream(src, kAllTors, links * 4 / 10, 200ms));
    Rig rig(fabric, rows);
    rig.drain();
    const Duration end = std::ranges::max(rig.finish_times() | std::views::values);
    // Even if every drop was of its traffic.
    EXPECT_LE(ratio((links * 380ms) - rig.dropped(), links * end), 1.03) << tors;
  }
}

TEST(Budgets, SpreadTrafficDoesNotPassAReceiversDrainedPorts) {
  for (const int tors : {16, 150}) {
    Rig rig(fabric_of(tors, 16, 32), {});
    for (const SpineId spine : id_range<SpineId>(2, 44)) rig.set_drained({spine, TorId(0)}, true);
    rig.announce_outages();
    rig.run_until(100ms);
    std::vector<TraceRow> rows;
    for (int src = 1; src < tors; ++src) rows.push_back(stream(src, kAllTors, gbps(2000), 1s));
    rig.replay(rows);
    rig.drain();
    const Rate left = gbps(200) + (rig.site().fabric.rotor_link() * 4);
    EXPECT_NEAR(ratio(rig.dropped(), (gbps(2000) - left) * 1s), 1, 0.05) << tors;
  }
}

TEST(Budgets, AnOverloadedRingKeepsMovingWithinItsLinks) {
  for (const int tors : {100, 130, 300}) {
    Fabric fabric = fabric_of(tors, 1, 0);
    fabric.buffer = mib(1);
    std::vector<TraceRow> rows;
    rows.reserve(static_cast<std::size_t>(tors));
    for (int src = 0; src < tors; ++src) rows.push_back(stream(src, kAllTors, gbps(144), 200ms));
    Rig rig(fabric, rows);
    rig.drain();
    EXPECT_EQ(rig.held(), Bytes()) << tors;
    // A byte crosses half of the links in the mean.
    EXPECT_LE(rig.delivered(), (fabric.link * 420ms) + (fabric.buffer * tors)) << tors;
    EXPECT_GE(rig.delivered(), fabric.link * 200ms) << tors;
  }
}

TEST(Budgets, LinksCarryNoMoreWhileTheLinkModelIsLate) {
  Rig rig(fabric_of(16, 0, 4), all_shifted(16, gbps(700), 1s));
  rig.lose_answers(true);
  rig.drain();
  EXPECT_NEAR(rotor_load(rig, 1s), 0.95, 0.07);
}

}  // namespace
}  // namespace heliostat
