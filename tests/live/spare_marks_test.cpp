#include "deploy/spare_marks.h"

#include <sys/stat.h>
#include <unistd.h>

#include <boost/algorithm/string/replace.hpp>
#include <thread>

#include "live/live_fixture.h"

namespace heliostat {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

class SpareMarks : public NetworkTest {
 protected:
  Result<bool> mark(int id) { return set_spare(cluster_.folder, ReplicaId(id), true); }
  Result<bool> unmark(int id) { return set_spare(cluster_.folder, ReplicaId(id), false); }
  std::string text() { return must(read_whole_file(file_)); }
  ReplicaSet started() { return must(parse_roster(text(), "file")).started_controllers(); }

  fs::path file_ = cluster_.folder / Cluster::kFileName;
};

TEST_F(SpareMarks, UnmarkingChangesOnlyItsOwnWord) {
  const fs::path path = cluster_.folder / Cluster::kFileName;
  const std::string before = "# Rack B: spare = true until the move\n" + must(read_whole_file(path));
  must(replace_whole_file(path, before, kPublicFile));
  must(unmark(6));
  must(unmark(6));
  const std::size_t word = before.find("true", before.find("controller:6"));
  EXPECT_EQ(must(read_whole_file(path)), std::string(before).replace(word, 4, "false"));
  EXPECT_THAT(error_of(unmark(7)), HasSubstr("controller 7"));
}

TEST_F(SpareMarks, MarkingOneAddsOnlyTheMarkAndUndoesUnmarking) {
  const std::string before = text();
  must(unmark(6));
  EXPECT_TRUE(must(mark(6)));
  EXPECT_FALSE(must(mark(6)));
  EXPECT_EQ(text(), before);
  must(mark(4));
  EXPECT_EQ(text(),
            std::string(before).insert(before.find(" }", before.find("controller:4")), ", spare = true"));
}

TEST_F(SpareMarks, AnEntryMayBeATableOfItsOwn) {
  const std::string before =
      "version = 1 # {controller:1}\n[[nodes]]\nname = 'controller:0'\nhost = 'a'\nport = 1\n"
      "[[nodes]]\nhost = 'b'\nname = 'controller:1'\nport = 1";
  must(replace_whole_file(file_, before, kPublicFile));
  must(mark(1));
  EXPECT_EQ(text(), boost::replace_first_copy(before, "'b'\n", "'b'\nspare = true\n"));
}

TEST_F(SpareMarks, AnEditFollowsALinkAndKeepsTheModeAndOwner) {
  const fs::path target = cluster_.folder / "managed.toml";
  fs::rename(file_, target);
  fs::create_symlink(target.filename(), file_);
  const uid_t owner = geteuid() == 0 ? 1234 : geteuid();
  const gid_t group = geteuid() == 0 ? 4321 : getegid();
  ASSERT_EQ(chown(target.c_str(), owner, group), 0);
  ASSERT_EQ(chmod(target.c_str(), 0660), 0);
  must(unmark(5));
  EXPECT_TRUE(fs::is_symlink(file_));
  EXPECT_EQ(started(), ReplicaSet::first(6));
  struct stat after{};
  ASSERT_EQ(stat(target.c_str(), &after), 0);
  EXPECT_EQ(std::tuple(after.st_uid, after.st_gid, after.st_mode & ALLPERMS),
            std::tuple(owner, group, 0660U));
}

TEST_F(SpareMarks, AReadOnlyFileIsLeftAlone) {
  ASSERT_EQ(chmod(file_.c_str(), 0444), 0);
  EXPECT_THAT(error_of(unmark(5)), HasSubstr("is read-only"));
  EXPECT_FALSE(must(unmark(0)));
  EXPECT_EQ(started(), ReplicaSet::first(5));
}

TEST_F(SpareMarks, EditsAtOnceAreAllKeptAndReadersSeeWholeFiles) {
  const auto flip = [&](int id) {
    for (int round = 0; round < 10; ++round) {
      EXPECT_TRUE(must(unmark(id)));
      EXPECT_TRUE(started().has(ReplicaId(id)));
      EXPECT_TRUE(must(mark(id)));
    }
  };
  const std::jthread other(flip, 5);
  flip(6);
}

}  // namespace
}  // namespace heliostat
