#include "runtime/kept_keyring.h"

#include <thread>

#include "base/files.h"
#include "live/live_fixture.h"

namespace heliostat {
namespace {

class KeptKeyrings : public FolderTest {
 protected:
  KeptKeyrings() {
    with_ana_.apply(Token(2), {ChangeCredential::Action::kIssue, "ana", Credential::kOperator, {1}});
    only_ana_ = with_ana_;
    only_ana_.apply(Token(2), {ChangeCredential::Action::kRevoke, "operator"});
  }

  DiskImage image_with(const Keyring& keyring) {
    KeptKeyring kept;
    DiskImage image;
    kept.open(folder_, image);
    EXPECT_TRUE(kept.offer(keyring));
    const std::filesystem::path file = folder_ / KeptKeyring::kFileName;
    for (int waits = 0; waits < 30'000 && !exists(file); ++waits) std::this_thread::sleep_for(1ms);
    return {{KeptKeyring::kFileName, must(read_whole_file(file))}};
  }

  Keyring with_ana_;
  Keyring only_ana_;
  KeptKeyring restarted_;
};

TEST_F(KeptKeyrings, AReplayOfTheLogBringsBackNothingThatWasRevoked) {
  DiskImage image = image_with(only_ana_);
  restarted_.open(folder_, image);
  EXPECT_TRUE(image.empty());
  EXPECT_FALSE(restarted_.offer(Keyring()));
  EXPECT_FALSE(restarted_.offer(with_ana_));
  EXPECT_TRUE(*restarted_.current() == only_ana_);
}

TEST_F(KeptKeyrings, ADamagedFileLetsInOnlyViewersUntilTheLogIsApplied) {
  DiskImage image = image_with(only_ana_);
  image.begin()->second.back() ^= 1;
  restarted_.open(folder_, image);
  EXPECT_EQ(restarted_.current()->find({Credential::kOperator}), nullptr);
  EXPECT_NE(restarted_.current()->find({Credential::kViewer}), nullptr);
  EXPECT_TRUE(only_ana_.is_later_than(*restarted_.current()));
}

}  // namespace
}  // namespace heliostat
