// Every byte is accounted for, on any fabric and through any outage.
#include <gtest/gtest.h>

#include "base/random.h"
#include "data_plane/rig.h"

namespace heliostat {
namespace {

constexpr Duration kLength = 80ms;

int draw(Random& random, std::size_t below) { return static_cast<int>(random.below(below)); }

std::vector<TraceRow> random_rows(Random& random, std::size_t tors) {
  std::vector<TraceRow> rows(random.below(120));
  for (TraceRow& row : rows) {
    row.src = TorId(random.below(tors));
    row.dst = random.chance(0.2) ? kAllTors : TorId((row.src.value + 1 + random.below(tors - 1)) % tors);
    row.start = 1us * random.between(0, whole_us(kLength));
    row.duration = random.chance(0.3) ? 0us : 1us * random.between(1, std::int64_t{1} << random.below(17));
    row.bytes = Bytes(random.between(1, std::int64_t{1} << random.below(31)));
  }
  return rows;
}

// Joins each ToR to the one `shift` further on, or undoes that.
void shift_circuits(Rig& rig, int index, int shift, bool connect) {
  const int tors = static_cast<int>(rig.site().fabric.tors);
  for (int src = 0; shift != 0 && src < tors; ++src) {
    (rig.*(connect ? &Rig::connect : &Rig::release))(index, src, (src + shift) % tors);
  }
}

class RandomTraffic : public testing::TestWithParam<int> {
 protected:
  void run_checking_sums(Rig& rig, bool outages) {
    const Fabric& fabric = rig.site().fabric;
    std::vector<int> shifts(fabric.demand_aware.spines);
    for (Duration now = 0ns; now < 2 * kLength; now += random_.between(1ns, 6ms)) {
      rig.run_until(now);
      if (!shifts.empty()) {
        const int index = draw(random_, shifts.size());
        shift_circuits(rig, index, shifts[index], false);
        shifts[index] = draw(random_, fabric.tors);
        shift_circuits(rig, index, shifts[index], true);
      }
      if (outages && random_.chance(0.05)) rig.kill(SpineId(random_.below(fabric.spine_count())));
      if (outages && random_.chance(0.01)) rig.kill(HostId(random_.below(rig.site().layout.hosts)));
      if (random_.chance(0.2)) rig.announce_outages();
      if (random_.chance(0.05)) rig.stall_feeders(now + 20ms);
      ASSERT_EQ(rig.accepted(), rig.delivered() + rig.dropped() + rig.held());
    }
    EXPECT_EQ(rig.dark_link_packets(), 0);
    EXPECT_EQ(rig.dropped(DropCause::kOverCapacity), Bytes());
  }

  Fabric generated_fabric() {
    Fabric fabric = fabric_of(2 + random_.below(std::size_t{1} << random_.below(7)), 0, 0);
    fabric.statics.spines = random_.below(4);
    fabric.rotors.spines = random_.below(4);
    fabric.demand_aware.spines = random_.below(3);
    if (fabric.statics.spines + fabric.rotors.spines == 0) fabric.rotors.spines = 40;
    fabric.buffer = mib(random_.between(1, 128));
    fabric.data_plane.frame_period = 1ms * random_.between(1, 12);
    return fabric;
  }

  Random random_{static_cast<std::uint64_t>(GetParam())};
};

TEST_P(RandomTraffic, IsAllAcceptedAndDrainsAndEveryFlowFinishes) {
  const Fabric fabric = generated_fabric();
  const std::vector<TraceRow> rows = random_rows(random_, fabric.tors);
  Rig rig(fabric, rows, 1 + random_.below(8));
  run_checking_sums(rig, false);
  rig.drain();
  EXPECT_EQ(rig.accepted(), rig.offered());
  EXPECT_EQ(rig.held(), Bytes());
  EXPECT_EQ(rig.delivered() + rig.dropped(DropCause::kBufferOverflow), rig.offered());
  EXPECT_EQ(std::ssize(rig.finish_times()), std::ranges::count(rows, 0ns, &TraceRow::duration));
}

TEST_P(RandomTraffic, AddsUpOnHostsThatAreManyOrLargeEnoughToCutItCoarsely) {
  Fabric fabric = generated_fabric();
  fabric.tors = 128;
  const std::vector<TraceRow> rows = random_rows(random_, 6);  // A few ToRs with much to do.
  Rig rig(fabric, rows, GetParam() % 2 == 0 ? 2 : 16);
  run_checking_sums(rig, false);
  rig.drain();
  EXPECT_EQ(rig.delivered() + rig.dropped(DropCause::kBufferOverflow), rig.offered());
}

TEST_P(RandomTraffic, AddsUpThroughOutagesOnAnOperatorsMatchings) {
  const Fabric fabric = random_fabric(random_);
  Rig rig(fabric, random_rows(random_, fabric.tors), 1 + random_.below(8));
  run_checking_sums(rig, true);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomTraffic, testing::Range(0, 25));

TEST(Outages, TrafficGoesAroundDeadSpinesAndADeadHost) {
  Rig rig(fabric_of(64, 4, 4), {stream(0, 20, gbps(250), 200ms), stream(1, 30, gbps(1), 200ms)});
  rig.kill(SpineId(1));
  rig.kill(SpineId(5));  // The one rotor that joins these pairs.
  rig.kill(HostId(3));
  rig.announce_outages();
  rig.drain();
  EXPECT_EQ(rig.delivered(), rig.offered());
  EXPECT_EQ(rig.delivered(Path::kRotorDirect), Bytes());
  EXPECT_GT(rig.delivered(Path::kStatic), Bytes());
}

TEST(Outages, ACircuitOnAQuietSpineIsLeftUnused) {
  Rig rig(fabric_of(64, 4, 4), {stream(0, 20, gbps(80), 100ms)});
  rig.connect(0, 0, 20);
  rig.run_until(40ms);
  rig.kill(SpineId(8));
  rig.announce_outages();
  rig.drain();
  EXPECT_GE(rig.delivered() - rig.delivered(Path::kCircuit), gbps(80) * 60ms);
  EXPECT_LE(rig.dropped(), gbps(80) * 20ms);
}

TEST(Outages, BytesForADeadToRAreDroppedWithThatCause) {
  Rig rig(fabric_of(64, 4, 4), {stream(0, 60, gbps(100), 50ms), flow(1, 61, mib(10))});
  rig.kill(HostId(3));
  rig.announce_outages();
  rig.drain();
  EXPECT_EQ(rig.dropped(DropCause::kTorDown), rig.offered());
}

TEST(Jitter, StepsFromBeforeAnIdleToRsCircuitsDoNotUseThem) {
  Rig rig(fabric_of(16, 2, 2), {stream(0, 9, gbps(80), 50ms, 100ms)});
  rig.run_until(50ms);
  rig.stall_feeders(1500ms);
  rig.run_until(200ms);
  rig.connect(0, 0, 9);
  rig.run_until(1400ms);
  rig.connect(1, 0, 10);
  rig.drain();
  EXPECT_EQ(rig.delivered(), rig.offered());
  EXPECT_EQ(rig.delivered(Path::kCircuit), Bytes());
}

// The first half leaves no room on the rotors. Were its transit taken to go on, the second would not fit.
TEST(Jitter, RatesDoNotOutliveTheLinkModel) {
  const Fabric fabric = fabric_of(65, 1, 8);
  std::vector<TraceRow> rows;
  for (int src = 0; src < 65; ++src) {
    rows.push_back(stream(src, (src + 1) % 65, fabric.rotor_link() * 4, 20ms));
    rows.push_back(stream(src, kAllTors, fabric.rotor_link() * 7, 50ms, 20ms));
  }
  Rig rig(fabric, rows);
  rig.run_until(15ms);
  rig.kill(SpineId(0));
  rig.drain();
  EXPECT_EQ(rig.delivered(), rig.offered());
}

TEST(Jitter, AStalledFeederDoesNotLookLikeABurst) {
  std::vector<TraceRow> rows;
  for (int src = 0; src < 65; ++src) {
    rows.push_back(stream(src, kAllTors, gbps(500), 200ms));
    rows.push_back(stream(src, (src + 3) % 65, gbps(50), 200ms));
  }
  Rig rig(fabric_of(65, 0, 8), rows);
  rig.run_until(50ms);
  rig.stall_feeders(120ms);
  rig.drain();
  EXPECT_EQ(rig.delivered(), rig.offered());
}

// Bug 4703. The streams fit only with their circuits.
TEST(Jitter, AFeederThatStallsForMostOfALeaseStillFindsItsCircuits) {
  Rig rig(fabric_of(16, 0, 1), {stream(0, 9, gbps(790), 1s)});
  for (int index = 0; index < 8; ++index) rig.connect(index, 0, 9);
  rig.run_until(50ms);
  rig.stall_feeders(850ms);
  rig.drain();
  EXPECT_EQ(rig.delivered(), rig.offered());
}

TEST(Batching, AHostSendsEachSpineAboutOneMessageAPeriod) {
  std::vector<TraceRow> rows;
  rows.reserve(64);
  for (int src = 0; src < 64; ++src) rows.push_back(stream(src, (src + 9) % 64, gbps(500), 500ms));
  Rig rig(fabric_of(64, 4, 4), rows);
  rig.run_until(500ms);
  EXPECT_LE(rig.uplink_messages(), 4 * 8 * 50);
  EXPECT_GE(rig.uplink_messages(), 4 * 8 * 45);
  EXPECT_LE(rig.load_messages(), 4 * (500ms / load_report_period(rig.site())));
}

}  // namespace
}  // namespace heliostat
