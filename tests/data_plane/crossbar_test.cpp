#include "emulation/switch/crossbar.h"

#include <gtest/gtest.h>

#include "data_plane/rig.h"
#include "support/driver.h"

namespace heliostat {
namespace {

constexpr SpineId kStatic{0};
constexpr SpineId kRotor{1};
constexpr SpineId kDemandAware{2};
constexpr Bytes kTwoPackets{3000};

class Bench final : DownlinkPorts {
 public:
  explicit Bench(SpineId spine) : crossbar_(site, spine, *this, ledger) {}

  void forward(int from, Traffic traffic) {
    crossbar_.forward(Time(), HostId(from), std::move(traffic));
    for (Time now = kStart; now != kNever;) now = crossbar_.advance(now);
    EXPECT_EQ(crossbar_.held(), Bytes());
  }
  [[nodiscard]] Bytes dropped(DropCause cause) const { return ledger.dropped[cause] - ByteCounter(); }

  const Site site{tiny_fabric(), kTinyLayout};
  Ledger ledger;
  std::array<Traffic, 2> sent;

 private:
  Traffic& traffic_for(HostId host) override { return sent.at(host.value); }

  Crossbar crossbar_;
};

Traffic on_circuit(int src, int dst, Duration span, Bytes bytes = kTwoPackets) {
  return {.circuit_frames = {{TorId(src), TorId(dst), GrantId(1), bytes, kStart - span, span}}};
}

TEST(Crossbar, PassesAFrameOnACircuit) {
  Bench bench(kDemandAware);
  bench.forward(0, on_circuit(1, 6, 5ms));
  EXPECT_EQ(bench.sent[1].bytes(), kTwoPackets);
  EXPECT_EQ(bench.ledger.dark_link_packets, 0);
}

TEST(Crossbar, CountsFramesAndProbesFromAnotherHostsPort) {
  Bench bench(kDemandAware);
  bench.forward(1, on_circuit(1, 6, 1ms));
  bench.forward(1, {.probes = {{.src = TorId(2), .route = {{kDemandAware, TorId(6)}}}}});
  EXPECT_EQ(bench.ledger.dark_link_packets, 3);
  EXPECT_EQ(bench.dropped(DropCause::kDarkLink), kTwoPackets);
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
