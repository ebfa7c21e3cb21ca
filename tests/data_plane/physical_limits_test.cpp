// No ToR or server carries more than its working links can, and no flow ends before its bytes could have.
#include <gtest/gtest.h>

#include "base/random.h"
#include "data_plane/rig.h"
#include "fabric/server_link.h"

namespace heliostat {
namespace {

constexpr Duration kRowsLength = 300ms;
constexpr int kFirstWideSeed = 1'000'000;
constexpr Duration kWindow = 100ms;

// All traffic is to one ToR, the hub, or all is from it. So whatever is delivered has crossed its links.
class PhysicalLimits : public testing::TestWithParam<int> {
 protected:
  // These seeds have more ToRs than the link model follows one by one, often with only one or two static
  // spines, whose routes are long. Their hub has more peers, and may be offered far more than it can take.
  static bool is_wide() { return GetParam() >= kFirstWideSeed; }

  static Fabric draw_fabric(Random& random) {
    constexpr std::array<std::size_t, 6> kSizes{4, 9, 16, 33, 64, 150};
    Fabric fabric = fabric_of(kSizes[random.below(kSizes.size())], random.below(2) * 4, 2 + random.below(7));
    if (is_wide()) {
      const std::size_t tors = random.chance(0.3) ? 100 : 129 + random.below(200);
      const std::size_t statics = random.below(4);
      fabric = fabric_of(tors, statics, 2 + random.below(7));
    }
    fabric.demand_aware.spines = 4;
    fabric.buffer = mib(4);
    if (random.chance(0.4)) fabric.servers = gbps(random.between(50, 600));
    return fabric;
  }

  // The first rotor always works.
  void take_parts_out() {
    for (const SpineId spine : id_range<SpineId>(0, fabric_.first_spine(SpineKind::kDemandAware))) {
      const bool rotor = fabric_.kind_of(spine) == SpineKind::kRotor;
      if (!rotor || spine.value == fabric_.statics.spines || !random_.chance(outages_)) {
        downlinks_ += rotor ? fabric_.rotor_link() : fabric_.link;
      } else if (random_.chance(0.3)) {
        rig_.kill(spine);
      } else {
        rig_.set_drained({spine, random_.chance(0.5) ? std::optional(TorId(0)) : std::nullopt}, true);
      }
    }
    rig_.announce_outages();
    rig_.run_until(50ms);
  }

  std::vector<TraceRow> draw_rows() {
    const Rate load = std::min(downlinks_, fabric_.servers) * random_.between(1, is_wide() ? 10 : 3) / peers_;
    const double streams = static_cast<double>(random_.below(3)) / 2;
    const bool tiny_flows = random_.chance(0.3);
    std::vector<TraceRow> rows;
    for (int peer = 1; peer <= peers_; ++peer) {
      const auto [src, dst] = inward_ ? std::pair(peer, 0) : std::pair(0, peer);
      if (random_.chance(streams)) {
        rows.push_back(
            stream(src, inward_ || random_.chance(0.8) ? TorId(dst) : kAllTors, load, kRowsLength));
        for (Duration at = 0ms; tiny_flows && peer <= 20 && at < kRowsLength; at += 5ms)
          rows.push_back(flow(src, dst, Bytes(1000), at));
        continue;
      }
      rows.push_back(flow(src, dst, load * kRowsLength / random_.between(1, 8), random_.between(0ms, 20ms)));
      const auto server = [&] { return static_cast<std::uint16_t>(random_.below(2)); };
      if (random_.chance(0.3)) rows.back().servers = {server(), server(), 4};
    }
    return rows;
  }

  void play() {
    const int circuits = static_cast<int>(random_.below(5));
    const auto for_each_circuit = [&](void (Rig::*change)(int, int, int)) {
      for (int index = 0; index < circuits; ++index) {
        const int peer = 1 + (index % peers_);
        (rig_.*change)(index, inward_ ? peer : 0, inward_ ? 0 : peer);
      }
    };
    for_each_circuit(&Rig::connect);
    for (std::int64_t replays = random_.between(1, 2); replays > 0; --replays) {
      const std::vector<TraceRow> rows = draw_rows();
      start_ = rig_.replay_beside(rows);
      rows_.insert(rows_.end(), rows.begin(), rows.end());
    }
    on_circuits_ = fabric_.link * circuits;
    lit_for_ = random_.between(10ms, kRowsLength);
    rig_.run_until(start_ + lit_for_);
    for_each_circuit(&Rig::release);
    rig_.drain();
  }

  // Rotor slots that do not divide evenly, and what waits in queues, are allowed for.
  [[nodiscard]] Bytes most_in(Duration span) const {
    const Bytes links = (downlinks_ * span) + (on_circuits_ * std::min(span, lit_for_));
    return std::min(links, fabric_.servers * span) * 103 / 100;
  }

  Random random_{static_cast<std::uint64_t>(GetParam())};
  Fabric fabric_ = draw_fabric(random_);
  Rig rig_{fabric_, {}, 1 + random_.below(4)};
  bool inward_ = random_.chance(0.6);
  int peers_ =
      1 + static_cast<int>(random_.below(std::min<std::size_t>(fabric_.tors - 1, is_wide() ? 90 : 20)));
  double outages_ = random_.chance(0.5) ? 0.7 : 0;
  Rate downlinks_;
  Rate on_circuits_;
  Duration start_{};
  Duration lit_for_{};
  std::vector<TraceRow> rows_;
};

TEST_P(PhysicalLimits, HoldForMixedTrafficThroughOutagesAndDrains) {
  take_parts_out();
  play();
  SCOPED_TRACE(fmt::format("{} ToRs, {} {} the hub, links {} Mb/s, servers {}", fabric_.tors, peers_,
                           inward_ ? "to" : "from", downlinks_.value, fabric_.servers.value));
  ASSERT_EQ(rig_.delivered() + rig_.dropped(), rig_.offered());
  const std::map<std::uint64_t, Duration> times = rig_.finish_times();
  // The outages may leave a pair no path.
  if (rig_.dropped(DropCause::kNoRoute) == Bytes()) {
    ASSERT_EQ(std::ssize(times), std::ranges::count(rows_, 0ns, &TraceRow::duration));
  }

  std::multimap<Duration, const TraceRow*> in_order;
  for (const auto& [line, at] : times) in_order.emplace(at - start_, &rows_[line - 1]);
  Bytes of_flows;
  std::map<int, Bytes> of_server;
  for (const auto& [at, row] : in_order) {
    const Rate link = server_link(fabric_, row->servers);
    EXPECT_LE(row->bytes, link * (at - row->start + 1us));
    EXPECT_LE(of_flows += row->bytes, most_in(at));
    if (!row->servers.named()) continue;
    EXPECT_LE(of_server[inward_ ? row->servers.dst : row->servers.src] += row->bytes, link * (at + 1us));
  }
  const Bytes queues =
      (fabric_.buffer * (peers_ + 2)) + (fabric_.relay_queue() * static_cast<std::int64_t>(fabric_.tors));
  const Bytes of_streams = rig_.delivered() - of_flows;
  EXPECT_GE(of_streams, Bytes()) << "flows were dropped";
  EXPECT_LE(of_streams, most_in(kRowsLength) + queues);
  const Duration end = in_order.empty() ? kRowsLength : std::max(kRowsLength, in_order.rbegin()->first);
  EXPECT_LE(rig_.delivered(), most_in(end) + queues);
  // Nor in a shorter time. The first window opens with the frame period in which the rows start.
  const Duration period = fabric_.data_plane.frame_period;
  std::map<std::int64_t, Bytes> by_window;
  for (const auto& [at, bytes] : rig_.take_deliveries()) by_window[(at - start_ + period) / kWindow] += bytes;
  for (const auto& [window, bytes] : by_window)
    EXPECT_LE(bytes, most_in(kWindow) + queues) << "window " << window;
}

// Its frames are on their way for seconds.
TEST(LongStaticRoute, TakesItsRoomFromFlowsAndFromOtherStreams) {
  for (const bool slow_servers : {false, true}) {
    Fabric fabric = fabric_of(100, 1, 2);
    std::vector<TraceRow> rows{stream(1, 0, gbps(480), 1s), flow(98, 0, gbps(240) * 1s)};
    if (slow_servers) {
      fabric.servers = gbps(220);
      rows.back() = stream(2, 0, gbps(480), 1s);
    }
    Rig rig(fabric, rows);
    rig.drain();
    Bytes delivered;
    for (const auto& [at, bytes] : rig.take_deliveries())
      delivered += at >= 200ms && at < 800ms ? bytes : Bytes();
    const Rate most = std::min(fabric.link + (fabric.rotor_link() * 2), fabric.servers);
    EXPECT_NEAR(ratio(delivered, most * 600ms), 1, 0.03) << "slow servers: " << slow_servers;
  }
}

TEST(SlowServers, TakeNoMoreInTheFirstPeriodsOfAnOverload) {
  Fabric fabric = fabric_of(16, 0, 8);
  fabric.servers = gbps(178);
  std::vector<TraceRow> rows;
  for (int src = 1; src <= 6; ++src) rows.push_back(stream(src, 0, gbps(120), 200ms));
  Rig rig(fabric, rows);
  rig.drain();
  Bytes most;
  for (const auto& [at, bytes] : rig.take_deliveries()) most = std::max(most, bytes);
  const double share = ratio(most, fabric.servers * fabric.data_plane.frame_period);
  EXPECT_LE(share, 1.1);
}

// The buffer holds half a second's worth for them.
TEST(SlowServers, TakeWhatWaitedInTheBufferAtTheirOwnRate) {
  for (const bool by_circuits : {false, true}) {
    Fabric fabric = fabric_of(16, 0, 8);
    fabric.demand_aware.spines = 3;
    fabric.servers = gbps(2);
    Rig rig(fabric, {});
    std::vector<TraceRow> rows;
    for (int src = 1; src <= 3; ++src) {
      rows.push_back(stream(src, 0, gbps(2), 400ms));
      if (by_circuits) rig.connect(src - 1, src, 0);
    }
    const Duration start = rig.replay(rows);
    rig.run_until(start + 600ms);
    EXPECT_NEAR(ratio(rig.delivered(), fabric.servers * 600ms), 1, 0.03);
    EXPECT_EQ(rig.delivered() + rig.dropped() + rig.held(), rig.offered());
    rig.drain();
    EXPECT_NEAR(ratio(rig.delivered(), (fabric.servers * 400ms) + fabric.buffer), 1, 0.03);
    for (const auto& [at, bytes] : rig.take_deliveries())
      EXPECT_LE(bytes, fabric.servers * fabric.data_plane.frame_period) << in_ms(at) << " ms";
  }
}

TEST(LargeIncast, IsDeliveredEvenlyFromItsStart) {
  const Fabric fabric = fabric_of(129, 0, 4);
  std::vector<TraceRow> rows;
  for (int src = 1; src <= 100; ++src) rows.push_back(stream(src, 0, gbps(40), 200ms));
  Rig rig(fabric, rows);
  rig.drain();
  std::map<Duration, Bytes> delivered = rig.take_deliveries();
  std::erase_if(delivered, [](const auto& entry) { return entry.first < 10ms || entry.first >= 180ms; });
  EXPECT_EQ(delivered.size(), 17);
  for (const auto& [at, bytes] : delivered)
    EXPECT_NEAR(ratio(bytes, fabric.rotor_link() * 4 * 10ms), 1, 0.1) << in_ms(at) << " ms";
}

INSTANTIATE_TEST_SUITE_P(Seeds, PhysicalLimits, testing::Range(0, limit_seeds()));
INSTANTIATE_TEST_SUITE_P(WideSeeds, PhysicalLimits,
                         testing::Range(kFirstWideSeed, kFirstWideSeed + (limit_seeds() / 4)));
// Relayed streams fill the hub's rotors, and their frames come unevenly.
INSTANTIATE_TEST_SUITE_P(LateFrames, PhysicalLimits, testing::Values(2178, 5536, 5714, 11694));
// Tiny flows from many sources end within one slice of the hub's time.
INSTANTIATE_TEST_SUITE_P(CloseEnds, PhysicalLimits, testing::Values(4568, 5448, 5497, 7170, 9929));

}  // namespace
}  // namespace heliostat
