#include "runtime/kept_keyring.h"

#include <gtest/gtest.h>

#include "base/codec.h"

namespace heliostat {
namespace {

class KeptKeyrings : public testing::Test {
 protected:
  using enum HeldKeyring::Trust;

  KeptKeyrings() {
    with_ana_.keyring.apply(Token(2), {ChangeCredential::Action::kIssue, "ana", Credential::kOperator, {1}});
    only_ana_ = with_ana_;
    only_ana_.keyring.apply(Token(2), {ChangeCredential::Action::kRevoke, "operator"});
  }

  HeldKeyring with_ana_;
  HeldKeyring only_ana_;
  KeptKeyring restarted_;
};

TEST_F(KeptKeyrings, AReplayOfTheLogBringsBackNothingThatWasRevoked) {
  KeptKeyring first;
  EXPECT_TRUE(first.take(only_ana_, kDecides));
  restarted_.open({first.record()});
  EXPECT_FALSE(restarted_.take(HeldKeyring(), kDecides));
  EXPECT_FALSE(restarted_.take(with_ana_, kDecides));
  EXPECT_TRUE(*restarted_.current() == only_ana_.keyring);
}

TEST_F(KeptKeyrings, ADamagedFileLetsInNobodyUntilALeadersWordArrives) {
  restarted_.open({.damaged = true});
  restarted_.take(with_ana_, kDecides);
  EXPECT_EQ(restarted_.current()->find({Credential::kOperator}), nullptr);
  EXPECT_EQ(restarted_.current()->find({Credential::kViewer}), nullptr);
  EXPECT_TRUE(restarted_.held().keyring.revocations().empty());
  with_ana_.led = true;
  restarted_.take(with_ana_, kDecides);
  EXPECT_TRUE(*restarted_.current() == with_ana_.keyring);
}

TEST_F(KeptKeyrings, ReadsWhatTheLastReleaseKept) {
  const Keyring& old = only_ana_.keyring;
  restarted_.open({encode_versioned(old.credentials, 1).substr(1) + encode(old.term) + encode(old.changes)});
  EXPECT_FALSE(restarted_.take(with_ana_, kDecides));
  EXPECT_TRUE(restarted_.current()->credentials == old.credentials);
}

}  // namespace
}  // namespace heliostat
