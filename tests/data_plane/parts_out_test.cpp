// With parts out of service, a fabric carries no more than its working links can, and all that fits them with
// room to spare.
#include <gtest/gtest.h>

#include "base/random.h"
#include "data_plane/link_bounds.h"
#include "data_plane/rig.h"
#include "emulation/packet/engine.h"

namespace heliostat {
namespace {

class PartsOut : public testing::TestWithParam<int> {
 protected:
  enum class Shape : std::uint8_t { kRing, kPair, kIncast, kOutcast, kSpread };
  static constexpr Duration kLength = 200ms;
  static constexpr Duration kLead = 20ms;  // For the feeders to greet their hosts.
  static constexpr std::size_t kHosts = 8;

  static Fabric draw_fabric(Random& random) {
    constexpr std::array<std::size_t, 8> kSizes{64, 100, 128, 129, 200, 256, 512, 1024};
    constexpr std::array<std::pair<std::size_t, std::size_t>, 5> kSpines{
        {{0, 8}, {0, 32}, {8, 0}, {4, 8}, {16, 32}}};
    const std::size_t tors = kSizes[random.below(kSizes.size())];
    const auto [statics, rotors] = kSpines[random.below(kSpines.size())];
    Fabric fabric = fabric_of(tors, statics, rotors);
    fabric.rotors.slot /= 8;  // So that the relays' queues hide little.
    fabric.rotors.dark /= 8;
    fabric.buffer = mib(16);
    return fabric;
  }

  LinkBounds::Out take_parts_out() {
    const std::size_t spines = fabric_.statics.spines + fabric_.rotors.spines;
    LinkBounds::Out out{std::vector<bool>(spines), std::vector<bool>(fabric_.tors),
                        std::vector<bool>(fabric_.tors)};
    const std::uint64_t kinds = 1 + random_.below(7);
    if ((kinds & 1U) != 0) take_spines_out(out);
    if ((kinds & 2U) != 0) take_hosts_out(out);
    for (std::uint64_t count = (kinds & 4U) != 0 ? random_.below(fabric_.tors) : 0; count > 0; --count) {
      const SpineId spine(random_.below(spines));
      const TorId tor(random_.below(fabric_.tors));
      out.ports.emplace_back(spine.value, tor.value);
      rig_.set_drained({spine, tor}, true);
    }
    rig_.announce_outages();
    rig_.run_until(50ms);
    return out;
  }

  void take_spines_out(LinkBounds::Out& out) {
    for (std::size_t spine = 0; spine < out.spines.size(); ++spine) {
      out.spines[spine] = spine % 4 != 0 && random_.chance(0.5);
      if (!out.spines[spine]) continue;
      random_.chance(0.5) ? rig_.kill(SpineId(spine)) : rig_.set_drained({.spine = SpineId(spine)}, true);
    }
  }

  void take_hosts_out(LinkBounds::Out& out) {
    for (const HostId host : id_range<HostId>(3, kHosts)) {
      if (random_.chance(0.2)) continue;
      const bool dead = random_.chance(0.3);
      if (dead) rig_.halt(host);
      for (const TorId tor : rig_.site().layout.tors_of(host)) {
        (dead ? out.dead : out.drained)[tor.value] = true;
        rig_.set_drained({.tor = tor}, !dead);
      }
    }
  }

  LinkBounds::Pairs draw_pairs() {
    std::vector<int> tors;
    for (int tor = 0; tor < std::ssize(out_.dead); ++tor) {
      if (!out_.dead[tor] && (!out_.drained[tor] || random_.chance(0.05))) tors.push_back(tor);
    }
    random_.shuffle(tors);
    if (shape_ == Shape::kSpread) {
      LinkBounds::Pairs pairs = pairs_to_all(tors);
      if (!pairs.empty()) return pairs;
      shape_ = Shape::kRing;
    }
    if (shape_ != Shape::kRing) tors.resize(shape_ == Shape::kPair ? 2 : 13);
    LinkBounds::Pairs pairs;
    for (std::size_t index = 1; index < tors.size(); ++index) {
      const int src = tors[shape_ == Shape::kOutcast ? 0 : index - 1];
      const int dst = shape_ == Shape::kIncast ? tors.back() : tors[index];
      if (bounds_.has_path(src, dst)) pairs.emplace_back(src, dst);
    }
    return pairs;
  }

  // Empty if they are too many to work out, or one has no path.
  [[nodiscard]] LinkBounds::Pairs pairs_to_all(const std::vector<int>& sources) const {
    LinkBounds::Pairs pairs;
    for (const int src : sources) {
      for (int dst = 0; dst < std::ssize(out_.dead); ++dst) {
        if (dst == src) continue;
        if (fabric_.tors > 256 || !bounds_.has_path(src, dst)) return {};
        pairs.emplace_back(src, dst);
      }
    }
    return pairs;
  }

  // Offers each pair so many Mb/s for kLength, or the same bytes as flows. Returns how long the traffic took.
  Duration play(double each) {
    const bool spread = shape_ == Shape::kSpread;
    const Rate rate(static_cast<std::int64_t>(each * static_cast<double>(spread ? fabric_.tors - 1 : 1)));
    std::vector<TraceRow> rows;
    for (const auto& [src, dst] : pairs_) {
      if (spread && !rows.empty() && rows.back().src == TorId(src)) continue;
      rows.push_back(flows_ ? flow(src, dst, rate * kLength, kLead)
                            : stream(src, spread ? kAllTors : TorId(dst), rate, kLength, kLead));
    }
    const Duration start = rig_.replay(rows) + kLead;
    rig_.drain();
    EXPECT_EQ(rig_.delivered() + rig_.dropped(), rig_.offered());
    if (!flows_) return kLength;
    EXPECT_EQ(rig_.finished_flows(), std::ssize(rows));
    Duration end = start;
    for (const auto& [line, at] : rig_.finish_times()) end = std::max(end, at);
    return end - start;
  }

  [[nodiscard]] std::string describe() const {
    return fmt::format(
        "{} ToRs, {} static, {} rotors; out: {} spines, {} ports, {} dead, {} drained; shape {}, {}",
        fabric_.tors, fabric_.statics.spines, fabric_.rotors.spines, std::ranges::count(out_.spines, true),
        out_.ports.size(), std::ranges::count(out_.dead, true), std::ranges::count(out_.drained, true),
        static_cast<int>(shape_), flows_ ? "flows" : "streams");
  }

  Random random_{static_cast<std::uint64_t>(GetParam())};
  Fabric fabric_ = draw_fabric(random_);
  Rig rig_{fabric_, {}, kHosts};
  LinkBounds::Out out_ = take_parts_out();
  LinkBounds bounds_{fabric_, out_};
  Shape shape_ = static_cast<Shape>(random_.below(5));
  LinkBounds::Pairs pairs_ = draw_pairs();
  bool flows_ = shape_ != Shape::kSpread && random_.chance(0.4);
};

TEST_P(PartsOut, TheRestCarryNoMoreThanTheirLinks) {
  if (pairs_.empty()) GTEST_SKIP() << "no pair has a path";
  const double most = bounds_.most(pairs_);
  const Duration took = play(1.5 * most / static_cast<double>(pairs_.size()));
  // Streams that have ended may still have full buffers, and a receiver a full queue at each relay.
  const std::int64_t sources =
      shape_ == Shape::kOutcast ? 1 : std::min(std::ssize(pairs_), std::ssize(out_.dead));
  const Bytes queued =
      flows_ ? Bytes() : (fabric_.buffer * sources) + (fabric_.relay_queue() * std::ssize(out_.dead));
  const auto share_of = [&](double rate, Bytes bytes) {
    return ratio(bytes, Rate(static_cast<std::int64_t>(rate) + 1) * took);
  };
  EXPECT_LE(share_of(most, rig_.delivered() - queued), 1.05) << describe();
  // A receiver only estimates the paths of the flows that it holds back.
  if (flows_) return;
  const Bytes hops = rig_.delivered(Path::kRotorDirect) + (rig_.delivered(Path::kRotorRelayed) * 2);
  EXPECT_LE(share_of(bounds_.most_on_rotors(pairs_), hops - (queued * 2)), 1.05) << describe();
}

// A ToR spreads its bytes by its own links, which may be twice as wide as the relays' links onward.
TEST_P(PartsOut, TheRestCarryWhatFitsWithRoomToSpare) {
  if (pairs_.empty()) GTEST_SKIP() << "no pair has a path";
  EXPECT_LE(ratio(play(bounds_.surely_each(pairs_) * 0.48), kLength), 1) << describe();
  EXPECT_LE(ratio(rig_.dropped(), rig_.offered()), 0.001) << describe();
}

TEST(StaticSpinesOut, TheRestCarrySpreadTrafficAsAFabricOfSoManyDoes) {
  constexpr int kTors = 200;
  constexpr std::size_t kWorking = 4;
  std::vector<TraceRow> rows(kTors);
  for (int src = 0; src < kTors; ++src) rows[src] = stream(src, kAllTors, gbps(60), 200ms, 20ms);
  for (const std::size_t out : {0, 4}) {
    Rig rig(fabric_of(kTors, kWorking + out, 0), rows);
    for (const SpineId spine : id_range<SpineId>(kWorking, kWorking + out))
      spine.value % 2 == 0 ? rig.kill(spine) : rig.set_drained({.spine = spine}, true);
    rig.announce_outages();
    rig.drain();
    EXPECT_EQ(rig.delivered(), rig.offered()) << out << " spines are out";
  }
}

TEST(AbsentRacks, RelayNoPackets) {
  for (const auto [statics, rotors] : {std::array{0, 4}, {8, 0}, {4, 4}}) {
    Fabric fabric = fabric_of(33, statics, rotors);
    fabric.link = gbps(10);
    fabric.absent = {{TorId(16), TorId(32)}};
    LinkBounds::Out out{std::vector<bool>(8), std::vector<bool>(33), std::vector<bool>(33, true)};
    std::fill_n(out.drained.begin(), 16, false);
    const LinkBounds bounds(fabric, out);
    LinkBounds::Pairs pairs;
    for (int src = 0; src < 16; ++src) {
      if (bounds.has_path(src, (src + 5) % 16)) pairs.emplace_back(src, (src + 5) % 16);
    }
    const Bytes each = Rate(static_cast<std::int64_t>(bounds.most(pairs))) * 20ms / std::ssize(pairs);
    std::vector<TraceRow> rows;
    for (const auto& [src, dst] : pairs) rows.push_back(flow(src, dst, each));
    const packet::Outcome packets = packet::simulate(fabric, Trace::from_rows(rows, 33).value(), {}).value();
    ASSERT_EQ(packets.flows.size(), rows.size());
    EXPECT_GE(in_ms(packets.flows.back().completion), 20) << statics << " static spines";
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, PartsOut, testing::Range(0, limit_seeds()));

}  // namespace
}  // namespace heliostat
