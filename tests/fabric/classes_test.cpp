// Racks that differ: their tables in the fabric file, their cabling and their prices.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "fabric/cabling.h"
#include "fabric/cabling_file.h"
#include "fabric/cost.h"
#include "fabric/fabric_file.h"
#include "fabric/fabric_state.h"
#include "fabric/joint_settings.h"
#include "fabric/rack_classes.h"
#include "fabric/sweep.h"

namespace heliostat {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// The demand-aware spines are 4 to 7.
const std::string kSixteenRacks =
    "tors = 16\nstatic.spines = 2\nrotor.spines = 2\ndemand_aware.spines = 4\npacket.gbps = 200\n";
const std::string kTwoClasses = R"(
[[class]]
name = "storage"
tors = [[8, 9], [0, 1]]
demand_aware_spines = [[7, 7], [4, 5]]
packet_gbps = 800
tor_port_price = 30
tor_port_watts = 2.5
[[class]]
name = "web"
tors = [[10, 15]]
demand_aware_spines = []
)";

Fabric mixed(const std::string& more = "", const std::string& classes = kTwoClasses) {
  return parse_fabric(kSixteenRacks + more + classes, "f.toml").value();
}

std::string class_refusal(const std::string& text) {
  const Result<Fabric> fabric = parse_fabric(text, "f.toml");
  return fabric ? "accepted" : fabric.error().message;
}

std::vector<int> spine_numbers_of(const Fabric& fabric, int tor) {
  std::vector<int> numbers;
  for (const SpineId spine : demand_aware_spines_of(fabric, TorId(tor))) numbers.push_back(spine.value);
  return numbers;
}

TEST(Classes, OmittedKeysAndUnlistedRacksFollowTheFabric) {
  const Fabric fabric = mixed();
  EXPECT_THAT(spine_numbers_of(fabric, 9), ElementsAre(4, 5, 7));
  EXPECT_THAT(spine_numbers_of(fabric, 2), ElementsAre(4, 5, 6, 7));
  EXPECT_THAT(spine_numbers_of(fabric, 15), ElementsAre());
  EXPECT_TRUE(fabric.has_port(SpineId(3), TorId(15)));
  EXPECT_EQ(fabric.packet_speed(TorId(0)), gbps(800));
  EXPECT_EQ(fabric.packet_speed(TorId(15)), gbps(200));
  EXPECT_EQ(fabric.all_links(TorId(15)), gbps(600));
  EXPECT_EQ(fabric.all_links(), gbps(1500));
  EXPECT_EQ(to_toml(parse_fabric(to_annotated_toml(fabric), "").value()), to_toml(fabric));
  EXPECT_THAT(to_toml(fabric),
              testing::EndsWith("[[class]]\nname = \"web\"\ntors = [[10, 15]]\ndemand_aware_spines = []\n"));
}

TEST(Classes, NameEachMistake) {
  const std::string first = kSixteenRacks + "[[class]]\nname = 'a'\ntors = [[0, 3]]\n";
  for (const auto& [text, words] : std::vector<std::pair<std::string, std::string>>{
           {first + "[[class]]\nname = 'b'\ntors = [[3, 4]]",
            "f.toml:11: class.tors: ToR 3 is in the class \"a\""},
           {first + "[[class]]\nname = 'a'\ntors = [[4, 4]]", "there is a class \"a\" already"},
           {first + "[[class]]\ntors = [[4, 4]]", "class.name: is missing"},
           {first + "[[class]]\nname = \"b\\n\"\ntors = [[4, 4]]", "no control characters"},
           {first + "[[class]]\nname = 'b'", "class.tors: is missing"},
           {first + "[[class]]\nname = 'b'\ntors = []", "at least one range"},
           {first + "[[class]]\nname = 'b'\ntors = [4, 5]", "a range is its first and last ToR"},
           {first + "[[class]]\nname = 'b'\ntors = [[4, 16]]", "16 is not between 4 and 15"},
           {first + "[[class]]\nname = 'b'\ntors = [[4, 6], [6, 7]]", "ToR 6 is in two ranges"},
           {first + "demand_aware_spines = [[0, 3]]", "0 is not a demand-aware spine; those are 4 to 7"},
           {first + "demand_aware_spines = [[6, 8]]", "8 is not a demand-aware spine"},
           {first + "circuit_gbps = 50", "must be from link_gbps, which is 100, to 8 times that"},
           {first + "circuit_gbps = 900", "to 8 times that"},
           {first + "packet_gbps = 0", "must be above 0"},
           {first + "tor_port_price = -1", "class.tor_port_price"},
           {first + "rotor_spines = []", "rotor_spines"},
           {kSixteenRacks + "[class]\nname = 'a'", "write each entry as [[class]]"},
           {kSixteenRacks + "[[class]]\nname = 'a'\ntors = [[1, 15]]\ndemand_aware_spines = [[4, 6]]",
            "only one ToR on spine 7"},
           {"[[class]]\nname = 'a'\ntors = [[0, 3]]\npacket_gbps = 100", "has no packet network"}})
    EXPECT_THAT(class_refusal(text), HasSubstr(words)) << text;
  std::string many;
  for (std::size_t tor = 0; tor <= kMaxClasses; ++tor)
    many += fmt::format("[[class]]\nname = '{0}'\ntors = [[{0}, {0}]]\n", tor);
  EXPECT_THAT(class_refusal(many), HasSubstr("the limit is 64"));
}

TEST(Classes, PricesCountOnlyTheUplinksThatExist) {
  const Fabric fabric = mixed("cost.tor_port_price = 10\ncost.demand_aware_port_price = 100\n");
  const FabricCost cost = cost_of(fabric);
  constexpr std::int64_t kCircuitPorts = (4L * 3) + (6L * 4);
  constexpr std::int64_t kPacketLinks = (4L * 8) + (12L * 2);
  EXPECT_THAT(cost.ports.items,
              ElementsAre(64 + kCircuitPorts + kPacketLinks, 32, 32, kCircuitPorts, 3 * kPacketLinks));
  constexpr std::int64_t kOfStorage = 4L * (3 + 8);
  EXPECT_EQ(cost.price, (cost.ports[PortKind::kTor] * 10) + (kOfStorage * 20) + (kCircuitPorts * 100));
  EXPECT_EQ(cost.watts, kOfStorage * 2.5);
  EXPECT_EQ(cost_of(fabric, fabric.classes.all()[0]).price, (kOfStorage * 30) + 160);
  EXPECT_THAT(cost_of(mixed()).warnings,
              testing::Contains("cost.tor_port_price is not given, so 112 ports count as free"));
  EXPECT_EQ(cost_of(mixed("demand_aware.ports = 16\n")).ports[PortKind::kDemandAware], 4 * 16);
}

TEST(Classes, FasterRacksHaveFasterCircuitsAndFewerPacketUplinks) {
  const Fabric fabric =
      mixed("", "[[class]]\nname = 'a'\ntors = [[0, 3]]\ncircuit_gbps = 400\npacket_gbps = 800");
  EXPECT_EQ(fabric.circuit_rate(TorId(0), TorId(3)), gbps(400));
  EXPECT_EQ(fabric.circuit_rate(TorId(0), TorId(4)), gbps(100));
  EXPECT_EQ(cost_of(fabric, fabric.classes.all()[0]).uplinks, 4 * (4 + 4 + 2));
  EXPECT_EQ(cost_of(fabric).ports[PortKind::kPacket], 3 * ((4 * 8) + (12 * 2)));
  EXPECT_THAT(to_toml(fabric), HasSubstr("circuit_gbps = 400"));
}

TEST(Classes, APatternIsLaidOverTheRacksThatEachSpineHas) {
  // Spine 6 has six racks, which fit one device. The others have ten.
  const Fabric fabric = mixed("demand_aware.ports = 6\n");
  const Cabling cabling(fabric);
  EXPECT_EQ(cabling.devices(SpineId(6)).size(), 1);
  EXPECT_EQ(cabling.devices(SpineId(7)).size(), 4);
  EXPECT_EQ(cabling.entry(SpineId(6), TorId(2)).port, 1);
  EXPECT_EQ(Cabling(mixed()).entry(SpineId(6), TorId(2)).port, 3);
  for (const Fabric& each : {fabric, mixed()}) {
    const Cabling own(each);
    for (const SpineId spine : each.spines(SpineKind::kDemandAware)) {
      for (const TorId tor : id_range<TorId>(0, each.tors))
        EXPECT_EQ(own.joins(spine, tor, TorId(2)), each.has_port(spine, tor));
      for (const auto& [_, from, to] : fibres_of(each, spine)) {
        EXPECT_TRUE(!from.is_tor() || own.entry(spine, from.tor) == to.at);
        EXPECT_TRUE(each.has_port(spine, from.tor) && each.has_port(spine, to.tor));
      }
    }
  }
}

TEST(Classes, AListOfFibresHasJustTheCabledPorts) {
  const auto listed_for = [](const Fabric& fabric) {
    std::string rows(kCablingHeader);
    for (const SpineId spine : fabric.spines(SpineKind::kDemandAware))
      rows += fibre_rows(fibres_of(fabric, spine));
    return kSixteenRacks + "demand_aware.cabling = '''\n" + rows + "'''\n";
  };
  EXPECT_EQ(class_refusal(listed_for(mixed("demand_aware.ports = 6\n")) + kTwoClasses), "accepted");
  EXPECT_THAT(class_refusal(listed_for(mixed())), HasSubstr("with none for ToR 10"));
  EXPECT_THAT(class_refusal(listed_for(mixed("", "")) + kTwoClasses),
              HasSubstr("ToR 10 has no port on spine 4"));
}

TEST(Classes, OnlyPortsAndSpeedsAreSettingsOfACluster) {
  const auto differs = [](const Fabric& one, const Fabric& other) {
    const bool unlike = !settings_unlike(list_settings(one), list_settings(other)).empty();
    EXPECT_EQ(!settings_unlike(list_settings(other), list_settings(one)).empty(), unlike);
    EXPECT_EQ(checksum_of_fixed(one) != checksum_of_fixed(other), unlike);
    EXPECT_EQ(!clashing_keys(JointSettings::of(one), JointSettings::of(other)).empty(), unlike);
    return unlike;
  };
  const std::string first = "[[class]]\nname = 'a'\ntors = [[0, 3]]\n";
  const Fabric plain = mixed("", "");
  EXPECT_FALSE(differs(plain, mixed("", first + "tor_port_price = 5\npacket_gbps = 200")));
  EXPECT_TRUE(differs(plain, mixed("", first + "packet_gbps = 400")));
  EXPECT_TRUE(differs(plain, mixed("", first + "circuit_gbps = 400")));
  EXPECT_TRUE(differs(plain, mixed("", first + "demand_aware_spines = []")));
  EXPECT_TRUE(differs(mixed("", first + "demand_aware_spines = [[4, 4]]"),
                      mixed("", first + "demand_aware_spines = [[5, 5]]")));
}

TEST(Classes, KeepTheirPlacesAmongTheSpinesInASweep) {
  const SettingSweep split{std::string(SettingSweep::kSplit)};
  EXPECT_THAT(spine_numbers_of(split.apply(mixed(), "2").value(), 0), ElementsAre(6, 7));
  EXPECT_THAT(spine_numbers_of(split.apply(mixed(), "6").value(), 0), ElementsAre(2, 3, 5));
  EXPECT_THAT(spine_numbers_of(split.apply(mixed(), "0").value(), 0), ElementsAre());
  const Fabric faster = SettingSweep{"packet.gbps"}.apply(mixed(), "300").value();
  EXPECT_EQ(faster.packet_speed(TorId(15)), gbps(300));
  EXPECT_EQ(faster.packet_speed(TorId(0)), gbps(800));
}

TEST(Classes, ARecordedStateLosesWhatIsOnPortsThatAreGone) {
  const Circuit stays{SpineId(4), TorId(0), TorId(2)};
  const Circuit goes{SpineId(6), TorId(0), TorId(2)};
  const FabricState carried = carry_over({.circuits = {stays, goes},
                                          .pins = {goes},
                                          .drains = {{{SpineId(5), TorId(9)}, {SpineId(5), TorId(10)}}}},
                                         mixed("", ""), mixed());
  EXPECT_THAT(carried.circuits, ElementsAre(stays));
  EXPECT_THAT(carried.pins, ElementsAre());
  EXPECT_THAT(carried.drains.parts, ElementsAre(Drain{SpineId(5), TorId(9)}));
}

}  // namespace
}  // namespace heliostat
