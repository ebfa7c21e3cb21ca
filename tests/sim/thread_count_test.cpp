#include "experiment/sim/thread_count.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>

namespace heliostat {
namespace {

class ControlGroups : public testing::Test {
 protected:
  ControlGroups() { create_directories(folder_ / "cpu"); }
  ~ControlGroups() override { remove_all(folder_); }

  std::size_t cores_with(const char* file, const char* text) {
    create_directories((folder_ / file).parent_path());
    std::ofstream(folder_ / file) << text;
    return usable_cores(folder_, folder_ / "membership");
  }

  const std::filesystem::path folder_ =
      std::filesystem::temp_directory_path() / fmt::format("heliostat-groups-{}", getpid());
  const std::size_t all_ = usable_cores(folder_);
};

TEST_F(ControlGroups, AQuotaLimitsTheCores) {
  EXPECT_EQ(cores_with("cpu.max", "max 100000\n"), all_);
  EXPECT_EQ(cores_with("cpu.max", "900000000 100000\n"), all_);
  EXPECT_EQ(cores_with("cpu.max", "150000 100000\n"), 1);
  EXPECT_EQ(cores_with("cpu.max", "1000 100000\n"), 1);
}

TEST_F(ControlGroups, SoDoesOneOfTheOlderForm) {
  cores_with("cpu/cpu.cfs_period_us", "100000\n");
  EXPECT_EQ(cores_with("cpu/cpu.cfs_quota_us", "-1\n"), all_);
  EXPECT_EQ(cores_with("cpu/cpu.cfs_quota_us", "100000\n"), 1);
}

TEST_F(ControlGroups, SoDoesThatOfItsOwnGroupOrAParentButNotAnothers) {
  cores_with("membership", "0::/batch/job\n");
  EXPECT_EQ(cores_with("batch/other/cpu.max", "100000 100000\n"), all_);
  EXPECT_EQ(cores_with("batch/job/cpu.max", "100000 100000\n"), 1);
  EXPECT_EQ(cores_with("batch/job/cpu.max", "max 100000\n"), all_);
  EXPECT_EQ(cores_with("batch/cpu.max", "100000 100000\n"), 1);
}

TEST_F(ControlGroups, AlsoInTheOlderForm) {
  cores_with("cpu/job/cpu.cfs_period_us", "100000\n");
  cores_with("cpu/job/cpu.cfs_quota_us", "100000\n");
  EXPECT_EQ(cores_with("membership", "3:cpuset:/job\n2:cpu,cpuacct:/\n"), all_);
  EXPECT_EQ(cores_with("membership", "3:cpuset:/\n2:cpu,cpuacct:/job\n0::/\n"), 1);
}

TEST(ThreadCount, FollowsTheFabricUnlessAskedAndNeverPassesTheCores) {
  EXPECT_EQ(thread_count(Layout::for_one_machine(64), 0, 32), 1);
  EXPECT_EQ(thread_count(Layout::for_one_machine(64), 7, 32), 7);
  EXPECT_EQ(thread_count(Layout::for_one_machine(4096), 0, 32), 20);
  EXPECT_EQ(thread_count(Layout::for_one_machine(4096), 16, 2), 2);
}

}  // namespace
}  // namespace heliostat
