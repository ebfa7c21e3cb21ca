#include <gmock/gmock.h>

#include "protocol/held_keyring.h"

namespace heliostat {
namespace {

class Keyrings : public testing::Test {
 protected:
  using enum ChangeCredential::Action;
  using enum HeldKeyring::Trust;

  static constexpr NodeId kLeakedHost{Role::kTor, 3};

  static Requester holder(std::uint8_t key) { return {Credential::kOperator, {key}}; }
  static HeldKeyring changed(HeldKeyring held, ChangeCredential::Action action, const std::string& name,
                             std::uint8_t key = 0) {
    held.keyring.apply(Token(2), {action, name, Credential::kOperator, {key}});
    return held;
  }
  static HeldKeyring resumed(HeldKeyring held) {
    held.generation = held.generation.next();
    return held;
  }
  static bool accepts(const HeldKeyring& held, const Requester& who) {
    return held.in_force().find(who) != nullptr;
  }

  const HeldKeyring new_log_{.log = LogId(2), .led = true};
  const HeldKeyring with_ana_ = changed({.log = LogId(1), .led = true}, kIssue, "ana", 1);
};

TEST_F(Keyrings, ARevokedTokenCannotBeIssuedAgain) {
  for (const HeldKeyring& held :
       {changed(with_ana_, kRevoke, "ana"), changed(with_ana_, kRotate, "ana", 2)}) {
    const Result<> verdict = held.keyring.check({kIssue, "bo", Credential::kViewer, {1}});
    ASSERT_FALSE(verdict);
    EXPECT_THAT(verdict.error().message, testing::HasSubstr("revoked"));
  }
}

TEST_F(Keyrings, OnlyRevocationsOfClientsFlowBackToAReplica) {
  HeldKeyring replica = with_ana_;
  const HeldKeyring news =
      changed(changed(changed(with_ana_, kIssue, "eve", 9), kRevoke, "ana"), kRevoke, "tor:3");
  EXPECT_TRUE(replica.take(news, kRevokes));
  EXPECT_FALSE(accepts(replica, holder(1)));
  EXPECT_FALSE(accepts(replica, holder(9)));
  EXPECT_FALSE(replica.in_force().has_revoked(kLeakedHost));
  EXPECT_FALSE(replica.take(news, kRevokes));
  EXPECT_TRUE(replica.take(news, kGrants));
  EXPECT_TRUE(replica.in_force().has_revoked(kLeakedHost));
}

TEST_F(Keyrings, RevocationsOutlastTheirLogEvenThroughAForcedResume) {
  HeldKeyring spine = changed(changed(with_ana_, kRotate, "ana", 2), kRotate, "operator", 3);
  spine.take(new_log_, kDecides);
  spine.take(resumed(new_log_), kDecides);
  EXPECT_EQ(spine.log, new_log_.log);
  EXPECT_FALSE(accepts(spine, Requester()));

  HeldKeyring leader = resumed(new_log_);
  leader.take(spine, kRevokes);
  Keyring logged = leader.in_force();
  logged.merge(Token(1), changed(with_ana_, kIssue, "bo", 4).keyring);
  EXPECT_EQ(logged.find(holder(1)), nullptr);
  EXPECT_EQ(logged.find(Requester()), nullptr);
  EXPECT_NE(logged.find(holder(4)), nullptr);
}

TEST_F(Keyrings, AnotherLogIsTakenOnlyFromBehindALeader) {
  HeldKeyring held = with_ana_;
  EXPECT_FALSE(held.take({.log = LogId(2)}, kDecides));
  EXPECT_FALSE(held.take(new_log_, kGrants));
  EXPECT_TRUE(accepts(held, holder(1)));
}

TEST_F(Keyrings, AForcedResumeUndoesAnIssueAndARotationThatItLostButNoRevocation) {
  const HeldKeyring survivor = changed(changed(with_ana_, kIssue, "bo", 2), kIssue, "cy", 3);
  HeldKeyring given_up = changed(changed(survivor, kIssue, "ghost", 4), kRotate, "ana", 5);
  given_up = changed(changed(changed(given_up, kRevoke, "bo"), kRotate, "cy", 6), kRevoke, "cy");
  HeldKeyring leader = resumed(survivor);
  leader.take(given_up, kGrants);
  given_up.take(resumed(survivor), kDecides);
  for (const HeldKeyring& held : {leader, given_up}) {
    EXPECT_TRUE(accepts(held, holder(1)));
    for (std::uint8_t key = 2; key <= 6; ++key) EXPECT_FALSE(accepts(held, holder(key))) << int{key};
  }
}

TEST_F(Keyrings, ABackupAddsNothingToAKeyringThatMayHaveForgottenARevocation) {
  Keyring upgraded = changed(with_ana_, kRevoke, "ana").keyring;
  upgraded.revoked.clear();
  upgraded.changes_traced = 0;
  upgraded.merge(Token(3), with_ana_.keyring);
  EXPECT_EQ(upgraded.find(holder(1)), nullptr);
}

TEST_F(Keyrings, TheListOfRevocationsIsBoundedAndForgetsNoProcess) {
  const HeldKeyring early = changed(changed(with_ana_, kRevoke, "tor:3"), kRotate, "ana", 2);
  HeldKeyring held = early;
  for (std::size_t round = 0; round < Keyring::kMostRevoked + 10; ++round) {
    const PublicKey key{static_cast<std::uint8_t>(round), static_cast<std::uint8_t>(round >> 8), 1};
    held.keyring.apply(Token(2), {kRotate, "ana", {}, key});
  }
  EXPECT_EQ(held.keyring.revoked.size(), Keyring::kMostRevoked);
  EXPECT_TRUE(held.keyring.has_revoked(kLeakedHost));
  EXPECT_FALSE(held.take(early, kGrants));

  const Keyring recent = changed(held, kIssue, "bo", 7).keyring;
  HeldKeyring refounded = new_log_;
  refounded.take(changed(held, kRotate, "ana", 8), kRevokes);
  Keyring logged = refounded.in_force();
  logged.cluster = ClusterId(1);
  logged.merge(Token(1), early.keyring);
  EXPECT_EQ(logged.find_name("ana"), nullptr);
  logged.merge(Token(1), recent);
  EXPECT_EQ(logged.find_name("ana"), nullptr);
  EXPECT_NE(logged.find_name("bo"), nullptr);
}

}  // namespace
}  // namespace heliostat
