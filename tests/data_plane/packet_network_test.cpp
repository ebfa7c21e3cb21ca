// The electrical always-on network, against arithmetic and against the packet engine.
#include <gtest/gtest.h>

#include "data_plane/rig.h"
#include "emulation/packet/engine.h"

namespace heliostat {
namespace {

constexpr Rate kPacketSpeed = gbps(8);

Fabric with_packet_network(std::size_t tors, std::int64_t oversubscription = 1, std::size_t statics = 0,
                           std::size_t rotors = 0) {
  Fabric fabric = fabric_of(tors, statics, rotors);
  fabric.link = gbps(4);
  fabric.rotors.slot = 50us;
  fabric.rotors.dark = 5us;
  fabric.buffer = mib(1);
  fabric.packet = {kPacketSpeed, kOnce * oversubscription};
  return fabric;
}

std::vector<TraceRow> ring_of_streams(int tors, int senders, Rate rate) {
  std::vector<TraceRow> rows(senders);
  for (int src = 0; src < senders; ++src) rows[src] = stream(src, (src + 1) % tors, rate, 100ms);
  return rows;
}

// Both engines deliver so much of the rows, give or take what the buffers hold at the end.
void expect_delivered(const Fabric& fabric, const std::vector<TraceRow>& rows, Bytes expected) {
  Rig rig(fabric, rows);
  rig.drain();
  EXPECT_EQ(rig.delivered() + rig.dropped(DropCause::kBufferOverflow), rig.offered());
  EXPECT_EQ(rig.delivered(Path::kPacket), rig.delivered());
  const packet::Outcome packets =
      packet::simulate(fabric, Trace::from_rows(rows, fabric.tors).value(), {}).value();
  for (const Bytes delivered : {rig.delivered(), packets.delivered[Path::kPacket]}) {
    EXPECT_GE(delivered, expected == rig.offered() ? expected : expected * 99 / 100);
    EXPECT_LE(delivered, expected * 105 / 100);
  }
}

TEST(PacketNetwork, CarriesAPermutationAtNearlyItsFullSpeed) {
  for (const int tors : {2, 9, 130}) {
    const Rate rate = kPacketSpeed * (tors > 100 ? 10 : 99) / 100;
    expect_delivered(with_packet_network(tors), ring_of_streams(tors, tors, rate), rate * 100ms * tors);
  }
}

TEST(PacketNetwork, IsLimitedByTheSendersLink) {
  expect_delivered(with_packet_network(8),
                   {stream(0, 1, kPacketSpeed, 100ms), stream(0, 2, kPacketSpeed, 100ms)},
                   kPacketSpeed * 100ms);
}

TEST(PacketNetwork, IsLimitedByTheReceiversLink) {
  expect_delivered(with_packet_network(8),
                   {stream(1, 0, kPacketSpeed, 100ms), stream(5, 0, kPacketSpeed / 2, 100ms)},
                   kPacketSpeed * 100ms);
}

TEST(PacketNetwork, AThinCoreLimitsAllTogetherButNotAFew) {
  for (const int tors : {12, 132}) {
    const Fabric fabric = with_packet_network(tors, tors / 4);
    expect_delivered(fabric, ring_of_streams(tors, 4, kPacketSpeed * 9 / 10), kPacketSpeed * 90ms * 4);
    expect_delivered(fabric, ring_of_streams(tors, 12, kPacketSpeed / 2), kPacketSpeed * 100ms * 4);
  }
}

// The link model puts a pair's backlog with its ToR's spread traffic, once the pair has stopped.
TEST(PacketNetwork, BacklogsBesideSpreadTrafficStayWithinTheCore) {
  std::vector<TraceRow> rows;
  for (int src = 0; src < 5; ++src) {
    rows.push_back(stream(src, kAllTors, kPacketSpeed / 2, 100ms));
    for (Duration start = 0ms; start < 100ms; start += 10ms)
      rows.push_back(stream(src, (src + 1) % 5, kPacketSpeed, 2ms, start));
  }
  expect_delivered(with_packet_network(5, 4), rows, kPacketSpeed * 100ms * 5 / 4);
}

TEST(PacketNetwork, SpreadTrafficSharesAReceiversLink) {
  std::vector<TraceRow> rows;
  rows.reserve(10);
  for (int src = 0; src < 9; ++src) rows.push_back(stream(src, kAllTors, kPacketSpeed * 6 / 10, 100ms));
  expect_delivered(with_packet_network(9), rows, kPacketSpeed * 60ms * 9);
  for (const int src : {3, 7}) rows.push_back(stream(src, 0, kPacketSpeed * 4 / 10, 100ms));
  expect_delivered(with_packet_network(9), rows, kPacketSpeed * 60ms * 8 + kPacketSpeed * 100ms);
}

TEST(PacketNetwork, FlowsTakeAsLongAsTheirNarrowestLinkNeeds) {
  const Bytes size = kPacketSpeed * 20ms;
  std::vector<TraceRow> ring(8);
  for (int src = 0; src < 8; ++src) ring[src] = flow(src, (src + 1) % 8, size);
  for (const auto& [rows, needed] : std::vector<std::pair<std::vector<TraceRow>, Duration>>{
           {{flow(0, 1, size)}, 20ms},
           {{flow(0, 1, size), flow(0, 5, size)}, 40ms},
           {{flow(1, 0, size), flow(3, 0, size), flow(6, 0, size)}, 60ms},
           {{flow(1, 0, size), stream(3, 0, kPacketSpeed / 2, 60ms)}, 40ms},
           {ring, 40ms}}) {
    const Fabric fabric = with_packet_network(8, 2);
    Rig rig(fabric, rows);
    rig.drain();
    EXPECT_EQ(rig.delivered(Path::kPacket), rig.offered());
    EXPECT_NEAR(ratio(rig.finish_times().at(1), needed), 1, 0.03) << rows.size() << " rows";
    const packet::Outcome packets = packet::simulate(fabric, Trace::from_rows(rows, 8).value(), {}).value();
    EXPECT_NEAR(ratio(packets.flows.back().completion, needed), 1, 0.03) << rows.size() << " rows";
  }
}

TEST(PacketNetwork, TakesOnlyWhatTheOtherPathsLeave) {
  for (const auto& [statics, rotors] : {std::pair(0, 4), {2, 4}}) {
    const Fabric fabric = with_packet_network(9, 1, statics, rotors);
    const Rate rotor_rate = fabric.rotor_link() * rotors;
    Rig light(fabric, {stream(0, 4, rotor_rate / 2, 50ms)});
    light.drain();
    EXPECT_EQ(light.delivered(Path::kPacket), Bytes());
    const std::vector rows{stream(0, 4, fabric.fallback_rate() - (kPacketSpeed / 2), 100ms)};
    Rig heavy(fabric, rows);
    heavy.drain();
    const packet::Outcome packets = packet::simulate(fabric, Trace::from_rows(rows, 9).value(), {}).value();
    EXPECT_NEAR(ratio(heavy.delivered(), packet::total(packets.delivered)), 1, 0.03) << statics;
    EXPECT_NEAR(ratio(heavy.delivered(Path::kPacket), packets.delivered[Path::kPacket]), 1, 0.05) << statics;
  }
}

TEST(PacketNetwork, TakesWhatFullRelaysHaveNoRoomFor) {
  for (const auto [tors, statics, rotors] : {std::array{32, 2, 0}, {33, 0, 2}, {150, 2, 0}, {151, 0, 2}}) {
    SCOPED_TRACE(tors);
    Fabric fabric = with_packet_network(tors, 1, statics, rotors);
    fabric.packet.speed = kPacketSpeed * 2;
    fabric.buffer = mib(8);
    std::vector<TraceRow> rows;
    for (int src = 1; src <= 8; ++src) rows.push_back(stream(src, 0, fabric.link * 2 / 5, 200ms));
    Rig rig(fabric, rows);
    rig.drain();
    EXPECT_LT(ratio(rig.dropped(), rig.offered()), 0.002);
    const packet::Outcome packets =
        packet::simulate(fabric, Trace::from_rows(rows, tors).value(), {}).value();
    EXPECT_LT(ratio(packet::total(packets.dropped), rig.offered()), 0.002);
  }
}

TEST(PacketNetwork, CircuitsDoNotSlowFlowsThatTheirServersLimit) {
  Fabric fabric = with_packet_network(32, 8);
  fabric.servers = kPacketSpeed;
  fabric.link = kPacketSpeed / 8;
  Rig rig(fabric, {flow(0, 1, kPacketSpeed * 100ms), flow(0, 2, kPacketSpeed * 100ms)});
  rig.run_until(20ms);
  rig.connect(0, 0, 1);
  rig.connect(1, 0, 2);
  rig.drain();
  for (const auto& [line, at] : rig.finish_times()) EXPECT_NEAR(ratio(at, 200ms), 1, 0.02) << line;
}

TEST(PacketNetwork, CarriesWhatACircuitCannotAndAllOnceItIsReleased) {
  Rig rig(with_packet_network(8), {stream(0, 5, gbps(6), 100ms)});
  rig.connect(0, 0, 5);
  rig.run_until(50ms);
  rig.release(0, 0, 5);
  rig.drain();
  EXPECT_EQ(rig.delivered(), rig.offered());
  EXPECT_NEAR(ratio(rig.delivered(Path::kCircuit), gbps(4) * 50ms), 1, 0.01);
}

TEST(PacketNetwork, EitherSwitchCarriesAllOfIt) {
  const Fabric fabric = with_packet_network(8);
  for (const SpineId lost : fabric.spines(SpineKind::kPacket)) {
    std::vector<TraceRow> rows = ring_of_streams(8, 8, kPacketSpeed * 8 / 10);
    rows.push_back(stream(2, kAllTors, kPacketSpeed / 10, 100ms));
    Rig rig(fabric, rows);
    rig.kill(lost);
    rig.announce_outages();
    rig.drain();
    EXPECT_EQ(rig.delivered(Path::kPacket), rig.offered());
    EXPECT_TRUE(rig.ping(0, 7, ProbeVia::kPacket));
  }
}

TEST(PacketNetwork, TakesOverFromSpinesThatFail) {
  Rig rig(with_packet_network(8, 1, 1, 1), {stream(0, 5, gbps(2), 100ms), flow(6, 1, mib(20))});
  rig.kill(SpineId(0));
  rig.kill(SpineId(1));
  rig.announce_outages();
  rig.drain();
  EXPECT_EQ(rig.delivered(Path::kPacket), rig.offered());
  EXPECT_EQ(rig.finished_flows(), 1);
}

TEST(PacketNetwork, WithNoWordFromTheLinkModelStaysWithinItsCore) {
  Rig rig(with_packet_network(8, 4), ring_of_streams(8, 8, kPacketSpeed));
  rig.lose_answers(true);
  rig.drain();
  EXPECT_NEAR(ratio(rig.delivered(), kPacketSpeed * 100ms * 2), 1, 0.05);
}

// ToRs 0 and 1 are four times as fast as the rest, and ToRs 2 and 3 half as fast.
Fabric with_three_speeds(std::size_t tors, std::int64_t oversubscription = 1) {
  Fabric fabric = with_packet_network(tors, oversubscription);
  fabric.classes.add({.name = "fast", .tors = {{TorId(0), TorId(1)}}, .packet = kPacketSpeed * 4});
  fabric.classes.add({.name = "slow", .tors = {{TorId(2), TorId(3)}}, .packet = kPacketSpeed / 2});
  return fabric;
}

TEST(PacketNetwork, APairOfTwoClassesGetsItsSlowerLink) {
  for (const int tors : {8, 130}) {
    const Fabric fabric = with_three_speeds(tors);
    for (const auto& [src, dst, rate] : std::vector<std::tuple<int, int, Rate>>{{0, 1, kPacketSpeed * 4},
                                                                                {0, 5, kPacketSpeed},
                                                                                {5, 0, kPacketSpeed},
                                                                                {0, 2, kPacketSpeed / 2},
                                                                                {2, 0, kPacketSpeed / 2}}) {
      SCOPED_TRACE(fmt::format("{} to {} of {}", src, dst, tors));
      expect_delivered(fabric, {stream(src, dst, rate * 95 / 100, 100ms)}, rate * 95ms);
      expect_delivered(fabric, {stream(src, dst, rate * 3 / 2, 100ms)}, rate * 100ms);
      const std::vector flows{flow(src, dst, rate * 20ms)};
      Rig rig(fabric, flows);
      rig.drain();
      EXPECT_NEAR(ratio(rig.finish_times().at(1), 20ms), 1, 0.03);
      const packet::Outcome packets =
          packet::simulate(fabric, Trace::from_rows(flows, tors).value(), {}).value();
      EXPECT_NEAR(ratio(packets.flows.back().completion, 20ms), 1, 0.03);
    }
  }
}

// The links come to 13 times the usual speed, so the core carries 6.5. The slow ToRs fill their links, and
// the other six share what is left.
TEST(PacketNetwork, ClassesShareAThinCoreEvenlyAsFarAsTheirLinksAllow) {
  const Fabric fabric = with_three_speeds(8, 2);
  std::vector<TraceRow> rows(8);
  for (int src = 0; src < 8; ++src) rows[src] = stream(src, src ^ 1, fabric.packet_speed(TorId(src)), 100ms);
  expect_delivered(fabric, rows, kPacketSpeed * 650ms);
  Rig unheard(fabric, rows);
  unheard.lose_answers(true);
  unheard.drain();
  EXPECT_NEAR(ratio(unheard.delivered(), kPacketSpeed * 650ms), 1, 0.05);
}

TEST(PacketNetwork, JoinsThePairsThatReachOneOfItsSwitchesTogether) {
  const Fabric fabric = with_packet_network(8);
  const Topology topology(fabric);
  const auto switches = fabric.spines(SpineKind::kPacket);
  Outages outages = no_outages(fabric);
  EXPECT_EQ(topology.unreachable_pairs(outages), 0);
  outages.links.add({switches[0], TorId(0), TorId(2)});
  EXPECT_EQ(topology.unreachable_pairs(outages), 0);
  outages.links.add({switches[1], TorId(5), TorId(8)});
  EXPECT_EQ(topology.unreachable_pairs(outages), 2 * 2 * 3);
  outages.spines[switches[0]] = true;
  EXPECT_EQ(topology.unreachable_pairs(outages), (8 * 7) - (5 * 4));
  outages.spines[switches[1]] = true;
  EXPECT_EQ(topology.unreachable_pairs(outages), 8 * 7);
}

}  // namespace
}  // namespace heliostat
