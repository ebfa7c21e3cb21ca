#pragma once

#include "consensus/cluster_fixture.h"

namespace heliostat {

// A cluster whose members change, and whose disks then go back.
class ChangingCluster : public SettledCluster {
 protected:
  using SettledCluster::SettledCluster;

  // These return the refusal, or nothing.
  std::string grow(int id) {
    start(id);
    return change([=](Raft& raft) { return raft.add_member(ReplicaId(id)); });
  }
  std::string shrink(int id) {
    return change([=](Raft& raft) { return raft.remove_member(ReplicaId(id)); });
  }
  std::string change(const std::function<Result<>(Raft&)>& command) {
    const std::string refusal = ask(leader(), command);
    run_for(200ms);
    return refusal;
  }

  std::size_t voters() { return raft(leader()).committed_members().voters.size(); }

  // Cuts these replicas off, and restarts each with the disk given.
  void expect_no_leader_among(const std::map<int, DiskImage>& disks) {
    std::vector<int> side;
    std::ranges::copy(disks | std::views::keys, std::back_inserter(side));
    heal();
    isolate(side);
    for (const auto& [id, disk] : disks) restart_with(id, disk);
    const auto lacks_it = [&](int id) {
      return raft(id).leading() && std::ranges::count(history(id).payloads, "kept") == 0;
    };
    EXPECT_FALSE(run_until([&] { return std::ranges::any_of(side, lacks_it); }, 2s));
    heal();
    ASSERT_TRUE(settle());
    EXPECT_THAT(history(leader()).payloads, testing::Contains("kept"));
  }
};

}  // namespace heliostat
