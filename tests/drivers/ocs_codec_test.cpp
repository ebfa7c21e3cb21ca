#include "drivers/gnmi/ocs_codec.h"

#include <gmock/gmock.h>

namespace heliostat {
namespace {

using testing::ElementsAre;
using testing::Pair;

class OcsCodecTest : public testing::Test {
 protected:
  void use_yang_state() {
    device_.model.status_path = OcsModel::kYangStatusPath;
    device_.model.peer_path = OcsModel::kYangPeerPath;
  }
  StateChanges read(const GnmiNotification& notification) {
    return codec()->read_state(notification).value();
  }
  std::unique_ptr<OcsCodec> codec() { return make_ocs_codec(device_); }

  static constexpr SwitchPort kPort{TorId(0), false};
  DeviceSettings device_{.cabling = straight_cabling(3)};
};

TEST_F(OcsCodecTest, SpeaksAsSonicExpects) {
  const GnmiSubscription subscription = codec()->subscription();
  EXPECT_EQ(subscription.scope.target, "STATE_DB");
  EXPECT_EQ(subscription.scope.origin, "");
  EXPECT_THAT(subscription.paths, ElementsAre("/OCS_PORT_TABLE"));

  const GnmiSet set = codec()->write({{{TorId(0), {TorId(2)}}}, {{TorId(0), true}}, {{TorId(0), TorId(1)}}});
  const std::string list = "/sonic-ocs:sonic-ocs/OCS_CROSS_CONNECT/OCS_CROSS_CONNECT_LIST";
  EXPECT_EQ(set.scope.origin, "openconfig");
  EXPECT_THAT(set.deletes, ElementsAre(list + "[cross_connect_id=1A-3B]"));
  EXPECT_THAT(
      set.updates,
      ElementsAre(GnmiUpdate{"/sonic-ocs:sonic-ocs/OCS_PORT/OCS_PORT_LIST[simplex_port_id=1A]/config_status",
                             R"({"sonic-ocs:config_status":"force_blocked"})"},
                  GnmiUpdate{list + "[cross_connect_id=1A-2B]",
                             R"({"sonic-ocs:OCS_CROSS_CONNECT_LIST":[{"sonic-ocs:cross_connect_id":"1A-2B",)"
                             R"("sonic-ocs:a_side":"1A","sonic-ocs:b_side":"2B"}]})"}));
}

TEST_F(OcsCodecTest, KnowsOtherPeoplesCrossConnectsByTheirOwnNames) {
  const GnmiNotification table{
      .updates = {{"/", R"([{"cross_connect_id":"uplink","a_side":"1A","b_side":"2B"},
      {"cross_connect_id":"test","a_side":"17A","b_side":"1B"},
      {"cross_connect_id":"3A-17B","a_side":"3A","b_side":"17B"}])"}}};
  const std::string list = "/sonic-ocs:sonic-ocs/OCS_CROSS_CONNECT/OCS_CROSS_CONNECT_LIST";
  EXPECT_THAT(*codec()->read_config(table, {}, DeviceState(3)),
              ElementsAre(PortConfig{.peer = {TorId(1)},
                                     .path = list + "[cross_connect_id=uplink]",
                                     .fed_by = list + "[cross_connect_id=test]"},
                          PortConfig{}, PortConfig{.peer = {.uncabled = "17B"}}));
}

TEST_F(OcsCodecTest, EscapesTheNameOfACrossConnect) {
  const GnmiNotification table{
      .updates = {{"/", R"([{"cross_connect_id":"patch[1]","a_side":"17A","b_side":"1B"}])"}}};
  EXPECT_THAT((*codec()->read_config(table, {}, DeviceState(3)))[TorId(0)].fed_by,
              testing::EndsWith(R"([cross_connect_id=patch[1\]])"));
}

TEST_F(OcsCodecTest, FindsAStatusInAnyBranchAboveIt) {
  const auto expect_tuned = [&](const std::string& path, const std::string& value) {
    EXPECT_THAT(read({.updates = {{path, value}}}).statuses, ElementsAre(Pair(kPort, PortStatus::kTuned)))
        << path << value;
  };
  expect_tuned("/OCS_PORT_TABLE", R"({"1A":{"oper_status":"connected"},"9A":{"oper_status":"failed"}})");
  expect_tuned("/OCS_PORT_TABLE/1A", R"({"connector_pin":"0","oper_status":"connected"})");
  expect_tuned("/OCS_PORT_TABLE/1A/oper_status", R"("connected")");
  use_yang_state();
  const std::string table = "/sonic-ocs:sonic-ocs/OCS_PORT_TABLE";
  const std::string entry = table + "/OCS_PORT_LIST[simplex_port_id=1A]";
  const std::string row = R"({"simplex_port_id":"1A","oper_status":"connected"})";
  expect_tuned(entry + "/oper_status", R"("connected")");
  expect_tuned(entry + "/oper_status", R"({"sonic-ocs:oper_status":"connected"})");
  expect_tuned(entry, row);
  expect_tuned(entry, R"({"sonic-ocs:OCS_PORT_LIST":[)" + row + "]}");
  expect_tuned(table, R"({"sonic-ocs:OCS_PORT_TABLE":{"OCS_PORT_LIST":[)" + row + "]}}");
}

TEST_F(OcsCodecTest, TakesTheDeleteOfAnyBranchAboveIt) {
  const auto gone = ElementsAre(Pair(kPort, PortStatus::kAbsent));
  EXPECT_THAT(read({.updates = {{"/OCS_PORT_TABLE", R"({"1A":{}})"}}}).statuses, gone);
  EXPECT_TRUE(read({.deletes = {"/OCS_PORT_TABLE"}}).all_gone);
  use_yang_state();
  const std::string list = "/sonic-ocs:sonic-ocs/OCS_PORT_TABLE/OCS_PORT_LIST";
  EXPECT_THAT(read({.deletes = {list + "[simplex_port_id=1A]"}}).statuses, gone);
  for (const std::string& path :
       {list, list + "[simplex_port_id=*]", std::string("/sonic-ocs"), std::string()})
    EXPECT_TRUE(read({.deletes = {path}}).all_gone) << path;
  EXPECT_FALSE(read({.deletes = {"/sonic-ocs/OCS_CROSS_CONNECT"}}).all_gone);
}

TEST_F(OcsCodecTest, NamesASideOnWhichTheDeviceHasNoCabledPort) {
  DeviceState state(3);
  update_state(state, read({.updates = {{"/OCS_PORT_TABLE/1A/oper_status", R"("blocked")"}}}));
  EXPECT_THAT(codec()->check_cabling(state).error().message, testing::HasSubstr("/OCS_PORT_TABLE/1B/"));
  update_state(state, read({.updates = {{"/OCS_PORT_TABLE/2B/oper_status", R"("blocked")"}}}));
  EXPECT_TRUE(codec()->check_cabling(state));
}

TEST_F(OcsCodecTest, RefusesAValueThatIsNotJson) {
  EXPECT_FALSE(codec()->read_state({.updates = {{"/OCS_PORT_TABLE", "{"}}}));
}

}  // namespace
}  // namespace heliostat
