#include "experiment/results/result_files.h"

#include <gmock/gmock.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <mutex>
#include <set>

#include "results/scripted_cluster.h"

namespace fs = std::filesystem;

namespace {

// What a power loss would leave of each folder: its entries when it was last synced.
std::map<fs::path, std::set<std::string>>& durable_entries() {
  static std::map<fs::path, std::set<std::string>> entries;
  return entries;
}

// The same after each of its syncs so far.
std::map<fs::path, std::vector<std::set<std::string>>>& synced_states() {
  static std::map<fs::path, std::vector<std::set<std::string>>> states;
  return states;
}

}  // namespace

// Takes the place of the C library's, in this test program.
extern "C" int fsync(int fd) {
  const fs::path path = fs::read_symlink(fmt::format("/proc/self/fd/{}", fd));
  if (fs::is_directory(path)) {
    static std::mutex mutex;  // Results are written on several threads.
    const std::scoped_lock lock(mutex);
    std::set<std::string>& entries = durable_entries()[path] = {};
    for (const fs::path& entry : fs::directory_iterator(path)) entries.insert(entry.filename());
    synced_states()[path].push_back(entries);
  }
  return static_cast<int>(syscall(SYS_fsync, fd));
}

namespace heliostat {
namespace {

using testing::Contains;
using testing::IsSupersetOf;
using testing::Not;

class ResultFiles : public testing::Test, protected ScriptedCluster {};

TEST_F(ResultFiles, OutliveAPowerLossOnceTheRunHasEnded) {
  ASSERT_TRUE(perform());
  const fs::path folder = canonical(experiment.out);
  EXPECT_THAT(durable_entries()[folder.parent_path()], Contains(folder.filename()));
  EXPECT_THAT(durable_entries()[folder], IsSupersetOf({kSummaryFile, kCircuitsFile, kReportFile}));
}

TEST_F(ResultFiles, AnEarlierSummaryIsGoneForGoodBeforeAnyResultIsReplaced) {
  ASSERT_TRUE(perform());
  ASSERT_TRUE(perform([&](Duration /*elapsed*/) { synced_states().clear(); }));
  const std::vector<std::set<std::string>>& states = synced_states()[canonical(experiment.out)];
  ASSERT_FALSE(states.empty());
  for (const std::string_view name : {kSummaryFile, kScheduleFile, kFlowsFile, kCircuitsFile, kReportFile})
    EXPECT_THAT(states.front(), Not(Contains(name)));
}

}  // namespace
}  // namespace heliostat
