#include "runtime/memo_file.h"

#include <sys/stat.h>
#include <unistd.h>

#include "live/live_fixture.h"

namespace heliostat {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

class MemoFiles : public testing::Test {
 protected:
  MemoFiles() { fs::create_directories(data_); }
  ~MemoFiles() override { fs::remove_all(scratch_); }

  std::string found(std::string_view identity) {
    return must(MemoFile::open(folder_, identity, data_)).found();
  }

  fs::path scratch_ = fmt::format("/dev/shm/heliostat-test-{}", getpid());
  fs::path folder_ = scratch_ / "memos";
  fs::path data_ = scratch_ / "data";
};

TEST_F(MemoFiles, AFormerVoterThatIsMarkedSpareWhileItRunsKeepsItsMemo) {
  MemoFile file = must(MemoFile::open(folder_, "former", data_));
  ASSERT_TRUE(file.write("kept"));
  ASSERT_TRUE(file.mark(true));
  EXPECT_EQ(must(MemoFile::open(folder_, "former", data_, true)).found(), "kept");
}

TEST_F(MemoFiles, TheNextProcessFindsTheLastOneWrittenForItsReplica) {
  const MemoFile file = must(MemoFile::open(folder_, "a", data_));
  EXPECT_EQ(file.found(), "");
  must(file.write("a long memo"));
  must(file.write("short"));
  EXPECT_EQ(found("a"), "short");
  EXPECT_EQ(found("a"), "short");
  EXPECT_EQ(found("b"), "");
}

TEST_F(MemoFiles, OneWhoseDataIsNotFoundIsDeletedOnlyLongAfterItsReplicaStopped) {
  std::optional<MemoFile> running = must(MemoFile::open(folder_, "a", scratch_ / "out of sight"));
  const fs::path path = fs::directory_iterator(folder_)->path();
  const auto survives_at_age = [&](std::chrono::minutes age) {
    fs::last_write_time(path, fs::file_time_type::clock::now() - age);
    found("b");
    return exists(path);
  };
  EXPECT_TRUE(survives_at_age(std::chrono::hours(2)));
  running.reset();
  EXPECT_TRUE(survives_at_age(std::chrono::minutes(1)));
  EXPECT_FALSE(survives_at_age(std::chrono::hours(2)));
}

TEST_F(MemoFiles, OneFromAnotherBootOfTheMachineIsIgnored) {
  must(must(MemoFile::open(folder_, "a", data_)).write("memo"));
  const fs::path path = fs::directory_iterator(folder_)->path();
  std::string bytes = must(read_whole_file(path));
  bytes.at(bytes.find(must(read_whole_file("/proc/sys/kernel/random/boot_id")))) = '?';
  must(replace_whole_file(path, bytes, kPrivateFile));
  EXPECT_EQ(found("a"), "");
}

TEST_F(MemoFiles, AFolderThatOthersCanWriteOrThatIsALinkIsRefused) {
  fs::create_directory_symlink(data_, folder_);
  EXPECT_THAT(error_of(MemoFile::open(folder_, "a", data_)), HasSubstr("only this user"));
  ASSERT_EQ(chmod(data_.c_str(), 0777), 0);
  EXPECT_THAT(error_of(MemoFile::open(data_, "a", data_)), HasSubstr("only this user"));
}

}  // namespace
}  // namespace heliostat
