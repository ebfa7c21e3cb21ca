#include "report/record/schedule_log.h"

#include <gtest/gtest.h>

#include "report/scripted_cluster.h"

namespace heliostat {
namespace {

class ScheduleLogTest : public testing::Test, protected ScriptedCluster {};

TEST_F(ScheduleLogTest, AfterAnOutageAStageThatOneReplicasSnapshotHidesComesFromAnother) {
  std::filesystem::create_directories(experiment.out);
  ScheduleLog log(experiment.out / kScheduleFile, site.fabric);
  log.begin(kStart);
  const auto hear = [&](Duration heard, int epoch, Duration proposed) {
    log.add(kStart + heard, {.epoch = Epoch(epoch),
                             .proposed_at = kStart + proposed,
                             .stage = {{{SpineId(2), TorId(0), TorId(epoch)}}}});
  };
  hear(20ms, 1, 1ms);
  hear(5s, 3, 30ms);
  hear(5s, 4, 5s);
  hear(5s + 20ms, 2, 25ms);
  ASSERT_TRUE(log.commit(kStart + 6s));
  EXPECT_EQ(log.stages(), 4);
  EXPECT_EQ(log.missing(), 0);
}

}  // namespace
}  // namespace heliostat
