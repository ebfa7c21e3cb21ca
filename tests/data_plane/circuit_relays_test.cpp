// Circuits that carry other pairs' traffic, against arithmetic and against the packet engine.
#include <gtest/gtest.h>

#include "data_plane/rig.h"
#include "emulation/packet/engine.h"

namespace heliostat {
namespace {

constexpr Rate kRelayLink = gbps(2);
constexpr Duration kRelaySpan = 100ms;

struct Relaying {
  Relaying(int count, std::size_t statics, std::size_t rotors, std::size_t circuits = 4)
      : tors(count), fabric(fabric_of(count, statics, rotors)) {
    fabric.link = kRelayLink;
    fabric.rotors.slot = 50us;
    fabric.rotors.dark = 2us;
    fabric.buffer = mib(count > 100 ? 4 : 1);
    fabric.demand_aware.spines = circuits;
  }

  // Every port is lit, and no two of a ToR's lead to the same other.
  void mesh() {
    for (int index = 0; std::cmp_less(index, fabric.demand_aware.spines); ++index) {
      const int distance = 1 + ((index * (index + 3) / 2) % (tors - 1));
      for (int src = 0; src < tors; ++src) lit.push_back({index, src, (src + distance) % tors});
    }
  }
  // ToR 0 has a circuit with each of the last four, and so much traffic with those from 1 to `peers`.
  void fan(bool inward, int peers, Rate all, bool of_flows = false) {
    for (int index = 0; index < 4; ++index)
      lit.push_back({index, inward ? tors - 1 - index : 0, inward ? 0 : tors - 1 - index});
    for (int peer = 1; peer <= peers; ++peer) {
      const auto [src, dst] = inward ? std::pair(peer, 0) : std::pair(0, peer);
      rows.push_back(of_flows ? flow(src, dst, all * kRelaySpan / peers)
                              : stream(src, dst, all / peers, kRelaySpan));
    }
  }

  [[nodiscard]] std::unique_ptr<Rig> start() const {
    auto rig = std::make_unique<Rig>(fabric, rows);
    for (const auto [index, src, dst] : lit) rig->connect(index, src, dst);
    return rig;
  }
  static void finish(Rig& rig) {
    rig.drain();
    EXPECT_EQ(rig.delivered() + rig.dropped(), rig.offered());
    EXPECT_EQ(rig.dropped(DropCause::kOverCapacity), Bytes());
    EXPECT_EQ(rig.dark_link_packets(), 0);
  }
  [[nodiscard]] std::unique_ptr<Rig> run() const {
    std::unique_ptr<Rig> rig = start();
    finish(*rig);
    return rig;
  }
  [[nodiscard]] packet::Outcome in_packets() const {
    std::vector<packet::LitCircuit> circuits;
    circuits.reserve(lit.size());
    for (const auto [index, src, dst] : lit)
      circuits.push_back({{fabric.spines(SpineKind::kDemandAware)[index], TorId(src), TorId(dst)}, 0s, 1h});
    return packet::simulate(fabric, Trace::from_rows(rows, tors).value(), circuits).value();
  }

  // Neither engine drops what both would without relays. Their relayed bytes differ by at most this share.
  void expect_carried(double tolerance = 0.15) {
    const std::unique_ptr<Rig> rig = run();
    EXPECT_EQ(rig->dropped(), Bytes());
    EXPECT_GT(ratio(rig->on_others_circuits(), rig->delivered(Path::kCircuitRelayed)), 0.95);
    const packet::Outcome packets = in_packets();
    EXPECT_LT(ratio(packet::total(packets.dropped), rig->offered()), 0.002);
    EXPECT_NEAR(ratio(rig->delivered(Path::kCircuitRelayed), packets.delivered[Path::kCircuitRelayed]), 1,
                tolerance);
    fabric.data_plane.relay_over_circuits = false;
    EXPECT_GT(ratio(run()->dropped(), rig->offered()), 0.05);
    EXPECT_GT(ratio(packet::total(in_packets().dropped), rig->offered()), 0.05);
  }

  int tors;
  Fabric fabric;
  std::vector<std::array<int, 3>> lit;  // The place among the demand-aware spines, and the two ends.
  std::vector<TraceRow> rows;
};

TEST(CircuitRelays, FirstHopsAddASourcesCircuitsToItsUplinks) {
  for (const int tors : {25, 133}) {
    SCOPED_TRACE(tors);
    Relaying test(tors, 0, 4);
    test.fan(false, 12, test.fabric.fallback_rate() + (kRelayLink * 7 / 2));
    test.expect_carried();
  }
}

TEST(CircuitRelays, AddNoDropsWhereMostTorsAreOverloaded) {
  constexpr int kBusy = 19;
  Relaying test(24, 4, 6, 2);
  test.mesh();
  for (int src = 0; src < kBusy; ++src)
    test.rows.push_back(stream(src, (src + 8) % kBusy, kRelayLink * 6, kRelaySpan));
  const Bytes by_rates = test.run()->dropped();
  const Bytes by_packets = packet::total(test.in_packets().dropped);
  test.fabric.data_plane.relay_over_circuits = false;
  EXPECT_LT(ratio(by_rates, test.run()->dropped()), 1.01);
  EXPECT_LT(ratio(by_packets, packet::total(test.in_packets().dropped)), 1.01);
}

TEST(OrderOfPaths, PacketsThatOverflowTheirCircuitsTakeOtherPathsBeforeASmallBufferFills) {
  Relaying test(97, 2, 2);
  for (int index = 0; index < 4; ++index) test.lit.push_back({index, 0, 1});
  test.rows = {stream(0, 1, kRelayLink * 5, kRelaySpan)};
  EXPECT_EQ(packet::total(test.in_packets().dropped), Bytes());
}

TEST(OrderOfPaths, PacketsFromSlowServersFillTheirCircuitsFirst) {
  Relaying test(25, 2, 2);
  test.fabric.servers = kRelayLink * 3 / 2;
  test.lit = {{0, 0, 1}};
  test.rows = {flow(0, 1, mib(30))};
  EXPECT_NEAR(ratio(test.in_packets().delivered[Path::kCircuit], mib(30)), 2.0 / 3, 0.01);
}

// The circuits alone carry more than an equal share of the servers, which the other flows cannot use.
TEST(CircuitRelays, AFlowTakesWhatOthersLeaveOfItsServers) {
  Relaying test(25, 0, 1);
  test.fabric.servers = kRelayLink * 19 / 4;
  test.lit = {{0, 0, 1}, {1, 0, 1}, {2, 0, 20}, {3, 20, 1}};
  test.rows = {flow(0, 1, kRelayLink * 3 * kRelaySpan)};
  for (int dst = 2; dst < 8; ++dst) test.rows.push_back(flow(0, dst, kRelayLink * kRelaySpan));
  EXPECT_LT(test.run()->finish_times().at(1), kRelaySpan * 6 / 5);
}

TEST(CircuitRelays, LastHopsAddAReceiversCircuitsToItsDownlinks) {
  for (const int tors : {25, 133}) {
    SCOPED_TRACE(tors);
    Relaying test(tors, 0, 4);
    test.fan(true, tors - 5, test.fabric.fallback_rate() + (kRelayLink * 3));
    test.expect_carried();
  }
}

TEST(CircuitRelays, OnePairUsesCircuitsAtBothEnds) {
  for (const int tors : {25, 133}) {
    SCOPED_TRACE(tors);
    Relaying test(tors, 0, 4);
    test.lit = {{0, 0, 5}, {1, 0, 6}, {2, 0, 7}, {0, 15, 1}, {1, 16, 1}, {2, 17, 1}};
    test.rows = {stream(0, 1, test.fabric.fallback_rate() + kRelayLink, kRelaySpan)};
    // The packets that take a last hop are mostly others than took a first, so nearly twice as many count.
    test.expect_carried(0.5);
  }
}

TEST(CircuitRelays, OneSourceOfSpreadTrafficTakesFirstHops) {
  for (const int tors : {25, 133}) {
    SCOPED_TRACE(tors);
    Relaying test(tors, 0, 4);
    test.fan(false, 0, Rate());
    test.rows = {stream(0, kAllTors, test.fabric.fallback_rate() + (kRelayLink * 7 / 2), 3 * kRelaySpan)};
    test.expect_carried();
  }
}

TEST(CircuitRelays, EvenTrafficTakesTwoCircuits) {
  Relaying test(25, 0, 4, 6);
  test.mesh();
  for (int src = 0; src < test.tors; ++src)
    test.rows.push_back(
        stream(src, kAllTors, test.fabric.fallback_rate() + (kRelayLink * 3 / 2), kRelaySpan));
  // Packets take circuits whenever some queue of their ToR is long, and so more than they must.
  test.expect_carried(0.4);
}

TEST(CircuitRelays, AHeavyPairBorrowsFromAMeshBesideStaticSpinesOrAPacketNetwork) {
  for (const std::size_t statics : {2, 0}) {
    SCOPED_TRACE(statics);
    Relaying test(9, statics, 0, 8);
    if (statics == 0) test.fabric.packet.speed = kRelayLink;
    for (int src = 0; src < 9; ++src) {
      for (int index = 0; index < 8; ++index) {
        test.lit.push_back({index, src, (src + 1 + index) % 9});
        test.rows.push_back(stream(src, (src + 1 + index) % 9, kRelayLink / 4, kRelaySpan));
      }
    }
    test.rows.push_back(stream(2, 7, kRelayLink * 6, kRelaySpan));
    test.expect_carried();
  }
}

TEST(CircuitRelays, NoMoreIsDeliveredThanTheLinksCarry) {
  for (const int tors : {25, 133}) {
    for (const bool inward : {false, true}) {
      Relaying test(tors, 0, 4);
      const Rate links = test.fabric.fallback_rate() + (kRelayLink * 4);
      test.fan(inward, tors - 5, links * 2);
      EXPECT_NEAR(ratio(test.run()->delivered(), links * kRelaySpan), 1.01, 0.03) << tors << inward;
    }
  }
}

TEST(CircuitRelays, FlowsFinishAsSoonAsAllLinksAllow) {
  for (const int tors : {25, 133}) {
    for (const bool inward : {false, true}) {
      SCOPED_TRACE(fmt::format("{} ToRs, inward {}", tors, inward));
      Relaying test(tors, 0, 4);
      test.fan(inward, tors - 5, test.fabric.fallback_rate() + (kRelayLink * 4), true);
      const std::unique_ptr<Rig> rig = test.run();
      EXPECT_EQ(rig->finished_flows(), tors - 5);
      EXPECT_NEAR(ratio(std::ranges::max(rig->finish_times() | std::views::values), kRelaySpan), 1, 0.05);
      EXPECT_NEAR(ratio(rig->delivered(Path::kCircuitRelayed), kRelayLink * 4 * kRelaySpan), 1, 0.1);
      EXPECT_NEAR(ratio(test.in_packets().flows.back().completion, kRelaySpan), 1, 0.1);
    }
  }
}

TEST(CircuitRelays, AFirstHopTakesTheLastRoomOfAReceiverThatHasNoCircuit) {
  Relaying test(25, 0, 2);
  test.fan(false, 2, test.fabric.fallback_rate() * 3 / 2);
  test.expect_carried();
}

TEST(CircuitRelays, SpreadTrafficTakesTwoCircuitsToMakeRoomForAPairThatHasNone) {
  Relaying test(133, 0, 4);
  test.mesh();
  for (const int src : {0, 1, 3, 6, 10})
    test.rows.push_back(stream(src, kAllTors, test.fabric.fallback_rate() * 995 / 1000, 3 * kRelaySpan));
  test.rows.push_back(stream(0, 60, kRelayLink * 3 / 10, 3 * kRelaySpan));
  const std::unique_ptr<Rig> rig = test.run();
  EXPECT_EQ(rig->dropped(), Bytes());
  EXPECT_LT(ratio(packet::total(test.in_packets().dropped), rig->offered()), 0.002);
}

TEST(CircuitRelays, AFlowThatWaitsForItsReceiverTakesNoFirstHop) {
  Relaying test(25, 0, 4);
  test.fan(false, 0, Rate());
  for (const int src : {0, 2}) test.rows.push_back(flow(src, 1, test.fabric.fallback_rate() * kRelaySpan));
  EXPECT_EQ(test.run()->delivered(Path::kCircuitRelayed), Bytes());
  const packet::Outcome packets = test.in_packets();
  EXPECT_LT(ratio(packets.delivered[Path::kCircuitRelayed], packets.accepted), 0.01);
}

TEST(CircuitRelays, ACircuitsOwnPairGoesFirst) {
  for (const bool of_flows : {false, true}) {
    Relaying test(25, 0, 4);
    SCOPED_TRACE(of_flows);
    test.fan(true, 20, test.fabric.fallback_rate() * 4);
    test.rows.push_back(of_flows ? flow(24, 0, kRelayLink * 50ms, 20ms)
                                 : stream(24, 0, kRelayLink * 5 / 8, 80ms, 20ms));
    if (of_flows) test.rows.back().servers = {1, 1, 32};
    const std::unique_ptr<Rig> rig = test.run();
    EXPECT_NEAR(ratio(rig->delivered(Path::kCircuit), kRelayLink * 50ms), 1, 0.01);
    EXPECT_NEAR(ratio(rig->delivered(Path::kCircuitRelayed), kRelayLink * 350ms), 1, 0.01);
  }
}

TEST(CircuitRelays, AFabricThatKeepsUpRelaysNothing) {
  for (const int tors : {25, 133}) {
    Relaying test(tors, 4, 4);
    test.fan(false, 12, test.fabric.rotor_link() * 5);
    const std::unique_ptr<Rig> with = test.run();
    test.fabric.data_plane.relay_over_circuits = false;
    EXPECT_GT(with->delivered(Path::kStatic), Bytes());
    EXPECT_EQ(with->delivered(Path::kCircuitRelayed), Bytes());
    EXPECT_EQ(with->uplink_frames(), test.run()->uplink_frames());
  }
}

TEST(CircuitRelays, FramesThatFindTheirCircuitReleasedGoAnotherWay) {
  for (const bool inward : {false, true}) {
    Relaying test(25, 0, 4);
    test.fan(inward, 20, test.fabric.fallback_rate() + kRelayLink);
    const std::unique_ptr<Rig> rig = test.start();
    for (int turn = 1; turn < 14; ++turn) {
      const auto [index, src, dst] = test.lit[turn % 4];
      rig->release(index, src, dst);
      rig->run_until(turn * 7ms);
      rig->connect(index, src, dst);
    }
    Relaying::finish(*rig);
    EXPECT_EQ(rig->dropped(), Bytes());
  }
}

TEST(CircuitRelays, ADrainedTorRelaysForNobody) {
  for (const bool inward : {false, true}) {
    Relaying test(25, 0, 4);
    test.fan(inward, 20, test.fabric.fallback_rate() * 4);
    const std::unique_ptr<Rig> rig = test.start();
    for (const int tor : {22, 23, 24}) rig->set_drained({.tor = TorId(tor)}, true);
    rig->announce_outages();
    Relaying::finish(*rig);
    EXPECT_NEAR(ratio(rig->delivered(Path::kCircuitRelayed), kRelayLink * kRelaySpan), 1, 0.02);
    EXPECT_EQ(rig->circuit_relays(), std::set{TorId(21)});
  }
}

TEST(CircuitRelays, AnIdleHostTellsEachNewLinkModelOfItsCircuits) {
  Relaying test(25, 2, 4);
  test.fan(true, 12, test.fabric.fallback_rate() + (kRelayLink * 2));
  const std::vector<TraceRow> rows = std::exchange(test.rows, {});
  const std::unique_ptr<Rig> rig = test.start();
  rig->run_until(50ms);
  rig->kill(SpineId(0));
  rig->announce_outages();
  rig->run_until(100ms);
  rig->replay(rows);
  Relaying::finish(*rig);
  EXPECT_GT(rig->delivered(Path::kCircuitRelayed), kRelayLink * 3 * kRelaySpan);
}

// The only circuit into ToR 5 is gone, and the link model cannot say so, or has not heard of it.
TEST(CircuitRelays, ACircuitThatIsGoneBringsNothing) {
  for (const bool model_was_away : {true, false}) {
    Relaying test(16, 0, 0, 1);
    test.fabric.packet.speed = kRelayLink;
    test.lit = {{0, 0, 9}, {0, 9, 5}};
    test.rows = {stream(0, 5, kRelayLink * 9 / 5, 1500ms)};
    const std::unique_ptr<Rig> rig = test.start();
    const SpineId first = test.fabric.spines(SpineKind::kPacket).front();
    rig->run_until(100ms);
    rig->kill(first);
    if (model_was_away) rig->announce_outages();
    rig->release(0, 9, 5);
    rig->run_until(120ms);
    rig->revive(first);
    if (model_was_away) rig->announce_outages();
    rig->run_until(700ms);
    const Bytes before = rig->delivered();
    rig->run_until(1200ms);
    EXPECT_NEAR(ratio(rig->delivered() - before, kRelayLink * 500ms), 1, 0.05) << model_was_away;
  }
}

TEST(CircuitRelays, EveryByteIsCountedOnceWhileCircuitsMoveAndPartsFail) {
  Bytes relayed;
  for (std::uint64_t seed = 0; seed < 24; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    const auto draw = [&](int count) { return static_cast<int>(random.below(count)); };
    Relaying test(seed % 6 == 0 ? 140 : 12 + draw(20), draw(3), draw(4));
    if (test.fabric.rotors.spines == 0) test.fabric.packet.speed = kRelayLink;
    test.mesh();
    for (int row = 0; row < 30; ++row) {
      const int src = draw(test.tors);
      const TorId dst = draw(6) == 0 ? kAllTors : TorId((src + 1 + draw(test.tors - 1)) % test.tors);
      test.rows.push_back(stream(src, dst, kRelayLink * (1 + draw(8)), 30ms, row * 2ms));
      if (draw(3) == 0) test.rows.back().duration = 0s;
    }
    const std::unique_ptr<Rig> rig = test.start();
    for (int turn = 1; turn < 30; ++turn) {
      const auto [index, src, dst] = test.lit[draw(4 * test.tors)];
      rig->release(index, src, dst);
      rig->run_until(turn * 3ms);
      rig->connect(index, src, dst);
      EXPECT_EQ(rig->accepted(), rig->delivered() + rig->dropped() + rig->held());
      if (turn == 15 && seed % 2 == 1) rig->kill(SpineId(draw(static_cast<int>(test.fabric.spine_count()))));
      if (turn == 18 && seed % 2 == 1) rig->announce_outages();
    }
    Relaying::finish(*rig);
    if (seed % 2 == 0) {
      EXPECT_EQ(rig->finish_times().size(), std::ranges::count(test.rows, 0s, &TraceRow::duration));
    }
    relayed += rig->on_others_circuits();
  }
  EXPECT_GT(relayed, kRelayLink * 1s);
}

}  // namespace
}  // namespace heliostat
