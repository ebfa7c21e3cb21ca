// The rate model against the packet engine, on random small fabrics and traffic.
#include <gtest/gtest.h>

#include <cstdlib>

#include "data_plane/rig.h"
#include "emulation/packet/engine.h"

namespace heliostat {
namespace {

constexpr Duration kStreamsLength = 40ms;

// Slow links keep the number of packets down.
Fabric small_fabric(Random& random) {
  for (;;) {
    const std::size_t tors = 2 + random.below(random.chance(0.7) ? 16 : 48);
    Fabric fabric =
        fabric_of(tors, random.chance(0.3) ? 0 : random.below(5), random.chance(0.3) ? 0 : random.below(9));
    if (random.chance(0.3)) {
      fabric.statics.matchings.resize(fabric.statics.spines);
      for (PortMap& ports : fabric.statics.matchings) ports = partial_matching(tors, random);
    }
    if (random.chance(0.3)) {
      fabric.rotors.matchings.resize(fabric.rotors.spines, std::vector<PortMap>(1 + random.below(4)));
      for (PortMap& ports : fabric.rotors.matchings | std::views::join)
        ports = partial_matching(tors, random);
    }
    fabric.link = gbps(4);
    fabric.rotors.slot = 50us;
    fabric.rotors.dark = 5us;
    fabric.buffer = mib(4);
    if (Topology(fabric).unreachable_pairs({}) == 0) return fabric;
  }
}

// From well within what the uplinks carry to twice that.
std::vector<TraceRow> random_streams(const Fabric& fabric, Random& random) {
  const auto tors = static_cast<int>(fabric.tors);
  const Rate uplinks = fabric.link * static_cast<std::int64_t>(fabric.statics.spines + fabric.rotors.spines);
  const double load = std::pow(2.0, random.fraction() * 4 - 3);
  const double senders = 0.1 + random.fraction();
  const int receivers = random.chance(0.3) ? 1 + static_cast<int>(random.below(tors)) : tors;
  const bool together = random.chance(0.5);
  const double spread = random.chance(0.3) ? random.fraction() : 0;
  std::vector<TraceRow> rows;
  for (int src = 0; src < tors; ++src) {
    const int pairs = src == tors - 1 || random.chance(senders) ? 1 + static_cast<int>(random.below(3)) : 0;
    for (int pair = 0; pair < pairs; ++pair) {
      const TorId dst = random.chance(spread) ? kAllTors : TorId(random.below(receivers));
      const Rate rate(
          std::llround(static_cast<double>(uplinks.value) * load * (0.5 + random.fraction()) / pairs));
      const Duration start(together ? 0 : random.below(kStreamsLength.count() / 2));
      const Duration cut(together ? 0 : random.below(kStreamsLength.count() / 3));
      if (dst != TorId(src)) rows.push_back(stream(src, dst, rate, kStreamsLength - start - cut, start));
    }
  }
  if (rows.empty()) rows.push_back(stream(0, 1, uplinks, kStreamsLength));
  return rows;
}

class AgainstPackets : public testing::TestWithParam<int> {};

TEST_P(AgainstPackets, DeliversWithin3PercentAndDropsOnlyIfTheyDo) {
  Random random(GetParam());
  const Fabric fabric = small_fabric(random);
  const std::vector<TraceRow> rows = random_streams(fabric, random);
  const packet::Outcome packets =
      packet::simulate(fabric, Trace::from_rows(rows, fabric.tors).value(), {}).value();
  Rig rig(fabric, rows, 1 + random.below(6));
  rig.drain();
  SCOPED_TRACE(fmt::format("{} ToRs, {} static and {} rotor spines", fabric.tors, fabric.statics.spines,
                           fabric.rotors.spines));
  EXPECT_EQ(rig.delivered() + rig.dropped(), rig.offered());
  EXPECT_NEAR(ratio(rig.delivered(), packet::total(packets.delivered)), 1, 0.03);
  if (packet::total(packets.dropped) == Bytes()) {
    EXPECT_EQ(rig.dropped(), Bytes());
  }
}

// Transit to the receiver takes the slots of everybody's spread traffic, which then takes static spines.
TEST(HotReceiver, UnderSpreadTrafficDropsWhatPacketsDo) {
  for (const auto& [tors, statics] : {std::pair(33, 8), {33, 2}, {129, 8}}) {
    Fabric fabric = fabric_of(tors, statics, 16);
    fabric.link = gbps(1);
    fabric.rotors.slot = 100us;
    fabric.rotors.dark = 10us;
    const Rate rotors = fabric.rotor_link() * 16;
    std::vector<TraceRow> rows;
    rows.reserve(tors + 4);
    for (int src = 0; src < tors; ++src) rows.push_back(stream(src, kAllTors, rotors * 74 / 100, 60ms));
    for (const int src : {5, 10, 20, 30}) rows.push_back(stream(src, 0, rotors / 8, 50ms, 5ms));
    const packet::Outcome packets =
        packet::simulate(fabric, Trace::from_rows(rows, tors).value(), {}).value();
    Rig rig(fabric, rows);
    rig.drain();
    EXPECT_NEAR(ratio(rig.dropped() - packet::total(packets.dropped), rotors / 2 * 50ms), 0, 0.03)
        << tors << " ToRs, " << statics << " static spines";
  }
}

// Where slots do not divide evenly among the pairs, a relay with one more in than out overflows before the
// receiver's rotors are full. Close to full, the model drops too little.
TEST(HotReceiver, AtUnevenSizesDeliversWhatPacketsDo) {
  for (const int tors : {12, 20, 30, 50, 64}) {
    for (const int percent : {70, 85, 95}) {
      Fabric fabric = fabric_of(tors, 0, 8);
      fabric.link = gbps(2);
      fabric.rotors.slot = 50us;
      fabric.rotors.dark = 5us;
      fabric.buffer = mib(4);
      std::vector<TraceRow> rows;
      for (int src = 1; src <= 10; ++src)
        rows.push_back(stream(src * (tors - 1) / 10, 0, fabric.rotor_link() * 8 * percent / 1000, 100ms));
      const packet::Outcome packets =
          packet::simulate(fabric, Trace::from_rows(rows, tors).value(), {}).value();
      Rig rig(fabric, rows);
      rig.drain();
      SCOPED_TRACE(fmt::format("{} ToRs at {}%", tors, percent));
      EXPECT_NEAR(ratio(rig.delivered(), packet::total(packets.delivered)), 1, percent < 80 ? 0.03 : 0.06);
      if (packet::total(packets.dropped) == Bytes()) {
        EXPECT_EQ(rig.dropped(), Bytes());
      }
    }
  }
}

// Above 128 ToRs the model works from sums. Generated rotors give their spare slots to the ToRs just after
// the sender, so senders just before a receiver have theirs in common.
TEST(HotReceiver, AmongItsNeighboursDropsWhatPacketsDo) {
  struct Case {
    int tors;
    int rotors;
    int dst;
    std::vector<std::pair<int, int>> gbps_from;
  };
  for (const auto& [tors, rotors, dst, gbps_from] : std::vector<Case>{{200, 2, 92, {{91, 101}}},
                                                                      {200, 2, 0, {{199, 170}}},
                                                                      {250, 4, 97, {{94, 224}}},
                                                                      {200, 2, 91, {{89, 65}, {90, 99}}},
                                                                      {150, 4, 1, {{148, 161}, {149, 181}}},
                                                                      {182, 2, 61, {{58, 178}}},
                                                                      {161, 12, 3, {{157, 674}}}}) {
    const Fabric fabric = fabric_of(tors, 2, rotors);
    std::vector<TraceRow> rows;
    rows.reserve(gbps_from.size());
    for (const auto& [src, rate] : gbps_from) rows.push_back(stream(src, dst, gbps(rate), 50ms));
    const Bytes dropped =
        packet::total(packet::simulate(fabric, Trace::from_rows(rows, tors).value(), {}).value().dropped);
    Rig rig(fabric, rows);
    rig.drain();
    EXPECT_LE(std::abs((rig.dropped() - dropped).value), dropped.value / 10) << tors << " ToRs, to " << dst;
  }
}

// A source may have two links to a relay that has only one to the receiver.
TEST(LoneFlow, AtUnevenSizesTakesAsLongAsItsPacketsDo) {
  for (const auto& [tors, rotors] : {std::pair(8, 8), {12, 16}, {24, 32}}) {
    Fabric fabric = fabric_of(tors, 0, rotors);
    fabric.link = gbps(4);
    fabric.rotors.slot = 50us;
    fabric.rotors.dark = 5us;
    const std::vector<TraceRow> rows{flow(1, tors / 2, fabric.link * rotors * 40ms)};
    const packet::Outcome packets =
        packet::simulate(fabric, Trace::from_rows(rows, tors).value(), {}).value();
    Rig rig(fabric, rows);
    rig.drain();
    EXPECT_NEAR(ratio(rig.finish_times().at(1), packets.flows.at(0).completion), 1, 0.03) << tors << " ToRs";
  }
}

// About one seed in 60 misses, by up to 9%. docs/internals/packet-engine.md says which kinds.
int seeds() {
  const char* const more = std::getenv("HELIOSTAT_PACKET_SEEDS");
  return more != nullptr ? std::stoi(more) : 40;
}

INSTANTIATE_TEST_SUITE_P(Seeds, AgainstPackets, testing::Range(0, seeds()));

}  // namespace
}  // namespace heliostat
