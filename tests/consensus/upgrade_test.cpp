// Folders of format version 1, laid out here byte by byte.
#include <gtest/gtest.h>

#include "consensus/cluster.h"
#include "consensus/version_one.h"

namespace heliostat {
namespace {

TEST(Upgrade, ResumesFromVersionOneAndThenFromWhatItWrote) {
  const std::string term = little_endian(4);
  const std::string position = term + little_endian(7);
  const auto members = [](int voters, int learners) {
    return little_endian(voters, 2) + little_endian(learners, 2);
  };
  const std::string entries = term + little_endian(2, 4) + members(0b110, 0b1000) +         // A membership,
                              term + little_endian(1, 4) + little_endian(4, 4) + "kept\1";  // and a payload.
  const DiskImage disk = {
      {kSnapshotFile, v1_frame(0, term + position + members(0b111, 0) + little_endian(1, 4) + "0")},
      {kLogFiles[0], v1_frame(3, term + '\0' + position + little_endian(2, 4) + entries)}};

  Cluster cluster({.replicas = 3});
  cluster.crash(0);
  for (const int id : {1, 2}) cluster.restart_with(id, disk);
  for (int boots = 0; boots < 2; ++boots) {
    ASSERT_TRUE(cluster.run_until([&] { return cluster.leader() > 0; }));
    EXPECT_EQ(cluster.history(cluster.leader()).payloads, std::vector<std::string>{"kept"});
    EXPECT_EQ(cluster.raft(cluster.leader()).committed_members(), (Membership{{0b110}, {0b1000}}));
    for (const int id : {1, 2}) cluster.restart(id);
  }
}

}  // namespace
}  // namespace heliostat
