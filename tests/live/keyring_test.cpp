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
  static PublicKey nth_key(std::size_t number) {
    const std::size_t mixed = number * 40503;  // So that the order of keys is not that of their making.
    return {static_cast<std::uint8_t>(mixed), static_cast<std::uint8_t>(mixed >> 8), 1};
  }
  static HeldKeyring churned(HeldKeyring held, std::size_t rotations) {
    for (std::size_t round = 0; round < rotations; ++round) {
      const auto action = held.keyring.find_name("job") != nullptr ? kRotate : kIssue;
      held.keyring.apply(Token(2), {action, "job", {}, nth_key(held.keyring.changes)});
    }
    return held;
  }
  // What a new log holds once its leader has heard each of these in turn.
  [[nodiscard]] Keyring refounded(const std::vector<HeldKeyring>& survivors) const {
    HeldKeyring leader = new_log_;
    leader.keyring.cluster = ClusterId(1);
    for (const HeldKeyring& each : survivors) {
      leader.take(each, kRevokes);
      HeldKeyring logged = leader;
      logged.keyring = leader.in_force();
      leader.take(logged, kDecides);
      EXPECT_THAT(leader.heard, testing::IsEmpty());
      EXPECT_FALSE(leader.take(each, kRevokes));
    }
    return leader.keyring;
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

TEST_F(Keyrings, AForcedResumeLosesNewTokensAndRevivesNoOldOne) {
  const HeldKeyring survivor = changed(changed(with_ana_, kIssue, "bo", 2), kIssue, "cy", 3);
  HeldKeyring given_up = changed(changed(survivor, kIssue, "ghost", 4), kRotate, "ana", 5);
  given_up = changed(changed(changed(given_up, kRevoke, "bo"), kRotate, "cy", 6), kRevoke, "cy");
  HeldKeyring leader = resumed(survivor);
  leader.take(given_up, kGrants);
  given_up.take(resumed(survivor), kDecides);
  for (const HeldKeyring& held : {leader, given_up}) {
    EXPECT_TRUE(accepts(held, Requester()));
    for (std::uint8_t key = 1; key <= 6; ++key) EXPECT_FALSE(accepts(held, holder(key))) << int{key};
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

TEST_F(Keyrings, TheRevocationOfAProcessFlowsBackWithTheProofOfAReplicaThatIsNotRevoked) {
  HeldKeyring spine = changed(with_ana_, kRevoke, "tor:3");
  spine.proofs = {{kLeakedHost, node_of(ReplicaId(2))}};
  HeldKeyring replica = new_log_;
  replica.take(spine, kRevokes);
  EXPECT_TRUE(replica.in_force().has_revoked(kLeakedHost));
  EXPECT_TRUE(replica.has_proof_for(kLeakedHost));
  replica.take(changed(new_log_, kRevoke, "controller:2"), kDecides);
  EXPECT_TRUE(replica.in_force().has_revoked(kLeakedHost));
  EXPECT_FALSE(replica.has_proof_for(kLeakedHost));
}

TEST_F(Keyrings, TheFoldersOperatorComesBackFromNeitherALostRotationNorALostRevocation) {
  const HeldKeyring rotated = changed(with_ana_, kRotate, "operator", 2);
  const auto reissued = [](const HeldKeyring& held) {
    return changed(changed(held, kRevoke, "operator"), kIssue, "operator", 3);
  };
  const auto survives = [&](const HeldKeyring& given_up) {
    HeldKeyring leader = resumed(with_ana_);
    leader.take(given_up, kRevokes);
    return accepts(leader, Requester());
  };
  EXPECT_TRUE(survives(with_ana_));
  EXPECT_FALSE(survives(rotated));
  EXPECT_FALSE(survives(reissued(with_ana_)));
  EXPECT_FALSE(survives(reissued(rotated)));
  EXPECT_FALSE(survives(churned(reissued(with_ana_), 1100)));
}

TEST_F(Keyrings, AStaleProcessHidesNoLaterRevocationWhicheverIsHeardFirst) {
  for (const std::size_t rotations : {20, 600, 1023, 1040, 3000}) {
    const HeldKeyring stale = churned(changed(with_ana_, kIssue, "bo", 2), rotations);
    const HeldKeyring fresh = churned(changed(stale, kRevoke, "ana"), 5);
    for (const auto& order : {std::vector{stale, fresh}, std::vector{fresh, stale}}) {
      HeldKeyring waiting = new_log_;  // It has no leader yet.
      for (const HeldKeyring& each : order) waiting.take(each, kRevokes);
      for (Keyring logged : {refounded(order), refounded({waiting})}) {
        logged.merge(Token(1), stale.keyring);
        EXPECT_EQ(logged.find_name("ana"), nullptr) << rotations;
        EXPECT_NE(logged.find_name("bo"), nullptr) << rotations;
      }
    }
  }
}

TEST_F(Keyrings, ABackupAddsNoTokenOnceARevocationAfterItHasBeenForgotten) {
  const HeldKeyring stale = churned(with_ana_, 10);
  const HeldKeyring fresh = churned(changed(stale, kRevoke, "ana"), 1100);
  for (const auto& order : {std::vector{stale, fresh}, std::vector{fresh, stale}}) {
    Keyring logged = refounded(order);
    logged.merge(Token(1), stale.keyring);
    EXPECT_EQ(logged.find_name("ana"), nullptr);
  }
}

TEST_F(Keyrings, ALogThatHasGoneBackEndsItsTokensOnlyIfItLacksAForgottenRevocation) {
  for (const std::size_t before : {0, 300, 1500}) {
    for (const std::size_t since : {20, 1000, 1040, 3000}) {
      const HeldKeyring copy = churned(changed(with_ana_, kIssue, "bo", 2), before);
      const HeldKeyring spine = churned(changed(copy, kRevoke, "ana"), since);
      HeldKeyring hasty = copy;  // It revokes something before it hears the spine.
      hasty.keyring.apply(Token(2), {kRevoke, "feeder"}, Time(1h));
      for (HeldKeyring leader : {copy, resumed(copy), hasty}) {
        leader.take(spine, kRevokes);
        HeldKeyring logged = leader;
        logged.keyring = leader.in_force();
        leader.take(changed(logged, kIssue, "cy", 3), kDecides);
        leader.take(spine, kRevokes);
        EXPECT_FALSE(accepts(leader, holder(1))) << before << " " << since;
        EXPECT_EQ(accepts(leader, holder(2)), since < Keyring::kMostRevoked) << before << " " << since;
        EXPECT_TRUE(accepts(leader, holder(3)));
        EXPECT_TRUE(accepts(leader, Requester()));
      }
    }
  }
}

TEST_F(Keyrings, AProcessThatIsFarBehindRefusesTokensUntilItCatchesUpAndEndsNoneElsewhere) {
  HeldKeyring behind = changed(with_ana_, kIssue, "bo", 2);
  HeldKeyring leader = churned(changed(behind, kRevoke, "ana"), 1100);
  behind.take(leader, kRevokes);
  EXPECT_FALSE(accepts(behind, holder(1)));
  EXPECT_FALSE(leader.take(behind, kGrants));
  behind.take(leader, kGrants);
  EXPECT_TRUE(accepts(behind, holder(2)));
}

TEST_F(Keyrings, ALaterBackupAddsItsTokensHoweverManyWereRevokedButNoneThatTheNewLogRevoked) {
  for (const std::size_t rotations : {520, 1100}) {
    const HeldKeyring monday = churned(with_ana_, rotations);
    const HeldKeyring tuesday = churned(changed(monday, kIssue, "bo", 2), 600);
    Keyring logged = refounded({});
    logged.merge(Token(1), monday.keyring);
    logged.apply(Token(1), {kRevoke, "ana"}, Time(1h));
    for (int repeat = 0; repeat < 2; ++repeat) {
      logged.merge(Token(1), tuesday.keyring);
      EXPECT_EQ(logged.find_name("ana"), nullptr) << rotations;
      EXPECT_NE(logged.find_name("bo"), nullptr) << rotations;
      EXPECT_NE(logged.find(tuesday.keyring.find_name("job")->holder), nullptr) << rotations;
    }
  }
}

TEST_F(Keyrings, ALogThatHasGoneBackLearnsWhichKeyringItMustOutrank) {
  const HeldKeyring with_bo = changed(with_ana_, kIssue, "bo", 2);
  for (HeldKeyring leader : {with_ana_, with_bo}) {
    HeldKeyring spine = changed(with_ana_, kIssue, "eve", 9);
    leader.take(spine, kRevokes);
    ASSERT_TRUE(leader.rival);
    HeldKeyring logged = leader;
    logged.keyring.outrank(leader.rival.value_or(RivalKeyring()).term);
    leader.take(changed(logged, kIssue, "cy", 3), kDecides);
    EXPECT_FALSE(leader.rival);
    spine.take(leader, kDecides);
    EXPECT_FALSE(accepts(spine, holder(9)));
    EXPECT_TRUE(accepts(spine, holder(3)));
  }
  HeldKeyring follower = with_ana_;
  follower.take(with_bo, kRevokes);
  follower.take(with_bo, kDecides);
  EXPECT_FALSE(follower.rival);
}

TEST_F(Keyrings, TheLaterOfTwoForcedResumesWinsEvenWithTheLowerGeneration) {
  HeldKeyring given_up = changed(resumed(resumed(with_ana_)), kIssue, "ghost", 9);
  given_up.resumed_at = Time(1h);
  HeldKeyring survivor = resumed(with_ana_);
  survivor.resumed_at = Time(2h);
  EXPECT_FALSE(survivor.take(given_up, kGrants));
  given_up.take(survivor, kDecides);
  EXPECT_FALSE(accepts(given_up, holder(9)));
}

}  // namespace
}  // namespace heliostat
