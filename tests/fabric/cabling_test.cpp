#include "fabric/cabling.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <boost/algorithm/string/replace.hpp>
#include <map>

#include "fabric/cabling_file.h"
#include "fabric/fabric_file.h"
#include "fabric/setting_list.h"
#include "fabric/survey.h"
#include "fabric/sweep.h"

namespace heliostat {
namespace {

using testing::HasSubstr;

// A fabric whose demand-aware spines are numbered from 2.
Result<Fabric> cabled(std::size_t tors, std::string_view keys) {
  return parse_fabric(
      fmt::format("tors = {}\nstatic.spines = 2\nrotor.spines = 0\n[demand_aware]\n{}", tors, keys),
      "f.toml");
}

Result<Fabric> with_fibres(std::size_t tors, std::string_view keys, std::string_view rows) {
  return cabled(tors, fmt::format("{}\ncabling = '''\n{}{}'''", keys, kCablingHeader, rows));
}

std::string all_rows(const Fabric& fabric) {
  std::string rows;
  for (const SpineId spine : fabric.spines(SpineKind::kDemandAware))
    rows += fibre_rows(fibres_of(fabric, spine));
  return rows;
}

std::string verdict_on(const Result<Fabric>& fabric) { return fabric ? "accepted" : fabric.error().message; }

TEST(Cabling, TwoStagesJoinEveryPairOnEverySpine) {
  const Fabric fabric = cabled(4096, "ports = 576\nduplex = true").value();
  const EquipmentSurvey found = survey(fabric).equipment;
  EXPECT_EQ(found.devices, 16 * 16);
  EXPECT_EQ(found.fibres_between_devices, 16 * 8 * 8 * 72);
  EXPECT_EQ(found.fewest_spines, 16);
}

TEST(Cabling, TwoStagesGroupTheTorsDifferentlyOnEachSpine) {
  const Fabric fabric = cabled(1024, "ports = 128").value();
  const Cabling cabling(fabric);
  for (const SpineId spine : fabric.spines(SpineKind::kDemandAware)) {
    // Neighbours that all send to their neighbours must not crowd into a few bundles.
    std::map<BundleId, std::size_t> load;
    for (const TorId src : id_range<TorId>(0, 128))
      ++load[cabling.bundle(spine, src, TorId(src.value + 128))];
    for (const auto& [bundle, circuits] : load) EXPECT_LE(circuits, cabling.capacity(bundle));
  }
  const auto together = [&](SpineId spine) {
    return cabling.entry(spine, TorId(0)).device == cabling.entry(spine, TorId(1)).device;
  };
  EXPECT_LT(std::ranges::count_if(fabric.spines(SpineKind::kDemandAware), together), 8);
}

TEST(Cabling, ASpreadGivesEachPairOneSpineInEachRound) {
  for (const std::string_view duplex : {"false", "true"}) {
    const Fabric fabric =
        cabled(125, fmt::format("ports = 16\ncabling = 'spread'\nduplex = {}", duplex)).value();
    const EquipmentSurvey found = survey(fabric).equipment;
    EXPECT_EQ(found.pairs, 125 * 124);
    EXPECT_EQ(std::tuple(found.devices, found.fewest_spines, found.most_spines), std::tuple(16 * 8, 2, 2));
  }
}

TEST(Cabling, PodsJoinOnlyNeighbours) {
  const Cabling cabling(cabled(64, "ports = 20\ncabling = 'pods'").value());
  EXPECT_TRUE(cabling.joins(SpineId(9), TorId(16), TorId(31)));
  EXPECT_FALSE(cabling.joins(SpineId(9), TorId(15), TorId(16)));
}

TEST(Cabling, ADeviceWithEnoughPortsIsAWholeSpine) {
  const Cabling cabling(cabled(64, "ports = 64\ncabling = 'pods'").value());
  EXPECT_TRUE(cabling.plain());
  EXPECT_EQ(cabling.spine_of(DeviceId(15)), SpineId(17));
  EXPECT_EQ(cabling.spine_of(DeviceId(16)), std::nullopt);
}

// The list is what gets built, so the tables that the controller works from must say the same.
void expect_tables_match_fibres(const Fabric& fabric) {
  const Cabling cabling(fabric);
  for (const SpineId spine : fabric.spines(SpineKind::kDemandAware)) {
    std::map<std::pair<DeviceId, DeviceId>, std::size_t> between;
    for (const auto& [_, from, to] : fibres_of(fabric, spine)) {
      if (from.is_tor()) {
        EXPECT_EQ(cabling.entry(spine, from.tor), to.at);
      } else if (to.is_tor()) {
        EXPECT_EQ(cabling.exit(spine, to.tor), from.at);
      } else {
        ++between[{from.at.device, to.at.device}];
      }
    }
    for (std::size_t pair = 0; pair < fabric.tors * fabric.tors; pair += 7) {
      const Circuit circuit{spine, TorId(pair / fabric.tors), TorId(pair % fabric.tors)};
      const BundleId bundle = cabling.bundle(circuit);
      const auto [own, first, last] = cabling.ends(bundle);
      ASSERT_EQ(std::tuple(own, first, last), std::tuple(spine, cabling.entry(spine, circuit.src).device,
                                                         cabling.exit(spine, circuit.dst).device));
      ASSERT_EQ(cabling.spine_of(first), spine);
      const std::size_t fibres = between[{first, last}];
      ASSERT_EQ(cabling.fibres(bundle).size(), fibres);
      ASSERT_EQ(cabling.capacity(bundle), first == last ? Cabling::kNeverFull : fibres);
    }
  }
}

TEST(Cabling, EveryPatternReadsBackAsAnOperatorsOwn) {
  for (const std::string_view pattern : enum_names(CablingPattern{})) {
    for (const auto& [tors, ports] : {std::pair(37, 12), {64, 8}, {33, 32}, {10, 10}, {10, 0}}) {
      const std::string keys = fmt::format("spines = 5\nports = {}", ports);
      SCOPED_TRACE(fmt::format("{} ToRs, {}, {}", tors, keys, pattern));
      const Fabric generated = cabled(tors, fmt::format("{}\ncabling = '{}'", keys, pattern)).value();
      const Result<Fabric> own = with_fibres(tors, keys, all_rows(generated));
      ASSERT_EQ(verdict_on(own), "accepted");
      EXPECT_EQ(all_rows(parse_fabric(to_annotated_toml(*own), "again").value()), all_rows(generated));
      expect_tables_match_fibres(generated);
      expect_tables_match_fibres(*own);
    }
  }
}

// People have laid fibres by these lists.
TEST(Cabling, PatternsNeverChange) {
  const auto checksum = [](std::string_view pattern) {
    const Fabric fabric = cabled(300, fmt::format("ports = 64\ncabling = '{}'", pattern)).value();
    return checksum_of({{"rows", all_rows(fabric)}});
  };
  EXPECT_EQ(checksum("two_stage"), 3322598540U);
  EXPECT_EQ(checksum("spread"), 3527934541U);
  EXPECT_EQ(checksum("pods"), 4208071495U);
}

TEST(Cabling, RefusesAPatternThatCannotBeBuilt) {
  EXPECT_EQ(verdict_on(cabled(64, "ports = 8")), "accepted");
  EXPECT_THAT(
      verdict_on(cabled(65, "ports = 8")),
      HasSubstr("f.toml:5: demand_aware.ports: two stages of devices with 8 ports can join at most 64"));
  EXPECT_THAT(verdict_on(cabled(33, "ports = 8\nduplex = true")), HasSubstr("at most 32 ToRs"));
  EXPECT_THAT(verdict_on(cabled(4096, "ports = 4\ncabling = 'spread'")), HasSubstr("need 1024 devices"));
  EXPECT_THAT(verdict_on(cabled(8, "cabling = 'two-stage'")),
              HasSubstr("is not one of: two_stage, spread, pods, and no file can be read here"));
}

// Two devices with two ToRs each, one fibre from the first to the second, and none back.
constexpr std::string_view kTwoDevices =
    "2,tor:0,,device:7,1\n2,tor:1,,device:7,2\n2,tor:2,,device:9,0\n2,tor:3,,device:9,1\n"
    "2,device:7,1,tor:0,\n2,device:7,2,tor:1,\n2,device:9,0,tor:2,\n2,device:9,1,tor:3,\n"
    "2,device:7,3,device:9,2\n";

TEST(OwnCabling, ADuplexLinkNeedsFibresBothWays) {
  const Cabling one_way(with_fibres(4, "spines = 1", kTwoDevices).value());
  EXPECT_TRUE(one_way.joins(SpineId(2), TorId(0), TorId(3)));
  EXPECT_FALSE(one_way.joins(SpineId(2), TorId(3), TorId(0)));
  EXPECT_THAT(one_way.devices(SpineId(2)), testing::ElementsAre(DeviceId(7), DeviceId(9)));
  EXPECT_EQ(one_way.spine_of(DeviceId(8)), std::nullopt);
  const Cabling duplex(with_fibres(4, "spines = 1\nduplex = true", kTwoDevices).value());
  EXPECT_FALSE(duplex.joins(SpineId(2), TorId(0), TorId(3)));
  EXPECT_TRUE(duplex.joins(SpineId(2), TorId(2), TorId(3)));
}

TEST(OwnCabling, NamesLineAndCauseOfEachMistake) {
  const std::vector<std::array<std::string_view, 3>> mistakes = {
      {"tor:1,,device:7,2", "tor:1,,device:7,1",
       ":3: input port 1 of device 7 is used twice, first on line 2"},
      {"7,3,device", "7,2,device", ":10: output port 2 of device 7 is used twice, first on line 7"},
      {"2,tor:1,,", "2,tor:0,,", ":3: ToR 0 already has a fibre to spine 2, on line 2"},
      {"2,tor:1,,", "2,,,", ":3: from: this end is missing"},
      {"2,tor:1,,", "2,rack:1,,", ":3: from: \"rack:1\" is not an end such as"},
      {"2,tor:1,,", "2,tor:4,,", ":3: from: "},
      {"2,tor:1,,", "2,tor:1,5,", ":3: from_port: a ToR has one port"},
      {"2,tor:1,,", "1,tor:1,,", ":3: spine: 1 is not a demand-aware spine; those are 2 to 2"},
      {"tor:1,,device:7,2", "tor:1,,device:7,", ":3: to_port: the port of device 7 is missing"},
      {"tor:1,,device:7,2", "tor:1,,device:7,4",
       ":3: to_port: there is no port 4, as demand_aware.ports is 3"},
      {"tor:1,,device:7,2", "tor:1,,tor:2,", ":3: a fibre between two ToRs"},
      {"device:9,2\n", "device:9,2\n2,device:7,0,device:9,3\n", ":11: device 7 needs more than 3 outputs"},
      {"device:9,2\n", "device:7,3\n", ":10: the fibre leads from device 7 back to it"},
      {"device:9,2\n", "device:8,2\n",
       ":10: no circuit can use this fibre, as device 8 gives light to no ToR"},
      {"device:7,3", "device:8,3", ":10: no circuit can use this fibre, as device 8 takes no ToR's light"},
      {"tor:1,,device:7", "tor:1,,device:8",
       ":3: no circuit can use this fibre, as device 8 has no fibre out"},
      {"2,device:7,2,tor:1,\n", "", ":3: ToR 1 has this fibre to spine 2, but the one from it is missing"},
  };
  for (const auto& [right, wrong, message] : mistakes) {
    const std::string rows = boost::replace_first_copy(std::string(kTwoDevices), right, wrong);
    EXPECT_THAT(verdict_on(with_fibres(4, "spines = 1\nports = 3", rows)), HasSubstr(std::string(message)));
  }
  EXPECT_THAT(verdict_on(with_fibres(5, "spines = 1", kTwoDevices)),
              HasSubstr(":10: the fibres of spine 2 end"));
  EXPECT_THAT(verdict_on(with_fibres(4, "spines = 2", kTwoDevices)), HasSubstr("no fibre of spine 3"));
  EXPECT_THAT(verdict_on(with_fibres(4, "spines = 2", std::string(kTwoDevices) + "3,tor:0,,device:7,4\n")),
              HasSubstr(":11: device 7 is part of spine 2, on line 2"));
}

TEST(OwnCabling, ProcessesWithOtherFibresHaveOtherSettings) {
  const auto setting = [](std::string_view rows) {
    return value_of(list_settings(with_fibres(4, "spines = 1", rows).value()), "demand_aware.cabling");
  };
  const std::string extra = "2,device:9,2,device:7,3\n";
  EXPECT_NE(setting(kTwoDevices), setting(extra + std::string(kTwoDevices)));
  EXPECT_EQ(setting(std::string(kTwoDevices) + extra), setting(extra + std::string(kTwoDevices)));
}

TEST(OwnCabling, ASweepKeepsItOrReplacesIt) {
  const Fabric own = with_fibres(4, "spines = 1\nports = 3", kTwoDevices).value();
  EXPECT_EQ(all_rows(SettingSweep{.key = "link_gbps"}.apply(own, "400").value()), all_rows(own));
  const Fabric pods = SettingSweep{.key = "demand_aware.cabling"}.apply(own, "pods").value();
  EXPECT_EQ(value_of(list_settings(pods), "demand_aware.cabling"), "pods");
}

}  // namespace
}  // namespace heliostat
