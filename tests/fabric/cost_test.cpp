#include "fabric/cost.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "fabric/fabric_file.h"
#include "fabric/setting_list.h"

namespace heliostat {
namespace {

using testing::ElementsAre;

FabricCost cost_of_text(std::string_view text) { return cost_of(parse_fabric(text, "f.toml").value()); }

TEST(Cost, CountsWholeDevices) {
  EXPECT_THAT(cost_of_text("").ports.items, ElementsAre(4096 * 64, 4096 * 16, 4096 * 32, 4096 * 16, 0));
  EXPECT_EQ(cost_of_text("demand_aware.ports = 576").ports[PortKind::kDemandAware], 256 * 576);
  EXPECT_EQ(cost_of_text("[demand_aware]\nports = 576\ncabling = 'spread'").ports[PortKind::kDemandAware],
            128 * 576);
  EXPECT_EQ(cost_of_text("tors = 32\ndemand_aware.ports = 136").ports[PortKind::kDemandAware], 16 * 136);
}

TEST(Cost, AThinnerCoreHasFewerPorts) {
  const std::string fabric = "tors = 64\nstatic.spines = 0\nrotor.spines = 0\ndemand_aware.spines = 0\n";
  EXPECT_THAT(cost_of_text(fabric + "packet.gbps = 350").ports.items, ElementsAre(256, 0, 0, 0, 3 * 256));
  EXPECT_EQ(cost_of_text(fabric + "[packet]\ngbps = 400\noversubscription = 4").ports[PortKind::kPacket],
            256 + 2 * 64);
}

TEST(Cost, SumsWhatIsGivenAndNamesWhatIsNot) {
  const FabricCost cost = cost_of_text("tors = 10\n[cost]\nstatic_port_price = 0.25\nrotor_port_price = 2");
  EXPECT_EQ(cost.price, 160 * 0.25 + 320 * 2);
  EXPECT_EQ(cost.watts, std::nullopt);
  EXPECT_THAT(cost.warnings,
              ElementsAre("cost.tor_port_price is not given, so 640 ports count as free",
                          "cost.demand_aware_port_price is not given, so 160 ports count as free"));
}

TEST(Cost, PricesAreNoSettingsOfACluster) {
  const Fabric priced = parse_fabric("cost.tor_port_price = 5", "f.toml").value();
  EXPECT_TRUE(settings_unlike(list_settings(priced), list_settings(Fabric{})).empty());
}

}  // namespace
}  // namespace heliostat
