#pragma once

#include <atomic>
#include <functional>
#include <thread>

#include "runtime/cluster/cluster.h"

namespace heliostat {

// Keeps a replica that has been removed, and runs on, like a spare that would start from the folder now. The
// leader may call it back at any time, but `cluster restart` passes over it.
class FormerVoterWatch {
 public:
  // These are called on the watch's own thread, and only while the replica is no member.
  struct Calls {
    std::function<void()> restart;           // The fabric file has other settings than the process.
    std::function<void(bool spare)> marked;  // Its mark in the cluster file has changed.
  };

  // The cluster outlives the watch.
  FormerVoterWatch(const Cluster& cluster, ReplicaId id, Calls calls);

  // Takes the members of the replica's log, whenever they change.
  void note(ReplicaSet members) { removed_ = !members.has(id_); }
  // For Boot::settings_in_file. A member's files are watched only from the first call on.
  std::uint32_t settings_in_file() {
    asked_ = true;
    return in_file_;
  }

 private:
  void watch(const std::stop_token& stop);

  const Cluster& cluster_;
  ReplicaId id_;
  Calls calls_;
  std::atomic<bool> removed_ = false;
  std::atomic<bool> asked_ = false;
  std::atomic<std::uint32_t> in_file_;
  std::jthread thread_;
};

}  // namespace heliostat
