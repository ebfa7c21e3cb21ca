// What a host saves by cutting traffic coarsely, and what must stay the same.
#include <gtest/gtest.h>

#include "data_plane/rig.h"

namespace heliostat {
namespace {

constexpr int kTors = 249;  // Every pair has one slot of 8 rotors.

// The rotors are 90% full, and each ToR has a circuit.
std::vector<TraceRow> busy_rows() {
  std::vector<TraceRow> rows;
  for (int src = 0; src < kTors; ++src) {
    rows.push_back(stream(src, kAllTors, gbps(240), 400ms));
    rows.push_back(stream(src, (src + 3) % kTors, gbps(200), 400ms));
    rows.push_back(stream(src, (src + 70) % kTors, gbps(90), 400ms, 1ms));
  }
  return rows;
}

void connect_all(Rig& rig) {
  for (int src = 0; src < kTors; ++src) rig.connect(0, src, (src + 70) % kTors);
}

// The feeders get to run once in `gap`. Returns how many frames the hosts sent meanwhile.
std::size_t run_haltingly(Rig& rig, Duration from, Duration until, Duration gap) {
  const std::size_t before = rig.uplink_frames();
  for (Duration now = from + gap; now <= until; now += gap) {
    rig.stall_feeders(now);
    rig.run_until(now);
    EXPECT_EQ(rig.accepted(), rig.delivered() + rig.dropped() + rig.held());
  }
  return rig.uplink_frames() - before;
}

TEST(Grain, AHostThatIsBehindSendsFewerFramesOfTheSameBytesUntilItHasCaughtUp) {
  Rig rig(fabric_of(kTors, 4, 8), busy_rows(), 2);
  connect_all(rig);
  run_haltingly(rig, 0ms, 30ms, 1ms);
  const std::size_t prompt = run_haltingly(rig, 30ms, 90ms, 1ms);
  run_haltingly(rig, 90ms, 120ms, 15ms);
  EXPECT_LT(run_haltingly(rig, 120ms, 240ms, 15ms), 2 * prompt / 3);
  run_haltingly(rig, 240ms, 360ms, 1ms);
  EXPECT_GT(run_haltingly(rig, 360ms, 390ms, 1ms), prompt * 4 / 10);
  rig.drain();
  EXPECT_EQ(rig.delivered(), rig.offered());
  EXPECT_EQ(rig.delivered(Path::kCircuit), gbps(90) * 400ms * kTors);
  EXPECT_EQ(rig.dark_link_packets(), 0);
}

TEST(Grain, ASmallHostOfALargeFabricDoesTheSame) {
  constexpr int kManyTors = 1024;
  std::vector<TraceRow> rows;
  for (int src = 0; src < 32; ++src) {
    rows.push_back(stream(src, kAllTors, gbps(240), 240ms));
    rows.push_back(stream(src, src + 500, gbps(200), 240ms));
  }
  Rig rig(fabric_of(kManyTors, 4, 8), rows, kManyTors / 32);
  run_haltingly(rig, 0ms, 30ms, 1ms);
  const std::size_t prompt = run_haltingly(rig, 30ms, 90ms, 1ms);
  run_haltingly(rig, 90ms, 120ms, 30ms);
  EXPECT_LT(run_haltingly(rig, 120ms, 240ms, 30ms), prompt);
  rig.drain();
  EXPECT_EQ(rig.delivered(), rig.offered());
}

TEST(Grain, ACircuitReleasedWhileBehindCarriesAllThatHadArrived) {
  Rig rig(fabric_of(kTors, 4, 8), {stream(0, 200, gbps(80), 100ms)}, 2);
  rig.connect(0, 0, 200);
  run_haltingly(rig, 0ms, 10ms, 1ms);
  run_haltingly(rig, 10ms, 55ms, 15ms);
  rig.release(0, 0, 200);
  rig.drain();
  EXPECT_EQ(rig.delivered(Path::kCircuit), gbps(80) * 55ms);
  EXPECT_EQ(rig.delivered(), rig.offered());
  EXPECT_EQ(rig.dark_link_packets(), 0);
}

TEST(Grain, AReceiverStillTakesNoMoreThanItsDownlinksCarry) {
  std::vector<TraceRow> rows;
  for (int src = 1; src <= 16; ++src) rows.push_back(stream(src * 15, 0, gbps(100), 1s));
  const Fabric fabric = fabric_of(kTors, 0, 8);
  Rig rig(fabric, rows, 2);
  run_haltingly(rig, 0ms, 1s, 20ms);
  rig.drain();
  EXPECT_NEAR(ratio(rig.delivered(), fabric.rotor_link() * 8 * 1s), 1, 0.03);
}

TEST(Grain, ManyHostsGatherACircuitsBytesUnlessTheServersCanBeTooSlow) {
  for (const auto& [servers, frames] : {std::pair(gbps(6400), 10), {gbps(200), 60}}) {
    Fabric fabric = fabric_of(64, 4, 8);
    fabric.servers = servers;
    Rig rig(fabric, {stream(0, 50, gbps(80), 300ms)}, 16);
    rig.connect(0, 0, 50);
    rig.drain();
    EXPECT_EQ(rig.delivered(Path::kCircuit), rig.offered());
    EXPECT_NEAR(rig.uplink_frames(), frames, 1);
  }
}

}  // namespace
}  // namespace heliostat
