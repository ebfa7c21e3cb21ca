#pragma once

#include <atomic>
#include <map>
#include <thread>

#include "runtime/cluster/cluster.h"

namespace heliostat {

// Finds out whether one machine's processes serve: each answers now, and has been ready since it started. So
// a fault on another machine does not count against this one.
//
// It asks on a thread of its own, and goes by the folder as it is now.
class MachineWatch {
 public:
  MachineWatch(std::filesystem::path folder, std::string host);

  // Any thread may ask. False until the first answers have come.
  [[nodiscard]] bool ready() const;

 private:
  void watch(const std::stop_token& stop);
  Result<> ask_until_files_change(const std::stop_token& stop);

  const std::filesystem::path folder_;
  const std::string host_;
  std::map<NodeId, Incarnation> were_ready_;  // Only the thread uses it.
  std::atomic<Time> ready_until_ = kLongAgo;  // It runs out by itself, should the thread hang.
  std::jthread thread_;                       // Last, as it uses the others.
};

}  // namespace heliostat
