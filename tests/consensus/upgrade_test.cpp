// Folders of format version 2, laid out here byte by byte. tests/e2e/test_upgrade.py has some that 0.3.0
// wrote.
#include <gmock/gmock.h>
#include <xxhash.h>

#include "consensus/cluster.h"
#include "control/consensus/disk_format.h"

namespace heliostat {
namespace {

using testing::HasSubstr;

std::string little_endian(std::uint64_t value, std::size_t bytes = 8) {
  std::string text;
  for (std::size_t i = 0; i < bytes; ++i) text += static_cast<char>(value >> (8 * i));
  return text;
}

std::string old_frame(std::uint64_t version, std::uint64_t generation, const std::string& body) {
  const std::string rest =
      little_endian(version, 4) + little_endian(body.size(), 4) + little_endian(generation) + body;
  return "HELIOLOG" + little_endian(XXH3_64bits(rest.data(), rest.size())) + rest;
}

// A snapshot of one voter, then a log that names `voters` and holds a payload.
DiskImage old_disk(ReplicaSet voters, std::uint64_t version = 2) {
  const std::string term = little_endian(4);
  const std::string position = term + little_endian(7);
  const auto members = [](std::uint16_t bits) { return little_endian(bits, 2) + little_endian(0, 7); };
  const std::string entries = term + little_endian(2, 4) + members(voters.bits) + term + little_endian(1, 4) +
                              little_endian(4, 4) + "kept\1";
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
    EXPECT_EQ(members, (Membership{.voters = ReplicaSet::first(3), .fewest = 2, .lineage = members.lineage}));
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

TEST(EarlierFormat, IsRefusedByName) {
  const Result<Raft> raft = Raft::open({}, ReplicaId(0), Incarnation(1), Time(), old_disk({1}, 1));
  EXPECT_THAT(raft.error().message, HasSubstr("snapshot: the file has format version 1"));
}

}  // namespace
}  // namespace heliostat
