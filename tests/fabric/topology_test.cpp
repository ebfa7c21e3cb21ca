#include "fabric/topology.h"

#include <gtest/gtest.h>

#include <numeric>
#include <set>

#include "fabric/layout.h"
#include "fabric/random_fabric.h"
#include "fabric/reachability.h"

namespace heliostat {
namespace {

auto all_tors(const Topology& topology) { return id_range<TorId>(0, topology.tors()); }

std::uint64_t count_unreachable_plainly(const Topology& topology, const Outages& outages) {
  const auto rotor_joins = [&](TorId src, TorId dst) {
    return !outages.down(src) && !outages.down(dst) &&
           std::ranges::any_of(topology.rotor_links(src, dst), [&](Topology::RotorLink link) {
             return !outages.down(link.spine) && !outages.bars(link.spine, src, dst);
           });
  };
  std::uint64_t pairs = 0;
  for (const TorId src : all_tors(topology)) {
    const IdVector<TorId, int> hops = static_distances(topology, outages, src);
    for (const TorId dst : all_tors(topology)) {
      if (outages.down(src) || outages.down(dst) || hops[dst] >= 0 || rotor_joins(src, dst)) continue;
      pairs += std::ranges::none_of(all_tors(topology), [&](TorId relay) {
        return !outages.drains.has({.tor = relay}) && rotor_joins(src, relay) && rotor_joins(relay, dst);
      });
    }
  }
  return pairs;
}

TEST(Topology, GeneratedStaticSpinesAreFullMatchingsThatRepeatNoPairNeedlessly) {
  for (const std::size_t tors : {2, 3, 4, 9, 17, 18, 64, 65, 257, 1000}) {
    for (const std::size_t spines : {1, 2, 3, 16, 64}) {
      const Topology topology(fabric_of(tors, spines, 0));
      for (const TorId src : all_tors(topology)) {
        std::set<TorId> neighbours;
        for (const SpineId spine : topology.static_spines()) {
          const TorId dst = topology.static_dst(spine, src);
          ASSERT_NE(dst, src);
          ASSERT_EQ(topology.static_src(spine, dst), src);
          neighbours.insert(dst);
        }
        ASSERT_EQ(neighbours.size(), std::min(spines, tors - 1)) << tors << " ToRs, " << spines << " spines";
      }
    }
  }
}

TEST(Topology, StaticSpinesAloneSurviveAnyOneSpineOrHost) {
  for (std::size_t tors = 2; tors <= 130; ++tors) {
    for (const std::size_t spines : {2, 3, 16}) {
      const Fabric fabric = fabric_of(tors, spines, 0);
      const Topology topology(fabric);
      for (const SpineId spine : topology.static_spines()) {
        Outages outages = no_outages(fabric);
        outages.spines[spine] = true;
        ASSERT_EQ(topology.unreachable_pairs(outages), 0) << tors << " ToRs without spine " << spine.value;
      }
      const Layout layout = Layout::for_one_machine(tors);
      for (const HostId host : layout.all_hosts()) {
        Outages outages = no_outages(fabric);
        for (const TorId tor : layout.tors_of(host)) outages.tors[tor] = true;
        ASSERT_EQ(topology.unreachable_pairs(outages), 0) << tors << " ToRs without host " << host.value;
      }
    }
  }
}

TEST(Topology, TheDefaultStaticSpinesHaveShortPaths) {
  const Topology topology{Fabric{}};
  for (const int src : {0, 1234, 4095}) {
    const IdVector<TorId, int> hops = static_distances(topology, {}, TorId(src));
    EXPECT_LE(std::ranges::max(hops), 5);
    // No graph of degree 16 on 4,096 ToRs can have a mean under 2.93.
    EXPECT_LT(std::reduce(hops.begin(), hops.end()) / 4095.0, 3.4);
  }
}

// Processes of different builds must agree on the wiring.
TEST(Topology, TheDefaultWiringIsFixed) {
  const Topology topology{Fabric{}};
  EXPECT_EQ(topology.static_dst(SpineId(15), TorId(4095)).value, 550);
  EXPECT_EQ(topology.rotor_dst(SpineId(17), 2, TorId(4000)).value, 35);
}

TEST(Topology, GeneratedRotorsJoinEveryPairInTheShortestCycle) {
  for (std::size_t tors = 2; tors <= 70; ++tors) {
    for (const std::size_t rotors : {1, 2, 7, 32}) {
      const Topology topology(fabric_of(tors, 3, rotors));
      ASSERT_LT((topology.rotor_slots() - 1) * rotors, tors - 1);
      for (const TorId src : all_tors(topology)) {
        for (const TorId dst : all_tors(topology))
          ASSERT_EQ(topology.rotor_links(src, dst).empty(), src == dst);
      }
    }
  }
}

TEST(Topology, RotorLinksAreExactlyThePortsOfEachSlot) {
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    Random random(seed);
    const Topology topology(random_fabric(random));
    std::multiset<std::tuple<SpineId, std::size_t, TorId, TorId>> ports;
    std::multiset<std::tuple<SpineId, std::size_t, TorId, TorId>> links;
    std::set<std::tuple<SpineId, std::size_t, TorId>> receivers;
    for (const TorId src : all_tors(topology)) {
      for (const SpineId spine : topology.rotor_spines()) {
        for (std::size_t slot = 0; slot < topology.rotor_slots(); ++slot) {
          const TorId dst = topology.rotor_dst(spine, slot, src);
          if (dst == kNoTor) continue;
          ports.emplace(spine, slot, src, dst);
          receivers.emplace(spine, slot, dst);
        }
      }
      for (const TorId dst : all_tors(topology)) {
        for (const auto link : topology.rotor_links(src, dst)) links.emplace(link.spine, link.slot, src, dst);
      }
    }
    ASSERT_TRUE(ports == links) << "seed " << seed;
    ASSERT_EQ(receivers.size(), ports.size()) << "seed " << seed;
  }
}

TEST(Topology, CountsUnreachablePairsAsAPlainSearchDoes) {
  int broken_fabrics = 0;
  for (std::uint64_t seed = 0; seed < 1500; ++seed) {
    Random random(seed);
    const Fabric fabric = random_fabric(random);
    const Topology topology(fabric);
    const Outages outages = random_outages(fabric, random);
    const std::uint64_t expected = count_unreachable_plainly(topology, outages);
    ASSERT_EQ(topology.unreachable_pairs(outages), expected) << "seed " << seed;
    broken_fabrics += expected > 0;
  }
  EXPECT_GT(broken_fabrics, 300);
}

TEST(Topology, CountsThemSoWithDrainsAndBrokenLinksToo) {
  for (std::uint64_t seed = 0; seed < 600; ++seed) {
    Random random(seed);
    const Fabric fabric = random_fabric(random);
    const Topology topology(fabric);
    const Outages outages = random_outages_of_every_kind(fabric, random);
    ASSERT_EQ(topology.unreachable_pairs(outages), count_unreachable_plainly(topology, outages))
        << "seed " << seed;
  }
}

TEST(Topology, CountsThemSoInTheSmallestSlices) {
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    Random random(seed);
    const Fabric fabric = random_fabric(random);
    const Topology topology(fabric);
    const Outages outages = random_outages_of_every_kind(fabric, random);
    UnreachableCount count(topology, outages);
    std::optional<std::uint64_t> pairs;
    while (!pairs) pairs = count.advance(1);
    ASSERT_EQ(pairs, count_unreachable_plainly(topology, outages)) << "seed " << seed;
  }
}

TEST(Topology, HandlesTheLargestFabric) {
  const Fabric fabric = fabric_of(kMaxTors, 16, 32);
  const Topology topology(fabric);
  EXPECT_EQ(topology.unreachable_pairs({}), 0);
  Outages outages = no_outages(fabric);
  for (const SpineId spine : fabric.spines()) outages.spines[spine] = spine != SpineId(16);
  // One rotor reaches the next 1,024 ToRs, and 1,024 more through them.
  EXPECT_EQ(topology.unreachable_pairs(outages), kMaxTors * (kMaxTors - 1 - 2048));
}

}  // namespace
}  // namespace heliostat
