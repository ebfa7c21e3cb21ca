#include <gtest/gtest.h>

#include "base/codec.h"
#include "fabric/cabling.h"
#include "fabric/setting_list.h"
#include "fabric/static_router.h"

namespace heliostat {
namespace {

Fabric static_only(std::size_t spines) {
  Fabric fabric;
  fabric.tors = 24;
  fabric.statics.spines = spines;
  fabric.rotors.spines = 0;
  return fabric;
}

TEST(Drains, OneOfADeviceCoversTheCircuitsThatNeedIt) {
  for (const bool duplex : {false, true}) {
    Fabric fabric = static_only(1);
    fabric.demand_aware = {.spines = 2, .ports = 12, .duplex = duplex};
    const Cabling cabling(fabric);
    const SpineId spine(1);
    const DeviceId first = cabling.entry(spine, TorId(0)).device;
    const DrainSet drains{{Drain::of_device(cabling, first.value).value()}};
    std::size_t covered = 0;
    for (const TorId src : id_range<TorId>(0, 24)) {
      for (const TorId dst : id_range<TorId>(0, 24)) {
        covered += drains.covering(cabling, {spine, src, dst}) ? 1 : 0;
        EXPECT_FALSE(drains.covering(cabling, {SpineId(2), src, dst}));
      }
    }
    EXPECT_EQ(covered, duplex ? (24 * 24) - (12 * 12) : 12 * 24);
    EXPECT_FALSE(drains.has({.spine = spine}));
    EXPECT_EQ(decode<DrainSet>(encode(drains)), drains);
  }
}

TEST(Drains, ADeviceThatIsAllOfItsSpineIsThatSpine) {
  const Cabling cabling(static_only(1));
  EXPECT_EQ(Drain::of_device(cabling, 3), Drain{.spine = SpineId(4)});
  EXPECT_FALSE(Drain::of_device(cabling, 16) || Drain::of_device(cabling, 65536 + 3) ||
               Drain::of_device(cabling, -1));
}

TEST(Drains, StaticRoutesAvoidThemButStillServeADrainedToR) {
  const Fabric fabric = static_only(4);
  const Topology topology(fabric);
  const DrainSet drains{{{.tor = TorId(5)}, {.spine = SpineId(1)}, {SpineId(2), TorId(9)}}};
  StaticRouter router(topology);
  router.set_outages(Outages().with(fabric, drains));
  for (const TorId src : id_range<TorId>(0, fabric.tors)) {
    for (const TorId dst : id_range<TorId>(0, fabric.tors)) {
      if (src == dst) continue;
      std::vector<StaticRoute> routes = {router.route(src, dst)};
      ASSERT_FALSE(routes.front().empty());
      for (const SpineId first : topology.static_spines())
        routes.push_back(router.route_via(src, first, dst));
      for (const StaticRoute& route : routes) {
        TorId at = src;
        for (const SpineId spine : route) {
          const TorId next = topology.static_dst(spine, at);
          EXPECT_NE(spine, SpineId(1));
          EXPECT_FALSE(spine == SpineId(2) && (at == TorId(9) || next == TorId(9)));
          EXPECT_TRUE(next != TorId(5) || next == dst);
          at = next;
        }
        EXPECT_TRUE(route.empty() || at == dst);
      }
    }
  }
}

TEST(Drains, OnOneRingEveryKindCutsPairsOff) {
  const Fabric fabric = static_only(1);
  const auto cut_off_by = [&](Drain part) {
    return Topology(fabric).unreachable_pairs(Outages().with(fabric, {{part}}));
  };
  EXPECT_EQ(cut_off_by({.spine = SpineId(0)}), 24 * 23);
  EXPECT_EQ(cut_off_by({.tor = TorId(3)}), 23 * 22 / 2);
  EXPECT_EQ(cut_off_by({SpineId(0), TorId(3)}), (23 * 22 / 2) + (2 * 23));
  EXPECT_EQ(cut_off_by({.spine = SpineId(1)}), 0);
}

TEST(Drains, ADrainedToRMustKeepAPathOfItsOwn) {
  const Fabric fabric = static_only(4);
  const Topology topology(fabric);
  DrainSet drains{{{.tor = TorId(2)}}};
  for (const TorId next : topology.static_dsts(TorId(2))) {
    EXPECT_EQ(topology.unreachable_pairs(Outages().with(fabric, drains)), 0);
    drains.set({.tor = next}, true);
  }
  EXPECT_GE(topology.unreachable_pairs(Outages().with(fabric, drains)), 24 - 5);
}

TEST(Drains, ARotorWithADrainedPortServesTheOtherToRs) {
  Fabric fabric = static_only(0);
  fabric.rotors.spines = 2;
  const DrainSet drains{{{SpineId(0), TorId(3)}, {SpineId(1), TorId(9)}}};
  EXPECT_EQ(Topology(fabric).unreachable_pairs(Outages().with(fabric, drains)), 0);
}

TEST(LiveSettings, TheyReadBackAsListedAndNoOthersAreTaken) {
  Fabric changed;
  changed.planner = {.policy = Policy::kHelios,
                     .rollout = RolloutMode::kFixedWaves,
                     .dark_ports_per_tor = 7,
                     .stage_deadline = 2500us,
                     .round_offset = 1ns};
  std::vector<Setting> live = list_settings(changed);
  std::erase_if(live, [](const Setting& setting) { return !changes_live(setting.name); });
  EXPECT_EQ(with_settings(Fabric(), live).value().planner, changed.planner);
  EXPECT_FALSE(with_settings(Fabric(), {{"planner.threshold_percent", "5"}}));
  EXPECT_FALSE(with_settings(Fabric(), {{"planner.dark_ports_per_tor", "0"}}));
  EXPECT_FALSE(with_settings(Fabric(), {{"planner.policy", "\"none\"\nplanner.threshold_percent = 5"}}));
}

}  // namespace
}  // namespace heliostat
