#pragma once

#include <csignal>
#include <map>
#include <set>

#include "runtime/cluster/cluster.h"
#include "runtime/system/process.h"

namespace heliostat {

// Where a controller keeps its disk.
inline std::filesystem::path data_folder_of(const std::filesystem::path& state_folder, NodeId id) {
  return state_folder / "data" / file_stem(id);
}

// The processes of some of a cluster's nodes, as children of the calling thread. They end with the pool.
class NodePool {
 public:
  struct Exit {
    NodeId node;
    int wait_status = 0;

    [[nodiscard]] std::string text() const { return node.name() + " " + describe_wait_status(wait_status); }
  };

  // The nodes write to `log`, which stays open meanwhile. The cluster outlives the pool.
  NodePool(const Cluster& cluster, std::filesystem::path state_folder, int log);
  ~NodePool();

  // The node must not be running.
  Result<> start(NodeId id);
  // Takes over the nodes in the state folder's nodes.json that are children of this process, and returns
  // them.
  std::vector<NodeId> adopt();
  // Returns at once. The node does not show up in reap().
  void kill(NodeId id, int number = SIGKILL);
  // Kills it if need be, and waits until its ports and its disk are free.
  void stop(NodeId id);
  void signal(NodeId id, int number) const;
  // Lasts through restarts, as a partition does.
  void set_isolated(NodeId id, bool isolated);

  [[nodiscard]] bool running(NodeId id) const { return running_.contains(id); }
  // Those that have ended unbidden since the last call. SIGCHLD tells when to ask.
  std::vector<Exit> reap();

  [[nodiscard]] std::filesystem::path data_folder(NodeId id) const {
    return data_folder_of(state_folder_, id);
  }
  // Writes nodes.json in `folder`.
  [[nodiscard]] Result<> publish(const std::filesystem::path& folder) const;

 private:
  const Cluster& cluster_;
  std::filesystem::path state_folder_;
  std::filesystem::path program_ = own_program();
  int log_;
  std::map<NodeId, ChildProcess> running_;
  std::map<NodeId, ChildProcess> dying_;
  std::set<NodeId> isolated_;
};

}  // namespace heliostat
