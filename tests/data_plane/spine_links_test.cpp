#include "emulation/data_plane/spine_links.h"

#include <gtest/gtest.h>

#include "data_plane/rig.h"

namespace heliostat {
namespace {

// A host of a large fabric in which ToR 7 is drained, and of whose spines only some rotors work.
struct HostAmongFewRotors {
  explicit HostAmongFewRotors(std::size_t working) : rotors(working) {
    links.follow(now, {.drains = {{{.tor = TorId(7)}}}});
  }

  bool sweep() {
    now += 10ms;
    ++sequence;
    std::vector<SpineId> silent;
    for (const SpineId spine : id_range<SpineId>(rotors, 32)) silent.push_back(spine);
    for (const SpineId spine : id_range<SpineId>(0, rotors)) {
      Frames frames;
      frames.sender = Incarnation(2);
      frames.sequence = sequence;
      frames.sent_at = now;
      frames.silent_spines = silent;
      EXPECT_TRUE(links.admit(now, spine, frames));
    }
    return links.sweep(now);
  }

  // Returns how many of them changed the routes.
  int sweep_for_long() {
    int changes = 0;
    for (int sweeps = 0; sweeps < 500; ++sweeps) changes += sweep() ? 1 : 0;
    return changes;
  }

  std::size_t rotors;
  Time now = Time() + 1h;
  std::uint64_t sequence = 0;
  Site site{fabric_of(8192, 0, 32), Layout{.tors = 8192, .hosts = 8, .collectors = 1}};
  Ledger ledger;
  SpineLinks links{site, HostId(0), Incarnation(1), ledger};
};

TEST(SpineLinks, GoesOnSweepingWhileItFindsThatADrainedTorIsNeeded) {
  HostAmongFewRotors host(1);
  EXPECT_TRUE(host.sweep());
  EXPECT_FALSE(host.links.outages().down(SpineId(0)));
  EXPECT_FALSE(host.links.outages().drains.empty());
  EXPECT_EQ(host.sweep_for_long(), 1);
  EXPECT_TRUE(host.links.outages().drains.empty());
  EXPECT_EQ(host.links.drains_in_use(), DrainBits::every());
}

TEST(SpineLinks, CallsNoDrainUnusedUntilItKnowsThatNoPairNeedsIt) {
  HostAmongFewRotors host(17);
  DrainSet drains;
  for (const TorId tor : id_range<TorId>(0, 2000)) drains.parts.push_back({.tor = TorId(4 * tor.value)});
  host.links.follow(host.now, {.drains = drains});
  host.now += 1h;
  host.sweep();
  EXPECT_EQ(host.links.drains_in_use(), DrainBits::every());
  EXPECT_EQ(host.sweep_for_long(), 0);
  EXPECT_EQ(host.links.drains_in_use(), DrainBits());
}

TEST(SpineLinks, OneStallOfItsOwnIsNoSpinesSilence) {
  HostAmongFewRotors host(17);
  for (int stalls = 0; stalls < 10; ++stalls) {
    host.sweep();
    host.links.sweep(host.now += 10s);
    EXPECT_FALSE(host.links.failures().down(SpineId(0)));
  }
}

TEST(SpineLinks, AHostThatSeldomRunsGivesUpOnASilentSpineInFiveTurns) {
  for (const Duration stall : {60ms, 115ms, 240ms, 1700ms}) {
    HostAmongFewRotors host(17);
    host.sweep();
    --host.rotors;
    for (int turns = 0; turns < 5; ++turns) {
      host.now += stall;
      host.sweep();
    }
    EXPECT_TRUE(host.links.failures().down(SpineId(16))) << stall / 1ms;
    EXPECT_FALSE(host.links.failures().down(SpineId(15)));
  }
}

}  // namespace
}  // namespace heliostat
