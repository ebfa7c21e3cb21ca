#include "experiment/results/starvation.h"

#include <gmock/gmock.h>

namespace heliostat {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// A run that used half of 32 cores, and met every need in good time.
Json quiet_run() {
  return Json::parse(R"({
    "setup": {"dark_ms": 10}, "complete": true, "faults": [],
    "score": {"p99_ms": 15, "never_met": 0}, "log_sync": {"p99_ms": 0.5},
    "control": {"needless_elections": 0, "fresh_row_share": 1.0},
    "cost": {"tor": {"cores": 12}, "controller": {"cores": 4}},
    "machine": {"cores": 32, "busy_share": 0.52, "lost_share": 0.0}})");
}

std::vector<std::string> causes_with(const char* changes) {
  Json summary = quiet_run();
  summary.merge_patch(Json::parse(changes));
  return starved_by(summary);
}

TEST(Starvation, ARunThatWentWellIsNotStarvedHoweverBusyTheMachine) {
  EXPECT_THAT(causes_with(R"({"machine": {"busy_share": 0.9, "lost_share": 0.1}})"), IsEmpty());
}

TEST(Starvation, AQuietMachineIsNotBlamedForTrafficThatDoesNotFit) {
  EXPECT_THAT(causes_with(R"({"score": {"never_met": 5000}})"), IsEmpty());
}

TEST(Starvation, EachMeasuredCauseIsNamed) {
  EXPECT_THAT(causes_with(R"({"score": {"never_met": 9}, "machine": {"lost_share": 0.31},
                              "log_sync": {"p99_ms": 28}})"),
              ElementsAre(HasSubstr("its host took away 31%"), HasSubstr("the log took over 28 ms")));
  EXPECT_THAT(causes_with(R"({"score": {"p99_ms": 80}, "machine": {"busy_share": 1.0}})"),
              ElementsAre(HasSubstr("other programs used 16.0 of the 32 cores")));
  EXPECT_THAT(causes_with(R"({"complete": false, "machine": {"cores": 17, "busy_share": 0.97}})"),
              ElementsAre(HasSubstr("the run itself used 16.0 of the 17 cores")));
}

TEST(Starvation, NeedlessElectionsAreExplainedEvenIfNoLoadWasSeen) {
  EXPECT_THAT(causes_with(R"({"control": {"needless_elections": 6}})"),
              ElementsAre(HasSubstr("stood still")));
}

}  // namespace
}  // namespace heliostat
