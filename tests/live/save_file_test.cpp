#include <fcntl.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <latch>
#include <thread>

#include "live/live_fixture.h"
#include "runtime/system/files.h"

namespace {
std::atomic<bool> has_hard_links = true;
}  // namespace

// Takes the place of the C library's, to imitate a file system that has none.
extern "C" int link(const char* from, const char* to) noexcept {
  if (has_hard_links) return linkat(AT_FDCWD, from, AT_FDCWD, to, 0);
  errno = EPERM;
  return -1;
}

namespace heliostat {
namespace {

class SavedFiles : public FolderTest, public testing::WithParamInterface<bool> {
 protected:
  SavedFiles() { has_hard_links = GetParam(); }
  ~SavedFiles() override { has_hard_links = true; }
};

INSTANTIATE_TEST_SUITE_P(HardLinks, SavedFiles, testing::Bool());

TEST_P(SavedFiles, OfThoseWhoCreateOneAtOnceEachSucceedsAndSeesWhatTheLastWrote) {
  constexpr int kWriters = 4;
  constexpr int kFiles = 20;
  const std::string bytes(64 << 10, 'x');
  const std::filesystem::path saved = folder_ / "saved";
  std::filesystem::create_directory(saved);
  for (int file = 0; file < kFiles; ++file) {
    std::atomic<int> replacements = 0;
    const auto may_replace = [&](const std::string& held) {
      replacements += held == bytes ? 1 : 0;
      return Result<>();
    };
    std::latch start(kWriters);
    std::vector<std::jthread> writers(kWriters);
    for (std::jthread& writer : writers) {
      writer = std::jthread([&] {
        start.arrive_and_wait();
        EXPECT_TRUE(save_whole_file(saved / std::to_string(file), bytes, kPrivateFile, may_replace));
      });
    }
    writers.clear();
    ASSERT_EQ(replacements, kWriters - 1);
  }
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(saved), {}), kFiles);
}

}  // namespace
}  // namespace heliostat
