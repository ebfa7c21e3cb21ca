// A host takes every frame that comes, however late it is. If a host's lag made frames dearer, for itself or
// for the others, one that fell behind would never catch up.
#include <gtest/gtest.h>

#include "data_plane/rig.h"
#include "emulation/data_plane/byte_timeline.h"
#include "emulation/data_plane/paths.h"

namespace heliostat {
namespace {

TEST(LateHost, OldBytesCostNoMoreThanNewOnes) {
  constexpr std::int64_t kNow = 1000;
  Ledger ledger;
  ByteTimeline timeline(Fabric(), ledger);
  for (std::int64_t round = 0; round <= kNow; ++round) timeline.deliver(round, Path::kCircuit, Bytes(1));
  for (const std::int64_t age : {0, 1, 30, 1000}) {
    const std::int64_t before = timeline.work();
    timeline.deliver(kNow - age, Path::kCircuit, Bytes(1));
    EXPECT_LE(timeline.work() - before, 2) << age << " rounds old";
  }
}

TEST(LateHost, BytesFindTheirRoundInAnyOrderAndAcrossGaps) {
  const Rounds rounds{Fabric()};
  Ledger ledger;
  ByteTimeline timeline(Fabric(), ledger);
  for (std::int64_t step = 7; step < 40; ++step) {
    std::map<Time, Bytes> expected;
    for (std::int64_t index = 1; index <= 100; ++index) {
      const std::int64_t round = index * index * step % 211;
      timeline.deliver(round, Path::kStatic, Bytes(index));
      expected[rounds.start_of(round)] += Bytes(index);
    }
    std::vector<std::pair<const Time, Bytes>> found;
    for (const BytesMoved& moved : timeline.take())
      found.emplace_back(moved.from, moved.delivered[Path::kStatic]);
    EXPECT_TRUE(std::ranges::equal(found, expected)) << step;
  }
}

TEST(LateHost, SpreadTrafficCostsTheSameInAnyNumberOfFrames) {
  constexpr int kAll = 512;
  constexpr int kHosts = 8;
  constexpr int kRounds = 60;
  for (const int rotors : {4, 32}) {
    const Fabric fabric = fabric_of(kAll, 4, rotors);
    std::vector<TraceRow> rows;
    rows.reserve(kAll);
    for (int src = 0; src < kAll; ++src)
      rows.push_back(stream(src, kAllTors, gbps(50) * rotors, fabric.data_plane.frame_period * kRounds));
    Rig rig(fabric, rows, kHosts);
    rig.drain();
    EXPECT_EQ(rig.delivered(), rig.offered());
    EXPECT_LT(rig.plane_of(0).booking_work(), 8 * kRounds * kAll / kHosts) << rotors << " rotors";
  }
}

// The spines find one by one that a late host has gone quiet, and the other hosts go on sending to it.
TEST(LateHost, FindingARelayToItTakesFewTriesWhileItsRotorsGo) {
  const Site site(Fabric(), Layout{.tors = 4096, .hosts = 8});
  const HostId late(3);
  Paths paths(site, HostId(0));
  Outages outages;
  std::int64_t left = 32;
  for (const SpineId spine : site.topology.rotor_spines()) {
    outages.links.add({spine, site.layout.first_tor(late), site.layout.end_tor(late)});
    if (--left % 8 != 0) continue;
    paths.set_outages(outages);
    const std::int64_t before = paths.relays_tried();
    for (const TorId dst : site.layout.tors_of(late)) {
      const std::optional<Paths::Detour> detour = paths.rotor_detour(TorId(7), dst);
      ASSERT_EQ(detour.has_value(), left > 0);
      EXPECT_TRUE(!detour || !outages.bars(detour->second, detour->relay, dst));
    }
    EXPECT_LT((paths.relays_tried() - before) / 512, 16) << left << " rotors left";
  }
}

}  // namespace
}  // namespace heliostat
