#include "report/record/schedule_log.h"

#include <gmock/gmock.h>

#include "report/scripted_cluster.h"

namespace heliostat {
namespace {

class ScheduleLogTest : public testing::Test, protected ScriptedCluster {
 protected:
  ScheduleLogTest() { log_.begin(kStart); }

  std::filesystem::path path() {
    std::filesystem::create_directories(experiment.out);
    return experiment.out / kScheduleFile;
  }
  void hear(Duration heard, int epoch, Duration proposed) {
    log_.add(kStart + heard, {.epoch = Epoch(epoch),
                              .proposed_at = kStart + proposed,
                              .stage = {{{SpineId(2), TorId(0), TorId(epoch)}}}});
  }

  ScheduleLog log_{path(), site.fabric};
};

TEST_F(ScheduleLogTest, AfterAnOutageAStageThatOneReplicasSnapshotHidesComesFromAnother) {
  hear(20ms, 1, 1ms);
  hear(5s, 3, 30ms);
  hear(5s, 4, 5s);
  hear(5s + 20ms, 2, 25ms);
  ASSERT_TRUE(log_.commit(kStart + 6s));
  EXPECT_EQ(log_.stages(), 4);
  EXPECT_EQ(log_.missing(), 0);
}

TEST_F(ScheduleLogTest, AStageKeepsItsTimeWhenItIsReportedAgainUnderALeaderWithAnotherClock) {
  hear(20ms, 1, 1ms);
  hear(5s, 1, 27ms);
  ASSERT_TRUE(log_.commit(kStart + 6s));
  EXPECT_THAT(read(kScheduleFile), testing::ContainsRegex(R"("at_us": ?1000,)"));
}

}  // namespace
}  // namespace heliostat
