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
  // Ports are numbers, and each list has a branch for its configuration and one for its state.
  void use_numbers() {
    device_.cabling = {{"1", "11"}, {"2", "12"}, {"3", "13"}};
    device_.model = {.connection_path = "/links/link[name={id}]",
                     .connection_value = R"({"name":"{id}","config":{"in":{a},"out":{b}}})",
                     .block_path = "/ports/port[kind=optical][number={port}]/config/shut",
                     .block_value = "true",
                     .unblock_value = "false",
                     .status_path = "/ports/port[kind=optical][number={port}]/state/status",
                     .peer_path = "/ports/port[kind=optical][number={port}]/state/peer",
                     .tuned = "LIT"};
  }
  DeviceConfig connections(const GnmiNotification& answer) {
    DeviceConfig config(3);
    EXPECT_TRUE(codec()->read_connections(answer, config));
    return config;
  }
  std::unique_ptr<OcsCodec> codec() { return make_ocs_codec(device_); }

  static constexpr SwitchPort kPort{TorId(0), false};
  DeviceSettings device_{.cabling = straight_cabling(3)};
};

TEST_F(OcsCodecTest, SpeaksAsSonicExpects) {
  EXPECT_THAT(codec()->state_paths(), ElementsAre(ElementsAre("/OCS_PORT_TABLE")));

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
  EXPECT_THAT(connections(table), ElementsAre(PortConfig{.peer = {TorId(1)},
                                                         .path = list + "[cross_connect_id=uplink]",
                                                         .fed_by = list + "[cross_connect_id=test]"},
                                              PortConfig{}, PortConfig{.peer = {.uncabled = "17B"}}));
}

TEST_F(OcsCodecTest, EscapesTheNameOfACrossConnect) {
  const GnmiNotification table{
      .updates = {{"/", R"([{"cross_connect_id":"patch[1]","a_side":"17A","b_side":"1B"}])"}}};
  EXPECT_THAT(connections(table)[TorId(0)].fed_by.view(),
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

TEST_F(OcsCodecTest, ReadsTheStateInEveryFormOfPathAndValue) {
  use_numbers();
  const std::string port = "/ports/port[kind=optical][number=1]";
  const std::string state = R"({"status":"LIT","peer":12})";
  for (const std::vector<GnmiUpdate>& updates : std::vector<std::vector<GnmiUpdate>>{
           {{port + "/state/status", R"("LIT")"}, {port + "/state/peer", "12"}},
           {{port + "/state/status", "LIT"}, {port + "/state/peer", "12.0"}, {port + "/state/other", "{"}},
           {{port + "/state/status", R"("types:LIT")"}, {port + "/state/peer", R"(["12"])"}},
           {{"/m:ports/m:port[number=1][m:kind=m:optical]/m:state", state}, {port, ""}},
           {{port, R"({"m:state":)" + state + "}"}, {"/ports/port[kind=power][number=1]/state/peer", "13"}},
           {{"/ports/port",
             R"([{"number":1,"state":)" + state + R"(},{"number":1,"kind":"power","state":{"peer":13}}])"}},
           {{"/ports/port[number=*]", R"({"number":"1","state":)" + state + "}"}},
           {{"/ports", R"({"port":{"1":{"state":)" + state + "}}}"}},
           {{"", R"({"m:ports":{"port":[{"config":{"number":1},"state":)" + state + "}]}}"}}}) {
    const StateChanges changes = read({.updates = updates});
    EXPECT_THAT(changes.statuses, ElementsAre(Pair(kPort, PortStatus::kTuned))) << updates[0].value;
    EXPECT_THAT(changes.peers, ElementsAre(Pair(kPort.tor, Peer{TorId(1)}))) << updates[0].value;
  }
  for (const char* none : {"0", "null", "[]", R"("")"})
    EXPECT_THAT(read({.updates = {{port + "/state/peer", none}}}).peers,
                ElementsAre(Pair(kPort.tor, Peer())));
}

TEST_F(OcsCodecTest, ReadsTheConfigurationInEveryFormToo) {
  use_numbers();
  const std::string entry =
      R"({"name":"1-12","config":{"in":1,"out":"12","note":"3"},"state":{"in":1,"out":13}})";
  for (const std::vector<GnmiUpdate>& updates : std::vector<std::vector<GnmiUpdate>>{
           {{"/links/link[name=1-12]/config/out", "12"}, {"/links/link[name=1-12]/config/in", "1"}},
           {{"/links/link[name=1-12]/config", R"({"in":1,"out":12})"}},
           {{"/links/link[name=1-12]", entry}},
           {{"/links", R"({"link":{"1-12":)" + entry + "}}"}},
           {{"", R"({"link":[)" + entry + "]}"}},
           {{"", R"({"m:links":{"link":[)" + entry + "]}}"}}}) {
    EXPECT_THAT(connections({.updates = updates}),
                ElementsAre(PortConfig{.peer = {TorId(1)}}, PortConfig(), PortConfig()))
        << updates[0].value;
  }
  DeviceConfig config(3);
  ASSERT_TRUE(codec()->read_blocks(
      {.updates =
           {{"/ports",
             R"({"port":[{"number":1,"config":{"shut":true}},{"number":2,"config":{"shut":false}}]})"}}},
      config));
  EXPECT_THAT(config, ElementsAre(PortConfig{.blocked = true}, PortConfig{.blocked = false}, PortConfig()));
  EXPECT_FALSE(codec()->read_connections({.updates = {{.path = "/links", .opaque = true}}}, config));
}

TEST_F(OcsCodecTest, ACrossConnectMayBeNamedAfterItsSenderInAListAtTheTop) {
  device_.model.connection_id = "from/{a}";
  device_.model.connection_path = "/link[name={id}]";
  device_.model.connection_value = R"({"to":"port {b}"})";
  EXPECT_EQ(codec()->connections_branch(), "/link");
  EXPECT_EQ(connections({.updates = {{"/link[name=from/1A]/to", R"("port 2B")"}}})[TorId(0)],
            PortConfig{.peer = {TorId(1)}});
}

TEST_F(OcsCodecTest, APortsNameMayHoldASlashOrAColon) {
  device_.cabling[TorId(0)].a = "card:1/1";
  EXPECT_THAT(read({.updates = {{R"(/OCS_PORT_TABLE/card:1\/1/oper_status)", R"("connected")"}}}).statuses,
              ElementsAre(Pair(kPort, PortStatus::kTuned)));
}

TEST_F(OcsCodecTest, ABranchThatIsReplacedLosesOnlyWhatItNoLongerHas) {
  const StateChanges changes =
      read({.deletes = {"/OCS_PORT_TABLE"}, .updates = {{"/OCS_PORT_TABLE/1A/oper_status", R"("blocked")"}}});
  EXPECT_FALSE(changes.all_gone);
  EXPECT_THAT(changes.statuses, testing::Contains(Pair(kPort, testing::_)).Times(1));
  EXPECT_THAT(changes.statuses, testing::Contains(Pair(kPort, PortStatus::kDark)));
  EXPECT_THAT(changes.statuses, testing::Contains(Pair(SwitchPort{TorId(1), true}, PortStatus::kAbsent)));
  EXPECT_THAT(changes.peers, testing::Contains(Pair(kPort.tor, Peer())));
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

TEST_F(OcsCodecTest, ReadsAPathThatHasItsKeysAsElements) {
  use_numbers();
  const StateChanges changes = read({.deletes = {"/ports/port/optical/2/state/peer"}});
  EXPECT_THAT(changes.peers, ElementsAre(Pair(TorId(1), Peer())));
  EXPECT_TRUE(changes.statuses.empty() && !changes.all_gone);
  EXPECT_THAT(read({.deletes = {"/ports/port/copper/2/state/peer"}}).peers, testing::IsEmpty());
  EXPECT_THAT(read({.deletes = {"/ports/port/optical/1"}}).statuses,
              ElementsAre(Pair(kPort, PortStatus::kAbsent)));
}

TEST_F(OcsCodecTest, ADeletionOfTheTableThatNamesOneRowTakesOnlyThatPort) {
  const StateChanges changes =
      read({.deletes = {"/OCS_PORT_TABLE"}, .updates = {{"/OCS_PORT_TABLE", R"({"2A":{}})"}}});
  EXPECT_FALSE(changes.all_gone);
  EXPECT_THAT(changes.statuses,
              testing::ElementsAre(std::pair{SwitchPort{TorId(1), false}, PortStatus::kAbsent}));
  EXPECT_TRUE(read({.deletes = {"/OCS_PORT_TABLE"}, .updates = {{"/OCS_PORT_TABLE", "{}"}}}).all_gone);
}

TEST(SharedCodecs, OnlyDevicesWithTheSameWordsAndPortsShareOne) {
  const DeviceSettings first{.address = "a:1", .cabling = straight_cabling(4)};
  DeviceSettings alike = first;
  alike.address = "b:1";
  DeviceSettings recabled = first;
  recabled.cabling[TorId(0)].a = "9A";
  DeviceSettings reworded = first;
  reworded.model.tuned = "tuned";
  SharedCodecs codecs;
  const auto codec = codecs.for_device(first);
  EXPECT_EQ(codecs.for_device(alike), codec);
  EXPECT_NE(codecs.for_device(reworded), codec);
  EXPECT_THAT(codecs.for_device(recabled)->write({.connect = {{TorId(0), TorId(1)}}}).updates.at(0).path,
              testing::HasSubstr("9A-2B"));
}

}  // namespace
}  // namespace heliostat
