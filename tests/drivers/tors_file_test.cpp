#include "drivers/tors_file.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <boost/algorithm/string/replace.hpp>
#include <fstream>

#include "support/driver.h"

namespace heliostat {
namespace {

// Loads a file for 8 ToRs, with one piece of its text replaced.
Result<RealTors> load_tors_with(const std::string& find, const std::string& replace, std::size_t hosts = 8,
                                const Fabric& fabric = tiny_fabric()) {
  std::string text = "version = 1\nstatic_interfaces = ['eth0']\ncircuit_interfaces = ['ocs0', 'ocs1']\n";
  for (int tor = 0; tor < 8; ++tor)
    text += fmt::format("[[tor]]\nid = {0}\nprefixes = ['10.{0}.0.0/16']\n", tor);
  boost::replace_first(text, find, replace);
  const std::string path = fmt::format("{}tors-{}.toml", testing::TempDir(), getpid());
  std::ofstream(path) << text;
  Result<RealTors> tors = load_tors(path, Site(fabric, {.tors = 8, .hosts = hosts}));
  std::filesystem::remove(path);
  return tors;
}

std::string refusal_of(const Result<RealTors>& tors) { return tors ? "accepted" : tors.error().message; }

TEST(TorsFile, WithoutOneNoTorIsReal) {
  EXPECT_TRUE(load_tors("/nowhere/tors.toml", Site(tiny_fabric(), kTinyLayout)).value().empty());
}

TEST(TorsFile, ATorMayHaveLinksOfItsOwn) {
  const RealTors tors =
      load_tors_with("id = 3", "id = 3\ncircuit_interfaces = ['a', 'b']\ndrain_us = 200").value();
  EXPECT_THAT(tors[TorId(3)].circuit_interfaces, testing::ElementsAre("a", "b"));
  EXPECT_THAT(tors[TorId(3)].static_interfaces, testing::ElementsAre("eth0"));
  EXPECT_EQ(tors[TorId(3)].drain, 200us);
  EXPECT_THAT(tors[TorId(4)].circuit_interfaces, testing::ElementsAre("ocs0", "ocs1"));
}

TEST(TorsFile, ATorListsOnlyTheSpinesThatItIsCabledTo) {
  Fabric fabric = tiny_fabric();
  fabric.classes.add({.name = "small", .tors = {{TorId(3), TorId(3)}}, .ports = PortSet::only(1)});
  EXPECT_EQ(refusal_of(load_tors_with("id = 3", "id = 3\ncircuit_interfaces = ['a']", 8, fabric)),
            "accepted");
  EXPECT_THAT(refusal_of(load_tors_with("id = 3", "id = 3", 8, fabric)),
              testing::HasSubstr("one for each of the 1 demand-aware spines of its class"));
}

TEST(TorsFile, AnOutsideAgentsSocketIsInTheFilesFolder) {
  const RealTors tors =
      load_tors_with("id = 3", "id = 3\nsocket = 'a.sock'\ncircuit_interfaces = []").value();
  EXPECT_EQ(tors[TorId(3)].socket, testing::TempDir() + "a.sock");
  EXPECT_TRUE(tors[TorId(4)].socket.empty());
}

TEST(TorsFile, NamesEachMistake) {
  const std::vector<std::array<std::string, 3>> mistakes{
      {"10.3.0.0/16", "10.3.0.1/16", ":15: tor.prefixes: \"10.3.0.1/16\" is not a network"},
      {"10.3.0.0/16", "10.3.0.0", "is not a network"},
      {"10.3.0.0/16", "10.3.0.0/33", "is not a network"},
      {"10.3.0.0/16", "10.3.0.0/16 }", "is not a network"},
      {"10.3.0.0/16", "10.1.7.0/24", "10.1.7.0/24 overlaps 10.1.0.0/16"},
      {"10.3.0.0/16", "10.0.0.0/15", "10.0.0.0/15 overlaps 10.0.0.0/16"},
      {"'10.3.0.0/16'", "", "needs at least one network"},
      {"10.3.0.0/16", "239.1.0.0/16", "is for multicast"},
      {"10.3.0.0/16", "ff02::/16", "is for multicast"},
      {"id = 3", "id = 2", "ToR 2 is listed twice"},
      {"[[tor]]\nid = 7\nprefixes = ['10.7.0.0/16']", "", "ToR 7 is not listed"},
      {", 'ocs1'", "", "one for each of the 2 demand-aware spines"},
      {"'ocs1'", "'eth0'", "interface eth0 is listed twice"},
      {"'ocs1'", "'a\"; b'", "an interface's name is"},
      {"'eth0'", "", "needs at least one interface"}};
  for (const auto& [find, replace, said] : mistakes)
    EXPECT_THAT(refusal_of(load_tors_with(find, replace)), testing::HasSubstr(said));
}

TEST(TorsFile, NeedsAnAgentForEachTorAndALeaseThatTheKernelCanKeep) {
  EXPECT_THAT(refusal_of(load_tors_with("", "", 2)), testing::HasSubstr("--tor-hosts 8"));
  Fabric hasty = tiny_fabric();
  hasty.control.lease = 100ms;
  EXPECT_THAT(refusal_of(load_tors_with("", "", 8, hasty)), testing::HasSubstr("lease_ms of at least 200"));
}

}  // namespace
}  // namespace heliostat
