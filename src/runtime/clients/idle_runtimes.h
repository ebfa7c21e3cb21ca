#pragma once

#include <mutex>

#include "runtime/clients/call_turns.h"
#include "runtime/runtime.h"

namespace heliostat {

// Clients' runtimes between two calls. Their connections stay open, which spares the next call a TLS
// handshake with each replica. Answers to an earlier call may still arrive on them. Any thread may use it.
class IdleRuntimes {
 public:
  // The cluster outlives this.
  explicit IdleRuntimes(const Cluster& cluster) : cluster_(cluster) {}

  // Comes before take(). See CallTurns.
  Result<CallTurns::Turn> admit(const Requester& by) { return turns_.take(by); }
  void note_no_leader() { turns_.note_no_leader(); }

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
  static constexpr std::size_t kMostIdle = CallTurns::kAtOnce;

  const Cluster& cluster_;
  CallTurns turns_;
  std::mutex mutex_;
  std::vector<std::unique_ptr<Runtime>> idle_;
};

}  // namespace heliostat
