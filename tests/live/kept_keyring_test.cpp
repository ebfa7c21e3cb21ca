#include "runtime/kept_keyring.h"

#include <gtest/gtest.h>

namespace heliostat {
namespace {

class KeptKeyrings : public testing::Test {
 protected:
  KeptKeyrings() {
    with_ana_.apply(Token(2), {ChangeCredential::Action::kIssue, "ana", Credential::kOperator, {1}});
    only_ana_ = with_ana_;
    only_ana_.apply(Token(2), {ChangeCredential::Action::kRevoke, "operator"});
  }

  Keyring with_ana_;
  Keyring only_ana_;
  KeptKeyring restarted_;
};

TEST_F(KeptKeyrings, AReplayOfTheLogBringsBackNothingThatWasRevoked) {
  restarted_.open({KeptKeyring().offer(only_ana_).value_or("")});
  EXPECT_FALSE(restarted_.offer(Keyring()));
  EXPECT_FALSE(restarted_.offer(with_ana_));
  EXPECT_TRUE(*restarted_.current() == only_ana_);
}

TEST_F(KeptKeyrings, ADamagedFileLetsInOnlyViewersUntilTheLogIsApplied) {
  restarted_.open({.damaged = true});
  EXPECT_EQ(restarted_.current()->find({Credential::kOperator}), nullptr);
  EXPECT_NE(restarted_.current()->find({Credential::kViewer}), nullptr);
  EXPECT_TRUE(only_ana_.is_later_than(*restarted_.current()));
}

}  // namespace
}  // namespace heliostat
