#include "base/atomic_file.h"

#include <gtest/gtest.h>
#include <unistd.h>

namespace heliostat {
namespace {

using Owner = std::pair<uid_t, gid_t>;

Owner owner_after_writing(const std::filesystem::path& path) {
  EXPECT_TRUE(AtomicFile::create(path, ".draft", kPrivateFile).value()->commit_unsynced());
  struct stat written{};
  EXPECT_EQ(stat(path.c_str(), &written), 0);
  return {written.st_uid, written.st_gid};
}

TEST(AtomicFile, WrittenByRootBelongsToTheOwnerOfTheOldFileOrOfTheFolder) {
  std::string name = testing::TempDir() + "owners-XXXXXX";
  const std::filesystem::path folder = mkdtemp(name.data());
  if (chown(folder.c_str(), 1234, 4321) != 0) {
    remove(folder);
    GTEST_SKIP() << "only root can give files away";
  }
  EXPECT_EQ(owner_after_writing(folder / "log"), Owner(1234, 4321));
  EXPECT_EQ(chown((folder / "log").c_str(), 77, 88), 0);
  EXPECT_EQ(owner_after_writing(folder / "log"), Owner(77, 88));
  permissions(folder, std::filesystem::perms::all);
  EXPECT_EQ(owner_after_writing(folder / "new").first, 0);
  remove_all(folder);
}

}  // namespace
}  // namespace heliostat
