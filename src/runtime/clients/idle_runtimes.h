#pragma once

#include <mutex>

#include "runtime/runtime.h"
#include "runtime/system/process.h"

namespace heliostat {

// Clients' runtimes between two calls. Their connections stay open, which spares the next call a TLS
// handshake with each replica. Answers to an earlier call may still arrive on them. Any thread may use it.
class IdleRuntimes {
 public:
  // The cluster outlives this.
  explicit IdleRuntimes(const Cluster& cluster) : cluster_(cluster) {}

  // Counts a call until the result is destroyed. Fails if their runtimes would take too many descriptors.
  Result<std::shared_ptr<void>> admit() {
    const std::size_t most = share_of_descriptors(4 * kDescriptorsOfCall);
    std::shared_ptr<void> counted(nullptr, [this](void*) { --calls_; });
    if (++calls_ <= most) return counted;
    return failed("the limit on open files allows this replica {} calls at a time; try again", most);
  }

  // Makes one if none is idle.
  Result<std::unique_ptr<Runtime>> take() {
    std::unique_lock lock(mutex_);
    if (idle_.empty()) {
      lock.unlock();
      return Runtime::create(cluster_);
    }
    std::unique_ptr<Runtime> runtime = std::move(idle_.back());
    idle_.pop_back();
    return runtime;
  }

  void give_back(std::unique_ptr<Runtime> runtime) {
    const std::scoped_lock lock(mutex_);
    if (idle_.size() < kMostIdle && !runtime->stopped()) idle_.push_back(std::move(runtime));
  }

 private:
  static constexpr std::size_t kMostIdle = 2;
  static constexpr std::size_t kDescriptorsOfCall = 24;

  const Cluster& cluster_;
  std::atomic<std::size_t> calls_ = 0;
  std::mutex mutex_;
  std::vector<std::unique_ptr<Runtime>> idle_;
};

}  // namespace heliostat
