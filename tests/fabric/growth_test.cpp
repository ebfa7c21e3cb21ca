#include "fabric/growth.h"

#include <gmock/gmock.h>

#include "fabric/fabric_file.h"

namespace heliostat {
namespace {

// "grows", "does not grow", or the error.
std::string judge_growth(const std::string& present, const std::string& next) {
  const Result<bool> grows =
      check_growth(parse_fabric(present, "present").value(), parse_fabric(next, "next").value());
  return !grows ? grows.error().message : *grows ? "grows" : "does not grow";
}

std::string sized_fabric(int tors, int spines, const std::string& more = "") {
  return fmt::format("tors = {}\n[demand_aware]\nspines = {}\n{}", tors, spines, more);
}

TEST(Growth, AddsToRsOrSpinesAndTakesNothingAway) {
  EXPECT_EQ(judge_growth(sized_fabric(16, 2), sized_fabric(24, 2)), "grows");
  EXPECT_EQ(judge_growth(sized_fabric(16, 2), sized_fabric(16, 3)), "grows");
  EXPECT_EQ(judge_growth(sized_fabric(16, 0), sized_fabric(16, 3)), "grows");
  EXPECT_EQ(judge_growth(sized_fabric(16, 2), sized_fabric(16, 2)), "does not grow");
  EXPECT_EQ(judge_growth(sized_fabric(16, 2), sized_fabric(24, 1)), "does not grow");
  EXPECT_EQ(judge_growth(sized_fabric(16, 2), sized_fabric(12, 3)), "does not grow");
}

TEST(Growth, APatternTakesMoreSpinesButMovesFibresForMoreToRs) {
  for (const char* pattern : {"two_stage", "spread", "pods"}) {
    SCOPED_TRACE(pattern);
    const std::string cabling = fmt::format("ports = 8\ncabling = \"{}\"\n", pattern);
    EXPECT_EQ(judge_growth(sized_fabric(16, 2, cabling), sized_fabric(16, 5, cabling)), "grows");
    EXPECT_THAT(judge_growth(sized_fabric(16, 2, cabling), sized_fabric(20, 2, cabling)),
                testing::HasSubstr("must keep every fibre"));
  }
}

TEST(Growth, ARackKeepsItsSpinesAndSpeedButMayGainSpines) {
  const auto racks = [](int last_spine, int speed = 100) {
    return fmt::format(
        "[[class]]\nname = \"a\"\ntors = [[0, 3]]\ndemand_aware_spines = [[48, {}]]\ncircuit_gbps = {}\n",
        last_spine, speed);
  };
  const std::string present = sized_fabric(16, 3, racks(49));
  EXPECT_EQ(judge_growth(present, sized_fabric(16, 3, racks(50))), "grows");
  EXPECT_EQ(judge_growth(present, sized_fabric(20, 4, racks(49))), "grows");
  EXPECT_EQ(judge_growth(present, sized_fabric(16, 3, racks(48))), "does not grow");
  EXPECT_EQ(judge_growth(present, sized_fabric(16, 3, racks(50, 200))), "does not grow");
  EXPECT_THAT(judge_growth(present, sized_fabric(20, 3, racks(48))),
              testing::HasSubstr("spine 49 from ToR 0"));
  EXPECT_THAT(judge_growth(present, sized_fabric(20, 3, racks(49, 200))),
              testing::HasSubstr("speed of ToR 0"));
}

}  // namespace
}  // namespace heliostat
