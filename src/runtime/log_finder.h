#pragma once

#include <filesystem>
#include <functional>
#include <future>

#include "protocol/raft_messages.h"

namespace heliostat {

// Looks for a cluster's logs in the folders beside a node's own. A log may be kept anywhere, so finding none
// proves nothing. Belongs to one thread.
class LogFinder {
 public:
  // Called on another thread, since a disk may hang.
  using OnFound = std::function<void(ReplicaSet)>;

  LogFinder(const std::filesystem::path& own_folder, ClusterId cluster);

  // For those of `replicas` whose logs go beyond `after`. Does nothing while an earlier search is under way.
  void search(ReplicaSet replicas, LogPosition after, OnFound on_found);

 private:
  std::filesystem::path parent_;
  ClusterId cluster_;
  std::future<void> search_;
};

}  // namespace heliostat
