#include "control/planner/paths/pair_paths.h"

#include <gtest/gtest.h>

#include "planner/support/rig.h"

namespace heliostat::planning {
namespace {

// One PairPaths goes through all the drains, so an answer that it kept too long would show.
TEST(PairPaths, WhatItKeepsByDistanceIsWhatEachPairWouldGetByItself) {
  const std::vector<DrainSet> drains{{},
                                     {{{.spine = SpineId(3)}}},
                                     {{{.tor = TorId(5)}}},
                                     {{{SpineId(2), TorId(7)}, {.spine = SpineId(4)}}},
                                     {{{.spine = SpineId(2)}, {.spine = SpineId(4)}}},
                                     {}};
  for (const std::size_t tors : {9UZ, 30UZ, 100UZ}) {
    Fabric fabric = fabric_of(tors, 1);
    fabric.statics.spines = 2;
    fabric.rotors.spines = 4;
    const Topology topology(fabric);
    WorkingFabric working(fabric);
    PairPaths paths(topology, working);
    for (const DrainSet& drained : drains) {
      working.set({}, drained);
      paths.refresh();
      // Where only some relays are sampled, a drained ToR counts by its share of all.
      const bool by_share = tors == 100 && !paths.drained_tors().empty();
      for (const TorId src : id_range<TorId>(0, tors)) {
        for (const TorId dst : id_range<TorId>(0, tors)) {
          ASSERT_EQ(paths.slots(src, dst),
                    std::ranges::count_if(topology.rotor_links(src, dst), [&](auto link) {
                      return !drained.has({.spine = link.spine}) && !drained.has_port(link.spine, src, dst);
                    }));
          const PairPaths::Relays kept = paths.relays(src, dst);
          const PairPaths::Relays own = paths.sample_relays(src, dst, by_share);
          ASSERT_EQ(kept.usable_percent, by_share ? 99 : own.usable_percent);
          ASSERT_EQ(kept.skew_percent, own.skew_percent);
        }
      }
    }
  }
}

}  // namespace
}  // namespace heliostat::planning
