#include "fabric/fabric_file.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "fabric/key_units.h"

namespace heliostat {
namespace {

using testing::ElementsAre;
using testing::StartsWith;

Fabric parsed(std::string_view text) {
  const Result<Fabric> fabric = parse_fabric(text, "f.toml");
  EXPECT_TRUE(fabric) << fabric.error().message;
  return fabric.value_or(Fabric{});
}

std::string refusal(const Result<Fabric>& fabric) {
  if (fabric) return "accepted";
  EXPECT_EQ(fabric.error().kind, Error::Kind::kBadInput);
  return fabric.error().message;
}

constexpr std::string_view kOwnMatchings = R"(tors = 3
[static]
matchings = [[1, 0, -1]]
[rotor]
matchings = [[[1, 2, 0], [0, 2, 1]]]
)";

TEST(FabricFile, MissingKeysTakeTheirDefaults) {
  EXPECT_EQ(to_toml(load_fabric({}).value()), to_toml(Fabric{}));
  const Fabric fabric = parsed("tors = 64\n[demand_aware]\nreconfiguration_us = 25000\n");
  EXPECT_EQ(to_toml(fabric), to_toml({.tors = 64, .demand_aware = {.reconfiguration = 25ms}}));
}

TEST(FabricFile, TakesExactDecimals) {
  const Fabric fabric = parsed("tors = 8.0\nlink_gbps = 12.5\nbuffer_mib = 1.5\ncontrol.batch_us = 0.1\n");
  EXPECT_EQ(fabric.tors, 8);
  EXPECT_EQ(fabric.link, Rate(12'500));
  EXPECT_EQ(fabric.buffer, Bytes(1'572'864));
  EXPECT_EQ(fabric.control.batch, 100ns);
}

TEST(FabricFile, TakesWhatWindowsSaves) {
  EXPECT_EQ(parsed("\xEF\xBB\xBF# Ours\r\n\r\ntors = 12\r\n").tors, 12);
}

TEST(FabricFile, TakesNamesInAnyCase) {
  EXPECT_EQ(parsed("planner.policy = 'Greedy'").planner.policy, Policy::kGreedy);
}

TEST(FabricFile, RefusesDeepNesting) {
  const std::string key = fmt::to_string(fmt::join(std::string(1'000'000, 'a'), "."));
  EXPECT_THAT(refusal(parse_fabric("\n" + key + " = 1", "f.toml")),
              StartsWith("f.toml:2: more than the limit"));
  EXPECT_THAT(refusal(parse_fabric("a = " + std::string(100'000, '['), "f.toml")), StartsWith("f.toml:1: "));
}

TEST(FabricFile, TakesOwnMatchings) {
  const Fabric fabric = parsed(kOwnMatchings);
  EXPECT_EQ(fabric.spine_count(), 1 + 1 + 16);
  EXPECT_THAT(fabric.statics.matchings.at(0), ElementsAre(TorId(1), TorId(0), kNoTor));
  EXPECT_THAT(fabric.rotors.matchings.at(0).at(1), ElementsAre(kNoTor, TorId(2), TorId(1)));
  const Fabric again = parsed(to_toml(fabric));
  EXPECT_EQ(again.statics.matchings, fabric.statics.matchings);
  EXPECT_EQ(again.rotors.matchings, fabric.rotors.matchings);
}

// Moves every number by the least step, which also shows that each default lies within its range.
struct Nudge {
  void operator()(std::string_view, bool& field, std::string_view) const { field = !field; }
  void operator()(std::string_view, auto&, std::string_view) const {}
  template <class T>
  void operator()(std::string_view, T& field, auto, std::type_identity_t<T> highest, std::string_view) const {
    field = T(raw_count(field) + (field < highest ? 1 : -1));
  }
};

TEST(FabricFile, EveryKeySurvivesWritingAndReading) {
  Fabric fabric{.demand_aware = {.ports = 576}, .planner = {.policy = Policy::kHelios}};
  Nudge nudge;
  Fabric::keys(fabric, nudge);
  Fabric::sections(fabric, [&](std::string_view, auto& settings) { settings.keys(settings, nudge); });
  for (const std::string& text : {to_toml(fabric), to_annotated_toml(fabric)}) {
    EXPECT_EQ(parsed(text).buffer, mib(128) + Bytes(1));
    EXPECT_EQ(to_toml(parsed(text)), to_toml(fabric));
  }
}

TEST(FabricFile, NamesLineAndCauseOfEachMistake) {
  const std::vector<std::pair<std::string_view, std::string_view>> mistakes = {
      {"tors = 8\nlinks = 3", "f.toml:2: unknown key \"links\"; the keys here are: absent_tors, buffer_mib,"},
      {"[rotor]\n\nspine = 3", "f.toml:3: unknown key \"rotor.spine\""},
      {"\n[rotors]\nspines = 3", "f.toml:2: unknown key \"rotors\""},
      {"tors = 8\ntors = 9", "f.toml:2: not valid TOML"},
      {"version = 2", "f.toml:1: version: this build reads only version 1"},
      {"static = 4", "f.toml:1: static: must be a table"},
      {"tors = 1", "f.toml:1: tors: 1 is not between 2 and 32768"},
      {"tors = nan", "f.toml:1: tors: nan is not between"},
      {"tors = 8.5", "f.toml:1: tors: 8.5 is not a whole number"},
      {"tors = '8'", "f.toml:1: tors: must be a number"},
      {"buffer_mib = 9223372036854775807", "f.toml:1: buffer_mib: 9.2"},
      {"link_gbps = 12.0001", "f.toml:1: link_gbps: 12.0001 is not a multiple of 1/1000"},
      {"[planner]\npolicy = 'best'", "f.toml:2: planner.policy: \"best\" is not one of: adaptive"},
      {"[control]\nurgent_reports = 1", "f.toml:2: control.urgent_reports: must be true or false"},
      {"[rotor]\nslot_ns = 500", "f.toml:2: rotor.slot_ns: dark_ns = 500 must be shorter than slot_ns = 500"},
      {"[control]\nlease_ms = 90\nquiet_after_ms = 90",
       "f.toml:3: control.quiet_after_ms: quiet_after_ms = 90"},
      {"[control]\nreport_period_us = 9e6", "f.toml:2: control.report_period_us: report_period_us = 9000000"},
      {"tors = 4\nstatic.spines = 0\nrotor.spines = 0", "f.toml:2: static.spines: 12 pairs of ToRs have no"},
      {"tors = 3\nstatic.matchings = [[1, 0, 2]]\nrotor.spines = 0", "f.toml:2: static.matchings: 4 pairs"},
      {"tors = 3\nstatic.matchings = [\n[1, 2]]", "f.toml:3: static.matchings: a matching needs one"},
      {"tors = 3\nstatic.matchings = [[1, 2,\n1]]",
       "f.toml:3: static.matchings: ToRs 0 and 2 both send to ToR 1"},
      {"tors = 3\nstatic.matchings = [[1, 3, 0]]", "f.toml:2: static.matchings: 3 is not between -1 and 2"},
      {"tors = 2\nstatic.matchings = [1, 0]", "f.toml:2: static.matchings: must be a list"},
      {"tors = 2\n[static]\nspines = 2\nmatchings = [[1, 0]]",
       "f.toml:3: static.spines: is 2, but matchings"},
      {"tors = 2\nrotor.matchings = [[]]", "f.toml:2: rotor.matchings: a rotor spine needs from 1 to"},
      {"tors = 2\nrotor.matchings = [[[1, 0]],\n[[1, 0], [1, 0]]]", "f.toml:3: rotor.matchings: every rotor"},
  };
  for (const auto& [text, message] : mistakes) {
    EXPECT_THAT(refusal(parse_fabric(text, "f.toml")), StartsWith(std::string(message)));
  }
}

TEST(FabricFile, ChecksThePathAndTheSizeOverride) {
  EXPECT_EQ(load_fabric({}, 16).value().tors, 16);
  EXPECT_EQ(refusal(load_fabric({}, -1)), "the number of ToRs, -1, is not between 2 and 32768");
  EXPECT_EQ(refusal(load_fabric("absent.toml")), "absent.toml: cannot read: No such file or directory");
  EXPECT_EQ(refusal(load_fabric(".")), ".: cannot read: Is a directory");
  EXPECT_EQ(refusal(load_fabric("/dev/zero")),
            "/dev/zero: larger than the limit of 16 MiB, or 128 MiB with its long strings");
}

}  // namespace
}  // namespace heliostat
