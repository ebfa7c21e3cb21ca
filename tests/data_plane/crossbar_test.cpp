#include "emulation/switch/crossbar.h"

#include <gtest/gtest.h>

#include "data_plane/rig.h"
#include "emulation/switch/optics.h"
#include "support/driver.h"

namespace heliostat {
namespace {

constexpr SpineId kStatic{0};
constexpr SpineId kRotor{1};
constexpr SpineId kDemandAware{2};
constexpr Bytes kTwoPackets{3000};

// A circuit from ToR 1 to ToR 6 has been lit for 5 ms.
class Bench final : DownlinkPorts {
 public:
  explicit Bench(SpineId spine) : crossbar_(site, spine, &optics_, *this, ledger) {
    optics_.connect(kStart - 15ms, TorId(1), TorId(6));
    optics_.unblock(kStart - 15ms, TorId(1));
  }

  void forward(int from, Traffic traffic) {
    crossbar_.forward(kStart, HostId(from), std::move(traffic));
    for (Time now = kStart; now != kNever;) now = crossbar_.advance(now);
    EXPECT_EQ(crossbar_.held(), Bytes());
  }
  Crossbar& crossbar() { return crossbar_; }
  [[nodiscard]] Bytes dropped(DropCause cause) const { return ledger.dropped[cause] - ByteCounter(); }

  const Site site{tiny_fabric(), kTinyLayout};
  Ledger ledger;
  std::array<Traffic, 2> sent;

 private:
  Traffic& traffic_for(HostId host) override { return sent.at(host.value); }

  Optics optics_{site.fabric};
  Crossbar crossbar_;
};

Traffic on_circuit(int src, int dst, Duration span, Bytes bytes = kTwoPackets) {
  return {.circuit_frames = {{TorId(src), TorId(dst), Epoch(1), bytes, span}}};
}

TEST(Crossbar, FramesRideWithOtherMessagesAndThoseLeftBehindStillGo) {
  for (Time start = kStart; start < kStart + 10ms; start += 1ms) {
    Bench bench(kDemandAware);
    Crossbar& crossbar = bench.crossbar();
    crossbar.forward(start, HostId(0), on_circuit(1, 6, 5ms));
    crossbar.ride_along(start, HostId(1));
    EXPECT_EQ(bench.sent[1].bytes(), kTwoPackets);

    crossbar.forward(start, HostId(0), on_circuit(1, 6, 5ms));
    Time sent_at;
    for (Time now = start; now != kNever; now = crossbar.advance(now)) sent_at = now;
    EXPECT_EQ(bench.sent[1].bytes(), kTwoPackets * 2);
    EXPECT_GE(sent_at, start + 5ms);
    EXPECT_LE(sent_at, start + 15ms);
  }
}

TEST(Crossbar, PassesAFrameThatWasLitThroughout) {
  Bench bench(kDemandAware);
  bench.forward(0, on_circuit(1, 6, 5ms));
  EXPECT_EQ(bench.sent[1].bytes(), kTwoPackets);
  EXPECT_EQ(bench.ledger.dark_link_packets, 0);
}

TEST(Crossbar, CountsFramesThatBeganInTheDarkOrUseAWrongPort) {
  Bench bench(kDemandAware);
  bench.forward(0, on_circuit(1, 6, 5100us));
  bench.forward(0, on_circuit(1, 7, 1ms));
  bench.forward(0, on_circuit(2, 6, 1ms));
  bench.forward(1, on_circuit(1, 6, 1ms));
  EXPECT_EQ(bench.ledger.dark_link_packets, 8);
  EXPECT_EQ(bench.dropped(DropCause::kDarkLink), kTwoPackets * 4);
  EXPECT_TRUE(bench.sent[1].empty());
}

TEST(Crossbar, CountsAProbeOnADarkCircuit) {
  Bench bench(kDemandAware);
  bench.forward(0, {.probes = {{.src = TorId(2), .route = {{kDemandAware, TorId(6)}}}}});
  EXPECT_EQ(bench.ledger.dark_link_packets, 1);
  EXPECT_TRUE(bench.sent[1].empty());
}

TEST(Crossbar, CutsAFrameToTheLinkRate) {
  Bench bench(kDemandAware);
  bench.forward(0, on_circuit(1, 6, 1ms, gbps(130) * 1ms));
  EXPECT_EQ(bench.sent[1].bytes(), gbps(100) * 1ms);
  EXPECT_EQ(bench.dropped(DropCause::kOverCapacity), gbps(30) * 1ms);
}

TEST(Crossbar, AStaticSpineTakesOnlyItsOwnLinksAndItsOwnKindOfFrame) {
  Bench bench(kStatic);
  const Cargo cargo{.dst = TorId(7), .bytes = kTwoPackets};
  Traffic traffic = on_circuit(1, 6, 1ms);
  for (const TorId to : id_range<TorId>(0, 8)) traffic.static_frames.push_back({TorId(1), to, false, cargo});
  traffic.rotor_frames.push_back({TorId(1), TorId(7), false, cargo});
  traffic.add_spread(Round(0), kTwoPackets);
  bench.forward(0, traffic);
  EXPECT_EQ(bench.sent[0].bytes() + bench.sent[1].bytes(), kTwoPackets);
  EXPECT_EQ(bench.dropped(DropCause::kDarkLink), kTwoPackets * 10);
}

TEST(Crossbar, DealsSpreadTrafficOverTheOtherToRsWithoutLosingAByte) {
  Bench bench(kRotor);
  bench.forward(0, {.spread_frames = {{Round(4), Bytes(7001)}}});
  EXPECT_EQ(bench.sent[0].bytes(), Bytes(3000));
  EXPECT_EQ(bench.sent[1].bytes(), Bytes(4001));
}

}  // namespace
}  // namespace heliostat
