// Folders of format version 2, laid out here byte by byte. tests/e2e/test_upgrade.py has some that 0.3.0
// wrote.
#include <gmock/gmock.h>
#include <xxhash.h>

#include "consensus/cluster.h"
#include "control/consensus/clone.h"
#include "control/consensus/disk_format.h"

namespace heliostat {
namespace {

using testing::HasSubstr;

std::string little_endian(std::uint64_t value, std::size_t bytes = 8) {
  std::string text;
  for (std::size_t i = 0; i < bytes; ++i) text += static_cast<char>(value >> (8 * i));
  return text;
}

std::string old_frame(std::uint64_t version, std::uint64_t cycle, const std::string& body) {
  const std::string rest =
      little_endian(version, 4) + little_endian(body.size(), 4) + little_endian(cycle) + body;
  return "HELIOLOG" + little_endian(XXH3_64bits(rest.data(), rest.size())) + rest;
}

// A snapshot of one voter, then a log that names `voters` and holds a payload.
DiskImage old_disk(ReplicaSet voters, std::uint64_t version = 2, std::uint64_t last_term = 4,
                   const std::string& four_bytes = "kept") {
  const std::string term = little_endian(last_term);
  const std::string position = term + little_endian(7);
  const auto members = [](std::uint16_t bits) { return little_endian(bits, 2) + little_endian(0, 7); };
  const std::string entries = term + little_endian(2, 4) + members(voters.bits) + term + little_endian(1, 4) +
                              little_endian(4, 4) + four_bytes + "\1";
  return {{kSnapshotFile, old_frame(version, 0, term + position + members(1) + little_endian(1, 4) + "0")},
          {kLogFiles[0], old_frame(version, 3, term + '\0' + position + little_endian(2, 4) + entries)}};
}

// A cluster that 0.3.0 grew from one replica to three.
class Upgrade : public testing::Test, public Cluster {
 protected:
  Upgrade() : Cluster({.replicas = 1}) {
    started_by_file = 3;
    for (const int id : {0, 1, 2}) restart_with(id, old_disk(ReplicaSet::first(3)));
  }
};

TEST_F(Upgrade, ResumesFromVersionTwoAndThenFromWhatItWrote) {
  for (int boots = 0; boots < 2; ++boots) {
    ASSERT_TRUE(settle());
    EXPECT_EQ(history(leader()).payloads, std::vector<std::string>{"kept"});
    const Membership members = raft(leader()).committed_members();
    EXPECT_NE(members.log, LogId());
    EXPECT_EQ(members, (Membership{.voters = ReplicaSet::first(3),
                                   .fewest = 2,
                                   .lineage = members.lineage,
                                   .upgraded_after = LogPosition{Token(4), 9},
                                   .log = raft(leader()).log_id(),
                                   .branches = members.branches}));
    EXPECT_THAT(raft(leader()).resume_risk(), HasSubstr("cluster clone FOLDER --replicas 3"));
    for (const int id : {0, 1, 2}) restart(id);
  }
}

TEST_F(Upgrade, TheFirstReplicaDoesNotElectItselfFromAnOldOrEmptyDisk) {
  ASSERT_TRUE(settle());
  for (const DiskImage& disk : {old_disk(ReplicaSet::first(1)), DiskImage()}) {
    isolate({0});
    restart_with(0, disk);
    EXPECT_FALSE(run_until([&] { return raft(0).leading(); }, 2s));
    EXPECT_THAT(raft(0).why_unavailable(), HasSubstr("has had 3 controllers"));
    heal();
    EXPECT_TRUE(settle());
  }
}

TEST_F(Upgrade, NorWithItsOldClusterFileIfItsMachineHasStayedUp) {
  ASSERT_TRUE(settle());
  for (const int id : {0, 1, 2}) kill(id);
  started_by_file = 1;
  for (int boots = 0; boots < 2; ++boots) {
    machine(0).disk = old_disk(ReplicaSet::first(1));
    start(0);
    EXPECT_FALSE(run_until([&] { return raft(0).leading(); }, 2s));
    kill(0);
  }
}

TEST_F(Upgrade, AFolderOfAnotherHistoryIsKeptOutThoughItsTermIsHigher) {
  ASSERT_TRUE(settle() && commit("new") && settle());
  for (const int id : {0, 1, 2}) kill(id);
  machine(0).disk = old_disk(ReplicaSet::first(3), 2, 40);
  for (const int id : {0, 1, 2}) start(id);
  run_for(2s);
  ASSERT_GT(leader(), 0);
  EXPECT_THAT(history(leader()).payloads, testing::ElementsAre("kept", "new"));
  EXPECT_THAT(raft(0).why_unavailable(), HasSubstr("have different histories"));

  for (const int id : {0, 1, 2}) restart(id);
  EXPECT_FALSE(run_until([&] { return leader() >= 0; }, 2s));
  restart_with(0, {});
  ASSERT_TRUE(settle());
  EXPECT_THAT(history(0).payloads, testing::ElementsAre("kept", "new"));
}

// Going back to 0.3.0 reaches the same terms and indexes as the upgrade did, with other entries.
TEST_F(Upgrade, NeitherAMemoNorAFolderOfAnUpgradeThatWasUndoneElectsALeader) {
  ASSERT_TRUE(settle());
  for (const int id : {0, 1, 2}) kill(id);
  for (const int id : {1, 2}) machine(id).disk = old_disk(ReplicaSet::first(3), 2, 5);
  for (const int id : {0, 1, 2}) start(id);
  EXPECT_FALSE(run_until([&] { return leader() >= 0; }, 2s));
  EXPECT_THAT(raft(2).why_unavailable(), HasSubstr("replica 0 have different histories"));
}

// At the upgrade itself, no log has a name yet.
TEST_F(Upgrade, AFolderOfAnotherClusterIsNotElectedWhateverItsTerm) {
  for (const std::uint64_t term : {4, 40}) {
    for (const int id : {1, 2}) restart_with(id, old_disk(ReplicaSet::first(3)));
    restart_with(0, old_disk(ReplicaSet::first(3), 2, term, "else"));
    EXPECT_FALSE(run_until([&] { return leader() >= 0; }, 2s));
    EXPECT_THAT(raft(0).why_unavailable(), HasSubstr("replica 0 and that of replicas 1, 2 have different"));
  }
  restart_with(0, {});
  ASSERT_TRUE(settle());
  EXPECT_THAT(history(0).payloads, testing::ElementsAre("kept"));
}

TEST_F(Upgrade, AFolderFromBeforeItIsReplacedThoughItsTermsAndIndexesFit) {
  ASSERT_TRUE(settle() && commit("new") && settle());
  restart_with(2, old_disk(ReplicaSet::first(3), 2, 4, "else"));
  ASSERT_TRUE(settle());
  EXPECT_THAT(history(2).payloads, testing::ElementsAre("kept", "new"));
}

TEST(TwoVoters, LeftOfThreeResumeAfterAnUpgradeIfTheirMachinesStayedUp) {
  const std::string mark =
      little_endian(0, 1) + little_endian(4) + little_endian(4) + little_endian(9) + little_endian(0);
  const Membership two{.voters = ReplicaSet::first(2), .fewest = 3};
  const std::vector<LogEntry> entries(9, {Token(4), two});
  const DiskImage disk{{kLogFiles[0], write_frame(1, {.term = Token(4), .entries = entries})}};
  for (const std::string& memo : {"\2" + mark + "\2", "\3" + mark + little_endian(0) + "\2", std::string()}) {
    Cluster cluster({.replicas = 3});
    for (const int id : {0, 1, 2}) cluster.crash(id);
    for (const int id : {0, 1}) {
      cluster.machine(id).disk = disk;
      cluster.machine(id).memo = memo;
      cluster.start(id);
    }
    EXPECT_EQ(cluster.settle(), !memo.empty());
  }
}

TEST(LoneVoter, OfVersionTwoOpensOnlyOnceAdopted) {
  DiskImage disk = old_disk(ReplicaSet::first(1));
  const Result<Raft> refused = Raft::open({.replicas = 1}, ReplicaId(0), Incarnation(1), Time(), disk);
  EXPECT_THAT(refused.error().message, HasSubstr("`heliostat replica adopt 0`"));

  const DiskImage files = adopt_log(disk, 1, ClusterId()).value();
  for (const auto& [name, bytes] : files) disk[name] = bytes;
  Cluster cluster({.replicas = 1});
  cluster.restart_with(0, disk);
  ASSERT_TRUE(cluster.settle());
  EXPECT_THAT(cluster.history(0).payloads, testing::ElementsAre("kept"));
}

TEST(AnotherCluster, RefusesAFolderOrAnyOneFileOfItUntilItIsAdopted) {
  Cluster cluster({.replicas = 1, .snapshot_every_kib = 1});
  cluster.id_of_cluster = ClusterId(1);
  cluster.restart(0);
  ASSERT_TRUE(cluster.settle() && cluster.commit(std::string(2000, 'a')) && cluster.commit("b"));
  cluster.run_for(10ms);
  const std::uint64_t digest = cluster.history(0).digest;
  DiskImage disk = cluster.machine(0).disk;
  std::vector<DiskImage> folders{disk, DiskImage{*disk.find(kSnapshotFile)}};
  for (const char* log : kLogFiles) {
    if (disk.at(log).find_first_not_of('\0') != std::string::npos) folders.push_back({*disk.find(log)});
  }
  ASSERT_GE(folders.size(), 3);  // A spare log file may be blank.
  for (const DiskImage& foreign : folders) {
    const Result<Raft> refused =
        Raft::open({}, ReplicaId(0), Incarnation(1), Time(), foreign, {.cluster = ClusterId(2)});
    ASSERT_FALSE(refused);
    EXPECT_THAT(refused.error().message, HasSubstr("a cluster with other credentials"));
  }

  cluster.id_of_cluster = ClusterId(2);
  const DiskImage files = adopt_log(disk, 1, cluster.id_of_cluster).value();
  for (const auto& [name, bytes] : files) disk[name] = bytes;
  cluster.restart_with(0, disk);
  ASSERT_TRUE(cluster.settle());
  EXPECT_EQ(cluster.history(0).digest, digest);
}

TEST(EarlierFormat, IsRefusedByName) {
  const Result<Raft> raft = Raft::open({}, ReplicaId(0), Incarnation(1), Time(), old_disk({1}, 1));
  EXPECT_THAT(raft.error().message, HasSubstr("snapshot: the file has format version 1"));
}

TEST(UpgradeFromVersionSix, KeepsTheWholeMembershipAndAddsNoBranch) {
  std::string members = little_endian(7, 2) + little_endian(8, 2) + little_endian(0, 5) + "\3";
  for (std::size_t id = 0; id < kMaxReplicas; ++id) members += little_endian(id == 1 ? 5 : 0);
  members += "\1" + little_endian(99) + little_endian(2) + little_endian(1234);
  const std::string term = little_endian(4);
  const std::string position = term + little_endian(7);
  const std::string entries = little_endian(1, 4) + term + little_endian(2, 4) + members;
  const DiskImage disk{
      {kSnapshotFile,
       old_frame(6, 0, term + position + members + little_endian(1, 4) + "0" + little_endian(0))},
      {kLogFiles[0],
       old_frame(6, 1, term + '\0' + position + entries + std::string(24, '\0') + little_endian(99))}};
  const Recovered found = recover(disk, {ReplicaSet::first(1)}).value();
  const Membership expected{.voters = ReplicaSet::first(3),
                            .learners = ReplicaSet::of(ReplicaId(3)),
                            .fewest = 3,
                            .lineage = {0, 5},
                            .log = LogId(99),
                            .voter_changes = 2,
                            .resumed_at = Time(1234ns)};
  EXPECT_EQ(found.damage, "");
  EXPECT_EQ(found.log.last().index, 8);
  EXPECT_EQ(found.log.members(), expected);
  EXPECT_EQ(found.snapshot.members, expected);
}

}  // namespace
}  // namespace heliostat
