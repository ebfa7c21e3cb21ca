#pragma once

#include "runtime/clients/client_thread.h"

namespace heliostat {

// Finds out, for a supervisor, when a spare controller has to run: when the leader calls it, or it is a
// voter. Until then it stays off, so it costs nothing, and a replica that a forced resume gave up stays down.
// Only the replicas' logs say that a spare has become a voter, as a share may be read-only or copied out
// again.
class SpareWatch {
 public:
  // Asks on a thread of its own, with the spare's key. `on_needed` is called there, once at most.
  // Without a leader, the logs that answer may all be old, and name a replica that an operator has removed
  // since. So they are believed only if `was_called`: this supervisor has started the spare before.
  static Result<std::unique_ptr<SpareWatch>> start(const Cluster& cluster, NodeId spare, bool was_called,
                                                   std::function<void()> on_needed);

 private:
  explicit SpareWatch(Cluster cluster) : cluster_(std::move(cluster)) {}

  Cluster cluster_;
  std::optional<ClientThread> thread_;
};

}  // namespace heliostat
