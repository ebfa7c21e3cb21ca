// Folders of format version 1, laid out here byte by byte.
#include <gtest/gtest.h>
#include <xxhash.h>

#include "consensus/cluster.h"
#include "consensus/disk_format.h"

namespace heliostat {
namespace {

std::string little_endian(std::uint64_t value, std::size_t bytes = 8) {
  std::string text;
  for (std::size_t i = 0; i < bytes; ++i) text += static_cast<char>(value >> (8 * i));
  return text;
}

std::string v1_frame(std::uint64_t generation, const std::string& body) {
  const std::string rest =
      little_endian(1, 4) + little_endian(body.size(), 4) + little_endian(generation) + body;
  return "HELIOLOG" + little_endian(XXH3_64bits(rest.data(), rest.size())) + rest;
}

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
