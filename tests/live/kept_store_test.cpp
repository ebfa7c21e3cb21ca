#include "runtime/kept_store.h"

#include <future>
#include <thread>

#include "live/live_fixture.h"
#include "runtime/system/checked_bytes.h"
#include "runtime/system/files.h"

namespace heliostat {
namespace {

class KeptStores : public FolderTest {
 protected:
  static constexpr ClusterId kOurs{7};

  void keep(
      KeptPart part, const std::vector<std::string>& versions,
      const std::function<void()>& meanwhile = [] {}) {
    std::promise<void> durable;
    KeptStore store(data_, kOurs, [&](KeptPart /*part*/, const std::string& bytes) {
      if (bytes == versions.back()) durable.set_value();
    });
    for (const std::string& bytes : versions) store.replace(part, bytes);
    meanwhile();
    durable.get_future().wait();
  }

  KeptRecords read(ClusterId cluster = kOurs) { return KeptStore(data_, cluster, nullptr).read(true); }

  std::filesystem::path data_ = folder_ / "data";
};

TEST_F(KeptStores, EachPartHasItsLastBytesAfterARestart) {
  keep(KeptPart::kDrains, {"first", "second", "third"});
  keep(KeptPart::kGeneration, {"other"});
  EXPECT_EQ(read()[KeptPart::kDrains].bytes, "third");
  EXPECT_EQ(read()[KeptPart::kGeneration].bytes, "other");
  EXPECT_EQ(read()[KeptPart::kKeyring].bytes, "");
  EXPECT_FALSE(read()[KeptPart::kKeyring].damaged);
}

TEST_F(KeptStores, AWriteThatFailsIsTriedAgain) {
  must(replace_whole_file(data_, "not a folder", kPrivateFile));
  keep(KeptPart::kDrains, {"drained"}, [&] {
    std::this_thread::sleep_for(20ms);
    std::filesystem::remove(data_);
  });
  EXPECT_EQ(read()[KeptPart::kDrains].bytes, "drained");
}

TEST_F(KeptStores, DamageIsToldFromAbsence) {
  keep(KeptPart::kDrains, {"drained"});
  must(replace_whole_file(data_ / "drains", must(read_whole_file(data_ / "drains")) + "!", kPrivateFile));
  EXPECT_TRUE(read()[KeptPart::kDrains].damaged);
}

TEST_F(KeptStores, ACopyOfAGenerationIsToldFromTheFileThatWasWritten) {
  keep(KeptPart::kGeneration, {"old"});
  std::filesystem::copy(data_, folder_ / "copy");
  keep(KeptPart::kGeneration, {"new"});
  std::filesystem::rename(data_, folder_ / "moved");
  data_ = folder_ / "moved";
  EXPECT_FALSE(read()[KeptPart::kGeneration].copied);
  std::filesystem::copy(folder_ / "copy/generation", data_,
                        std::filesystem::copy_options::overwrite_existing);
  EXPECT_EQ(read()[KeptPart::kGeneration].bytes, "old");
  EXPECT_TRUE(read()[KeptPart::kGeneration].copied);
  keep(KeptPart::kGeneration, {"vouched for"});
  EXPECT_FALSE(read()[KeptPart::kGeneration].copied);
}

TEST_F(KeptStores, AnotherClustersRecordIsNothing) {
  keep(KeptPart::kKeyring, {"ours"});
  EXPECT_EQ(read(ClusterId(9))[KeptPart::kKeyring].bytes, "");
  EXPECT_FALSE(read(ClusterId(9))[KeptPart::kKeyring].damaged);
}

TEST_F(KeptStores, ReadsTheKeyringOfAnEarlierRelease) {
  must(make_private_folder(data_));
  must(replace_whole_file(data_ / "keyring", with_checksum("heliostat keyring 1", "old"), kPrivateFile));
  EXPECT_EQ(read()[KeptPart::kKeyring].bytes, "old");
  EXPECT_EQ(KeptStore(data_, kOurs, nullptr).read(false)[KeptPart::kKeyring].bytes, "");
}

}  // namespace
}  // namespace heliostat
