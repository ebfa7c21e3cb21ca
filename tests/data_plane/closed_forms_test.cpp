// The model against cases whose answer can be worked out by hand.
#include <gtest/gtest.h>

#include "data_plane/rig.h"

namespace heliostat {
namespace {

constexpr Rate kRotorLink = Bytes(37 * 1500) / 5us;  // The lit part of a slot holds 37 packets.

std::vector<TraceRow> uniform(int tors, Rate rate, Duration duration) {
  std::vector<TraceRow> rows;
  rows.reserve(tors);
  for (int src = 0; src < tors; ++src) rows.push_back(stream(src, kAllTors, rate, duration));
  return rows;
}

std::vector<TraceRow> permutation(int tors, Rate rate, Duration duration) {
  std::vector<TraceRow> rows;
  rows.reserve(tors);
  for (int src = 0; src < tors; ++src) rows.push_back(stream(src, (src + 7) % tors, rate, duration));
  return rows;
}

TEST(OneCircuit, CarriesEverythingUpToTheLinkRate) {
  Rig rig(fabric_of(16, 2, 2), {stream(0, 9, gbps(100), 100ms)});
  rig.connect(0, 0, 9);
  rig.drain();
  EXPECT_NEAR(ratio(rig.delivered(Path::kCircuit), rig.offered()), 1, 1e-6);
  EXPECT_EQ(rig.delivered(), rig.offered());
}

TEST(OneCircuit, AloneItDeliversItsRatePlusOneBuffer) {
  Rig rig(fabric_of(16, 0, 0), {stream(0, 9, gbps(150), 100ms)});
  rig.connect(0, 0, 9);
  rig.drain();
  EXPECT_EQ(rig.delivered(Path::kCircuit), gbps(100) * 100ms + mib(128));
  EXPECT_EQ(rig.dropped(DropCause::kBufferOverflow), gbps(50) * 100ms - mib(128));
}

TEST(OneCircuit, CarriesNothingFromBeforeItWasUpAndNothingAfterItsRelease) {
  Rig rig(fabric_of(16, 2, 2), {stream(0, 9, gbps(80), 100ms)});
  rig.run_until(20ms);
  rig.connect(0, 0, 9);
  rig.run_until(70ms);
  rig.release(0, 0, 9);
  rig.drain();
  EXPECT_EQ(rig.delivered(Path::kCircuit), gbps(80) * 50ms);
  EXPECT_EQ(rig.delivered(), rig.offered());
  EXPECT_EQ(rig.dark_link_packets(), 0);
}

TEST(OneCircuit, AFlowTakesItsSizeOverTheLinkRate) {
  Rig rig(fabric_of(16, 0, 0), {flow(0, 9, Bytes(1'250'000'000), 3ms)});
  rig.connect(0, 0, 9);
  rig.drain();
  EXPECT_NEAR(in_ms(rig.finish_times().at(1)), 103, 0.001);
  EXPECT_EQ(rig.delivered(Path::kCircuit), rig.offered());
}

TEST(OneCircuit, FlowsOfAPairShareItEqually) {
  Rig rig(fabric_of(16, 0, 0), {flow(0, 9, Bytes(12'500'000)), flow(0, 9, Bytes(37'500'000))});
  rig.connect(0, 0, 9);
  rig.drain();
  EXPECT_NEAR(in_ms(rig.finish_times().at(1)), 2, 0.001);
  EXPECT_NEAR(in_ms(rig.finish_times().at(2)), 4, 0.001);
}

TEST(Rotors, UniformTrafficAllGoesDirectUpToTheirCapacity) {
  Rig rig(fabric_of(65, 4, 8), uniform(65, kRotorLink * 8 - gbps(1), 100ms));
  rig.drain();
  EXPECT_EQ(rig.delivered(Path::kRotorDirect), rig.offered());
}

// 12 slots lead to 8 peers, so half of them get two.
TEST(Rotors, UniformTrafficFillsTheSlotsOfPeersThatHaveOnlyOne) {
  Rig rig(fabric_of(9, 0, 6), {stream(0, kAllTors, kRotorLink * 5, 100ms)});
  rig.drain();
  EXPECT_NEAR(ratio(rig.delivered(Path::kRotorDirect), kRotorLink * 100ms), 4 * 0.5 + 4 * 5.0 / 8, 0.001);
  EXPECT_EQ(rig.delivered(), rig.offered());
}

TEST(Rotors, UniformOverloadGetsTheirCapacity) {
  Rig rig(fabric_of(65, 0, 8), uniform(65, gbps(1000), 400ms));
  rig.drain();
  EXPECT_NEAR(ratio(rig.delivered(), (kRotorLink * 8 * 400ms + mib(128)) * 65), 1, 0.001);
}

// Of C bytes of capacity, one in N - 1 leads straight to the destination, and the others carry each byte
// twice.
TEST(Rotors, APermutationGetsAboutHalfTheirCapacity) {
  Rig rig(fabric_of(65, 0, 8), permutation(65, gbps(1000), 1s));
  rig.drain();
  const Bytes capacity = kRotorLink * 8 * 1s * 65;
  EXPECT_NEAR(ratio(rig.delivered(), capacity), 0.5 + 0.5 / 64, 0.01);
}

TEST(Rotors, ALonePairGetsAllTheirCapacity) {
  Rig rig(fabric_of(65, 0, 8), {stream(0, 9, gbps(1000), 400ms)});
  rig.drain();
  EXPECT_NEAR(ratio(rig.delivered(), kRotorLink * 8 * 400ms + mib(128)), 1, 0.005);
  EXPECT_NEAR(ratio(rig.delivered(Path::kRotorDirect), rig.delivered()), 1.0 / 64, 0.001);
}

TEST(Rotors, BytesThatWaitForASlotTakeHalfACycleOfBuffer) {
  Rig rig(fabric_of(4096, 16, 32), {stream(0, kAllTors, gbps(2100), 100ms)});
  rig.run_until(50ms);
  EXPECT_NEAR(ratio(mib(128) - rig.plane_of(0).free_buffer(TorId(0)), Bytes(84'000'000)), 1, 0.001);
  EXPECT_FALSE(rig.plane_of(0).backlogged(TorId(0)));
}

TEST(Rotors, ASmallBufferLimitsTheirRate) {
  Fabric fabric = fabric_of(4096, 0, 32);
  fabric.buffer = mib(40);
  Rig rig(fabric, {stream(0, kAllTors, gbps(2100), 100ms)});
  rig.drain();
  EXPECT_NEAR(ratio(rig.delivered(), mib(40) / 320us * 100ms), 1, 0.005);
}

TEST(Rotors, AReceiverTakesNoMoreThanItsDownlinksCarry) {
  std::vector<TraceRow> rows;
  for (int src = 1; src <= 16; ++src) rows.push_back(stream(src * 4, 0, gbps(100), 1s));
  Rig rig(fabric_of(65, 0, 8), rows);
  rig.drain();
  EXPECT_NEAR(ratio(rig.delivered(), kRotorLink * 8 * 1s), 1, 0.03);
}

// Each source's slots to the receiver are full of what the other 15 send by way of it.
TEST(Rotors, BytesRelayedToACrowdedReceiverLeaveNoDirectSlots) {
  std::vector<TraceRow> rows;
  for (int src = 1; src <= 16; ++src) rows.push_back(stream(src * 4, 0, gbps(100), 100ms));
  Rig rig(fabric_of(65, 0, 8), rows);
  rig.drain();
  EXPECT_LT(ratio(rig.delivered(Path::kRotorDirect), rig.delivered()), 0.005);
}

// With one rotor, the slot from ToR 0 to ToR d is number d - 1 of 64, and the flow starts with a cycle.
TEST(Rotors, AFlowThatFitsItsOwnSlotEndsInThatSlot) {
  for (const int dst : {5, 33, 60}) {
    Rig rig(fabric_of(65, 0, 1), {});
    const Duration start = next_multiple(rig.trace_start() + 1ms, 320us) - rig.trace_start();
    rig.replay({flow(0, dst, kRotorLink * 2us, start - 1ms)});
    rig.drain();
    EXPECT_NEAR(in_ms(rig.finish_times().at(1) - start) * 1000, (dst - 1) * 5 + 2, 0.1);
  }
}

TEST(Servers, AReceiverTakesNoMoreThanItsServersDo) {
  Fabric fabric = fabric_of(16, 4, 8);
  fabric.servers = gbps(100);
  Rig rig(fabric, {stream(1, 0, gbps(90), 1s), stream(9, 0, gbps(90), 1s)});
  rig.drain();
  EXPECT_NEAR(ratio(rig.delivered(), gbps(100) * 1s + mib(128)), 1, 0.02);
}

TEST(Servers, AFlowIsNoFasterThanTheirLinks) {
  Fabric fabric = fabric_of(16, 4, 8);
  fabric.servers = gbps(100);
  Rig rig(fabric, {flow(1, 0, gbps(100) * 30ms)});
  rig.drain();
  EXPECT_NEAR(in_ms(rig.finish_times().at(1)), 30, 0.1);
}

// Six servers a ToR, with 10 Gb/s each.
std::map<std::uint64_t, Duration> finish_times_of_server_flows(
    std::initializer_list<std::array<int, 3>> from_to_and_ms) {
  Fabric fabric = fabric_of(16, 4, 8);
  fabric.servers = gbps(60);
  std::vector<TraceRow> rows;
  for (const auto [src, dst, alone_ms] : from_to_and_ms) {
    rows.push_back(flow(src / 6, dst / 6, gbps(10) * (1ms * alone_ms)));
    rows.back().servers = {static_cast<std::uint16_t>(src % 6), static_cast<std::uint16_t>(dst % 6), 6};
  }
  Rig rig(fabric, rows);
  rig.run_until(5ms);
  EXPECT_FALSE(rig.plane_of(0).backlogged(TorId(0)));
  rig.drain();
  EXPECT_EQ(rig.delivered(), rig.offered());
  return rig.finish_times();
}

TEST(Servers, EachHasItsOwnLink) {
  const auto times = finish_times_of_server_flows({{0, 6, 30}, {1, 7, 50}});
  EXPECT_NEAR(in_ms(times.at(1)), 30, 0.05);
  EXPECT_NEAR(in_ms(times.at(2)), 50, 0.05);
}

TEST(Servers, FlowsFromOneShareItsLinkWhereverTheyGo) {
  const auto times = finish_times_of_server_flows({{0, 6, 10}, {0, 30, 30}, {1, 7, 15}});
  EXPECT_NEAR(in_ms(times.at(1)), 20, 0.05);
  EXPECT_NEAR(in_ms(times.at(2)), 40, 0.05);
  EXPECT_NEAR(in_ms(times.at(3)), 15, 0.05);
}

TEST(Servers, FlowsToOneShareItsLink) {
  const auto times = finish_times_of_server_flows({{0, 6, 100}, {30, 6, 300}, {60, 7, 150}});
  EXPECT_NEAR(in_ms(times.at(1)), 200, 0.05);
  EXPECT_NEAR(in_ms(times.at(2)), 400, 0.05);
  EXPECT_NEAR(in_ms(times.at(3)), 150, 0.05);
}

TEST(StaticSpines, OnARingEachByteCostsEveryHop) {
  Fabric fabric = fabric_of(8, 1, 0);
  fabric.statics.matchings = {
      {TorId(1), TorId(2), TorId(3), TorId(4), TorId(5), TorId(6), TorId(7), TorId(0)}};
  std::vector<TraceRow> rows;
  rows.reserve(8);
  for (int src = 0; src < 8; ++src) rows.push_back(stream(src, (src + 4) % 8, gbps(100), 4s));
  Rig rig(fabric, rows);
  rig.drain();
  EXPECT_NEAR(ratio(rig.delivered(Path::kStatic), gbps(100) / 4 * 4s * 8), 1, 0.05);
}

TEST(StaticSpines, ALongDetourIsCutShortOnceItsSpinesAreBack) {
  Rig rig(fabric_of(512, 4, 0), {stream(0, 500, gbps(1), 20ms)});
  const auto lost = id_range<SpineId>(1, 4);  // Spine 0 is a ring.
  for (const SpineId spine : lost) rig.kill(spine);
  rig.announce_outages();
  rig.run_until(100ms);
  ASSERT_EQ(rig.delivered(), Bytes());
  for (const SpineId spine : lost) rig.revive(spine);
  rig.announce_outages();
  rig.run_until(1s);
  EXPECT_EQ(rig.delivered(), rig.offered());
}

TEST(StaticSpines, TakeOnlyWhatTheRotorsCannot) {
  Rig rig(fabric_of(65, 4, 8), {stream(0, 9, kRotorLink * 8 + gbps(200), 100ms)});
  rig.drain();
  EXPECT_EQ(rig.delivered(), rig.offered());
  EXPECT_NEAR(ratio(rig.delivered(Path::kStatic), gbps(200) * 100ms), 1, 0.02);
}

TEST(Incast, ShortFlowsFillEveryDownlinkThoughTheirFramesComeLater) {
  std::vector<TraceRow> rows;
  for (int src = 1; src <= 64; ++src) rows.push_back(flow(src, 0, mib(2)));
  Rig rig(fabric_of(65, 4, 8), rows);
  rig.drain();
  const Bytes on_any_path =
      rig.offered() - kRotorLink * 5us * 64;  // A flow's last slot's worth keeps to the rotors.
  EXPECT_NEAR(ratio(rig.delivered(Path::kStatic), on_any_path),
              ratio(gbps(400) * 1s, (kRotorLink * 8 + gbps(400)) * 1s), 0.005);
}

TEST(Incast, FlowsLoseNothingAndFinishAtTheReceiversRate) {
  std::vector<TraceRow> rows;
  for (int src = 1; src <= 64; ++src) rows.push_back(flow(src, 0, mib(100)));
  Rig rig(fabric_of(65, 4, 8), rows);
  rig.drain();
  EXPECT_EQ(rig.delivered(), rig.offered());
  ASSERT_EQ(rig.finish_times().size(), 64);
  for (const auto& [line, time] : rig.finish_times()) {
    EXPECT_NEAR(ratio(time, rig.offered() / (kRotorLink * 8 + gbps(400))), 1, 0.01);
  }
}

}  // namespace
}  // namespace heliostat
