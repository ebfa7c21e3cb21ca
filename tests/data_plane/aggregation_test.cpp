// How traffic is cut into steps and frames must not change what is dropped.
#include <gtest/gtest.h>

#include <numeric>

#include "base/random.h"
#include "data_plane/rig.h"
#include "emulation/data_plane/capacity_book.h"

namespace heliostat {
namespace {

Rate all_rotors(const Fabric& fabric) {
  return fabric.rotor_link() * static_cast<std::int64_t>(fabric.rotors.spines);
}

std::vector<TraceRow> fan_in(int sources, Rate each, Duration duration) {
  std::vector<TraceRow> rows;
  for (int src = 1; src <= sources; ++src) rows.push_back(stream(src * 10, 0, each, duration, 20ms));
  return rows;
}

// Keeps a few receivers' rotor downlinks up to 99% full, from sets of sources that take over from each other.
// No source sends a receiver more than an eighth of its rotors, so its own uplinks and the relays' have room.
class FittingTraffic {
 public:
  static constexpr Duration kLength = 350ms;

  FittingTraffic(const Fabric& fabric, Random& random) : fabric_(fabric), random_(random) {
    const Rate spread = random.chance(0.5) ? all_rotors(fabric) * random.between(1, 30) / 100 : Rate();
    for (std::size_t src = 0; spread > Rate() && src < fabric.tors; ++src)
      rows.push_back(stream(static_cast<int>(src), kAllTors, spread, kLength));
    const std::size_t first = random.below(fabric.tors - 2);
    // Neither receiver can relay for the other, since the links into it are full.
    const auto others = static_cast<std::int64_t>(fabric.tors) - 1;
    const Rate usable = all_rotors(fabric) * (others - 1) / others;
    for (const TorId dst : id_range<TorId>(first, first + 2)) {
      for (Duration start = 0ns; start < kLength;) {
        const Duration length = std::min<Duration>(kLength - start, 1us * (100 + up_to_power_of_two(19)));
        add_turn(dst, usable * random.between(90, 99) / 100 - spread, start, length);
        start += length;
      }
    }
  }

  std::vector<TraceRow> rows;

 private:
  std::int64_t up_to_power_of_two(std::int64_t highest) {
    return random_.between(1, std::int64_t{2} << random_.between(highest / 2, highest - 1));
  }

  void add_turn(TorId dst, Rate total, Duration start, Duration length) {
    std::vector<int> sources(fabric_.tors);
    std::iota(sources.begin(), sources.end(), 0);
    if (random_.chance(0.7)) random_.shuffle(sources);  // Otherwise they crowd onto the first hosts.
    std::erase(sources, dst.value);
    sources.resize(std::min<std::size_t>(sources.size(), 8 + up_to_power_of_two(10)));
    std::vector<std::int64_t> weights(sources.size());
    for (std::int64_t& weight : weights) weight = random_.between(1, 100);
    const std::int64_t all = std::reduce(weights.begin(), weights.end());
    for (std::size_t index = 0; index < sources.size(); ++index) {
      const Rate rate = std::min(total * weights[index] / all, all_rotors(fabric_) / 8);
      rows.push_back(stream(sources[index], dst, rate, length, start));
    }
  }

  const Fabric& fabric_;
  Random& random_;
};

void expect_all_carried(Rig& rig, bool feeders_stall) {
  for (Duration now = 30ms; feeders_stall && now < FittingTraffic::kLength; now += 30ms) {
    rig.stall_feeders(now);
    rig.run_until(now);
  }
  rig.drain();
  EXPECT_EQ(rig.dropped(), Bytes());
  EXPECT_EQ(rig.delivered(), rig.offered());
}

class Aggregation : public testing::TestWithParam<int> {
 protected:
  Random random_{static_cast<std::uint64_t>(GetParam())};
};
using AggregationAtFullSize = Aggregation;

// Every pair must have as many slots, or a relay with one more in than out overflows.
TEST_P(Aggregation, TrafficWithinEveryCapacityIsNeverDropped) {
  constexpr std::array<std::size_t, 6> kSizes{33, 65, 129, 225, 257, 385};
  Fabric fabric =
      fabric_of(kSizes[random_.below(kSizes.size())], random_.below(2) * 16, 8 << random_.below(3));
  fabric.data_plane.frame_period = 1ms * random_.between(2, 20);
  Rig rig(fabric, FittingTraffic(fabric, random_).rows, std::size_t{1} << random_.below(5));
  expect_all_carried(rig, random_.chance(0.3));
}

TEST_P(AggregationAtFullSize, TrafficWithinEveryCapacityIsNeverDropped) {
  const Fabric fabric;
  Rig rig(fabric, FittingTraffic(fabric, random_).rows, 16);
  expect_all_carried(rig, GetParam() % 4 == 3);
}

std::vector<TraceRow> few_short_rows(Random& random) {
  std::vector<TraceRow> rows(1 + random.below(4));
  for (TraceRow& row : rows) {
    row.src = TorId(random.below(8));
    row.dst = random.chance(0.2) ? kAllTors : TorId(8 + random.below(8));
    row.start = 1us * random.between(0, 300);
    row.duration = random.chance(0.4) ? 0us : 1us * random.between(1, std::int64_t{1} << random.below(12));
    row.bytes = Bytes(random.between(1, std::int64_t{1} << random.below(26)));
  }
  return rows;
}

TEST_P(Aggregation, NoBufferHoldsMoreThanWasOffered) {
  for (int trace = 0; trace < 10; ++trace) {
    Rig rig(fabric_of(std::size_t{16} << random_.below(4), 4, 1 + random_.below(4)), few_short_rows(random_),
            std::size_t{1} << random_.below(5));
    rig.drain();
    EXPECT_LE(rig.peak_buffer(), rig.offered());
  }
}

TEST_P(AggregationAtFullSize, NoBufferHoldsMoreThanWasOffered) {
  Rig rig(Fabric(), few_short_rows(random_), 16);
  rig.drain();
  EXPECT_LE(rig.peak_buffer(), rig.offered());
}

TEST_P(Aggregation, ABookAdmitsTheSameBytesInAnyOrder) {
  std::vector<std::pair<std::int64_t, Bytes>> frames;
  frames.reserve(200);
  for (int frame = 0; frame < 200; ++frame)
    frames.emplace_back(random_.between(1, 40), Bytes(random_.between(1, 500)));
  std::ranges::sort(frames);
  // A plain queue, served in the order of sending.
  Bytes queued;
  Bytes overflow;
  for (std::int64_t round = 1; round <= 40; ++round) {
    for (const auto& [sent, bytes] : frames) queued += bytes * std::int64_t{sent == round};
    queued = std::max(queued - Bytes(1000), Bytes());
    overflow += queued - std::min(queued, Bytes(1500));
    queued = std::min(queued, Bytes(1500));
  }
  random_.shuffle(frames);
  CapacityBook book(1, Bytes(1000), Bytes(1500));
  Bytes refused;
  for (const auto& [round, bytes] : frames) refused += book.admit(0, round, round, bytes);
  EXPECT_GT(overflow, Bytes());
  EXPECT_EQ(refused, overflow);
}

INSTANTIATE_TEST_SUITE_P(Seeds, Aggregation, testing::Range(0, 40));
INSTANTIATE_TEST_SUITE_P(Seeds, AggregationAtFullSize, testing::Range(0, 4));

TEST(FanIn, ManySmallStreamsThatFitLoseNothing) {
  Rig rig(Fabric(), fan_in(400, Rate(2500), 500ms), 16);
  rig.drain();
  EXPECT_EQ(rig.delivered(), rig.offered());
}

TEST(FanIn, ManySmallStreamsThatDoNotFitLoseTheExcessAtAnyGrain) {
  for (const auto& [hosts, period] : {std::pair(16, 10ms), {8, 10ms}, {16, 2ms}}) {
    Fabric fabric;
    fabric.data_plane.frame_period = period;
    Rig rig(fabric, fan_in(400, gbps(10), 500ms), hosts);
    rig.drain();
    const Bytes kept_by_relays = fabric.rotor_link() * fabric.rotors.slot * 4 * 4095;
    EXPECT_NEAR(ratio(rig.delivered(), all_rotors(fabric) * 500ms + kept_by_relays), 1, 0.02);
  }
}

// Each of the 4,096 ToRs relays a sixteenth of what one sender sends, however the senders are placed.
TEST(Relays, SendersThatShareAHostAreNotTakenForTheWholeFabric) {
  for (const int stride : {1, 16}) {
    std::vector<TraceRow> rows;
    rows.reserve(256);
    for (int job = 0; job < 256; ++job)
      rows.push_back(stream(job * stride, job * 8 + 2049, gbps(2500), 100ms));
    Rig rig(fabric_of(4096, 0, 32), rows, 16);
    rig.drain();
    EXPECT_EQ(rig.delivered(), rig.offered());
  }
}

// Each needs 2,000 Gb/s for itself and as much for transit, and has 2,842.
TEST(Relays, AShortBurstFromEveryToRIsHeldBackBeforeItsTransitFramesCome) {
  std::vector<TraceRow> rows;
  rows.reserve(1024);
  for (int src = 0; src < 1024; ++src) rows.push_back(stream(src, (src + 300) % 1024, gbps(2000), 20ms));
  Rig rig(fabric_of(1024, 0, 32), rows, 16);
  rig.drain();
  EXPECT_NEAR(ratio(rig.delivered(), (gbps(1421) * 20ms + mib(128)) * 1024), 1, 0.1);
}

TEST_P(Aggregation, ABurstLosesWhatItsSourceCannotHoldWhereverTheReadsFall) {
  Fabric fabric = fabric_of(65, 0, 8);
  fabric.buffer = mib(4);
  const Duration length = 1us * random_.between(40, 600);
  const Duration start = 1us * random_.between(1000, 7000);
  Rig rig(fabric, {stream(0, kAllTors, gbps(300), 20ms), stream(0, kAllTors, gbps(3000), length, start)});
  rig.drain();
  const Bytes room = fabric.buffer - all_rotors(fabric) * 20us;  // Half a rotor cycle waits for its slots.
  const Bytes excess = (gbps(3300) - all_rotors(fabric)) * length - room;
  // The last read of a longer burst is averaged, unless it halves the rate.
  const Bytes averaged = length > 250us ? (all_rotors(fabric) - gbps(300)) * 125us : Bytes();
  EXPECT_LE(rig.dropped(), excess + excess / 1000);
  EXPECT_GE(rig.dropped(), excess - excess / 1000 - averaged);
}

TEST(Buffers, OneSmallFlowTakesNoMoreThanItsSize) {
  Rig rig(Fabric(), {flow(0, 1, Bytes(72))}, 16);
  rig.drain();
  EXPECT_EQ(rig.peak_buffer(), Bytes(72));
}

}  // namespace
}  // namespace heliostat
