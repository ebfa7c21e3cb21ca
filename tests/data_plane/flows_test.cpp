// A flow ends when its bytes have arrived, by the links that its pair had.
#include <gtest/gtest.h>

#include "data_plane/rig.h"

namespace heliostat {
namespace {

constexpr Bytes kGigabyte{1'000'000'000};

Rate packet_links(const Fabric& fabric) {
  return (fabric.rotor_link() * static_cast<std::int64_t>(fabric.rotors.spines)) +
         (fabric.link * static_cast<std::int64_t>(fabric.statics.spines));
}

TraceRow between_servers(TraceRow row, std::uint16_t src, std::uint16_t dst) {
  row.servers = {src, dst, 32};
  return row;
}

TEST(Flows, SourcesShowDemandForAsLongAsTheirReceiverHoldsThemBack) {
  for (const auto& [tors, statics] : {std::pair(16, 4), {16, 0}, {150, 4}}) {
    const Fabric fabric = fabric_of(tors, statics, 4);
    std::vector<TraceRow> rows;
    for (int src = 1; src < 16; ++src) rows.push_back(flow(src, 0, fabric.fallback_rate() * 500ms / 15));
    Rig rig(fabric, rows);
    rig.drain();
    Bytes in_last_half;
    for (const Rig::Run& run : rig.runs()) in_last_half += run.start >= 250ms ? run.bytes : Bytes();
    EXPECT_NEAR(ratio(in_last_half, rig.offered()), 0.5, 0.03) << tors << " ToRs";
    EXPECT_NEAR(ratio(std::ranges::max(rig.finish_times() | std::views::values), 500ms), 1, 0.02);
  }
}

TEST(Flows, ACircuitServesOnlyItsOwnPairAndOnlyWhileItIsLit) {
  const Fabric fabric = fabric_of(16, 4, 4);
  std::vector<TraceRow> rows;
  for (int src = 1; src < 16; ++src) rows.push_back(flow(src, 0, kGigabyte * 4));
  for (const Duration lit_for : {20ms, 150ms}) {
    Rig rig(fabric, rows);
    rig.connect(0, 1, 0);
    rig.run_until(lit_for);
    rig.release(0, 1, 0);
    rig.drain();
    const Rate each = packet_links(fabric) / 15;
    const Bytes on_circuit = fabric.link * lit_for;
    EXPECT_NEAR(ratio(rig.finish_times().at(1), (kGigabyte * 4 - on_circuit) / each), 1, 0.02);
    EXPECT_NEAR(ratio(rig.finish_times().at(2), (rig.offered() - on_circuit) / packet_links(fabric)), 1,
                0.02);
    EXPECT_NEAR(ratio(rig.delivered(Path::kCircuit), on_circuit), 1, 0.02);
  }
}

TEST(Flows, ThoseThatTheirOwnServerHoldsBackTakeNoMoreAtTheReceiver) {
  for (const int other : {1, 2}) {
    std::vector<TraceRow> rows{flow(2, 0, kGigabyte)};
    Rig alone(fabric_of(16, 16, 32), rows);
    alone.drain();
    rows.insert(rows.end(), 40, between_servers(flow(other, 0, kGigabyte), 0, 0));
    Rig rig(fabric_of(16, 16, 32), rows);
    rig.drain();
    EXPECT_NEAR(ratio(rig.finish_times().at(1), alone.finish_times().at(1)), 1, 0.15) << other;
  }
}

// Ten servers each have one flow of 20 for the same server, which so has half of its link left.
TEST(Flows, ThoseThatTheirOwnServerHoldsBackTakeNoMoreOfTheReceivingServer) {
  std::vector<TraceRow> rows{between_servers(flow(1, 0, gbps(50) * 20ms), 0, 0)};
  for (int src = 2; src < 12; ++src) {
    for (std::uint16_t server = 0; server < 20; ++server)
      rows.push_back(between_servers(flow(src, 0, kGigabyte), 0, server));
  }
  Rig rig(fabric_of(16, 16, 32), rows);
  rig.drain();
  EXPECT_NEAR(in_ms(rig.finish_times().at(1)), 20, 0.5);
}

TEST(Flows, OneWhoseBytesWereLostNeverFinishesThoughLaterOnesOfItsPairDo) {
  Rig rig(fabric_of(16, 4, 1), {flow(0, 5, Bytes(20'000), 10ms), flow(0, 5, Bytes(20'000), 100ms)});
  rig.kill(SpineId(4));
  rig.run_until(60ms);
  rig.revive(SpineId(4));
  rig.drain();
  ASSERT_EQ(rig.delivered(), Bytes(20'000));
  EXPECT_FALSE(rig.finish_times().contains(1));
  EXPECT_TRUE(rig.finish_times().contains(2));
}

TEST(Flows, ADeadHostsTakeNothingFromLaterOnes) {
  const auto time_of_probe = [](std::vector<TraceRow> earlier) {
    Rig rig(fabric_of(16, 4, 4), std::move(earlier));
    rig.run_until(100ms);
    rig.halt(HostId(0));
    rig.announce_outages();
    rig.run_until(2s);
    const Duration start = rig.replay({between_servers(flow(9, 5, kGigabyte), 0, 0)});
    rig.run_until(3s);
    return rig.finish_times().contains(1) ? rig.finish_times().at(1) - start : 1h;
  };
  const std::vector<TraceRow> large(8, between_servers(flow(0, 5, kGigabyte * 10'000), 0, 0));
  EXPECT_NEAR(ratio(time_of_probe(large), time_of_probe({})), 1, 0.001);
}

TEST(Flows, NoNumberOfThemIsTooManyToWait) {
  constexpr std::int64_t kFlows = 1'100'000;
  std::vector<TraceRow> rows;
  rows.reserve(kFlows);
  for (std::int64_t index = 0; index < kFlows; ++index)
    rows.push_back(flow(1, 0, Bytes(100'000), 10ns * index));
  Rig rig(fabric_of(16, 4, 4), std::move(rows));
  rig.drain();
  EXPECT_EQ(rig.delivered(), rig.offered());
  EXPECT_EQ(rig.finished_flows(), kFlows);
}

TEST(Flows, ToAllToRsAreNotDroppedAtServersThatAreFull) {
  Fabric fabric = fabric_of(9, 0, 8);
  fabric.servers = gbps(100);
  fabric.buffer = mib(1);
  const TraceRow to_all{.start = 20ms, .bytes = kGigabyte, .src = TorId(2), .dst = kAllTors};
  Rig rig(fabric, {stream(1, 0, gbps(100), 200ms), to_all});
  rig.connect(0, 1, 0);
  rig.drain();
  EXPECT_EQ(rig.delivered() - rig.delivered(Path::kCircuit), kGigabyte);
  // ToR 0's servers have no room for its eighth until the stream has ended.
  EXPECT_NEAR(in_ms(rig.finish_times().at(2)), 200 + 10, 5);
}

TEST(Flows, ToAllToRsFinishWithTheirSourceWhileReceiversKeepUp) {
  for (const std::size_t tors : {2, 9, 200}) {
    const TraceRow large{.bytes = kGigabyte, .src = TorId(1), .dst = kAllTors};
    const TraceRow tiny{.start = 1ms, .bytes = Bytes(3), .src = TorId(1), .dst = kAllTors};
    Fabric fabric = fabric_of(tors, 4, 8);
    fabric.servers = gbps(100);
    Rig rig(fabric, {large, tiny}, 2);
    rig.drain();
    EXPECT_EQ(rig.delivered(), rig.offered());
    EXPECT_NEAR(in_ms(rig.finish_times().at(1)), 81, 1.1) << tors;
    EXPECT_NEAR(in_ms(rig.finish_times().at(2)), 2, 1.1) << tors;
  }
}

TEST(Flows, ToAllToRsAreUnfinishedIfAHostIsDead) {
  for (const std::size_t tors : {16, 200}) {
    Rig rig(fabric_of(tors, 4, 8), {{.start = 20ms, .bytes = kGigabyte, .src = TorId(0), .dst = kAllTors}});
    rig.kill(HostId(3));
    rig.announce_outages();
    rig.drain();
    EXPECT_NEAR(ratio(rig.dropped(), kGigabyte), 0.25, 0.02);
    EXPECT_TRUE(rig.finish_times().empty());
  }
}

}  // namespace
}  // namespace heliostat
