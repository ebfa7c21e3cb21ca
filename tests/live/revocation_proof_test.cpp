#include "runtime/cluster/revocation_proof.h"

#include "live/live_fixture.h"
#include "runtime/cluster/credentials.h"

namespace heliostat {
namespace {

using RevocationProofs = FolderTest;

TEST_F(RevocationProofs, OnlyAReplicaOfThisClusterCanMakeOneAndItCoversOneProcess) {
  constexpr NodeId kReplica{Role::kController, 0};
  constexpr NodeId kOtherReplica{Role::kController, 1};
  constexpr NodeId kSpine{Role::kSwitch, 2};
  constexpr NodeId kHost{Role::kTor, 3};
  const std::filesystem::path ours = folder_ / "ours";
  const std::filesystem::path theirs = folder_ / "theirs";
  const std::vector<Member> members = {{.id = kReplica, .address = {"localhost"}},
                                       {.id = kSpine, .address = {"localhost"}}};
  for (const auto& each : {ours, theirs}) ASSERT_TRUE(issue_credentials(each, members));

  const RevocationProof proof = sign_revocation(ours, kReplica, kHost).value();
  EXPECT_TRUE(is_genuine(ours, proof));
  EXPECT_FALSE(is_genuine(theirs, proof));
  EXPECT_FALSE(is_genuine(ours, {kSpine, kReplica, proof.certificate, proof.signature}));
  EXPECT_FALSE(is_genuine(ours, {kHost, kOtherReplica, proof.certificate, proof.signature}));
  EXPECT_FALSE(is_genuine(ours, {kHost, kReplica}));

  const RevocationProof by_spine = sign_revocation(ours, kSpine, kHost).value();
  EXPECT_FALSE(is_genuine(ours, by_spine));
  EXPECT_FALSE(is_genuine(ours, {kHost, kReplica, by_spine.certificate, by_spine.signature}));
  EXPECT_FALSE(is_genuine(ours, {kHost, kReplica, proof.certificate, by_spine.signature}));
  EXPECT_FALSE(sign_revocation(ours, kOtherReplica, kHost));
}

}  // namespace
}  // namespace heliostat
