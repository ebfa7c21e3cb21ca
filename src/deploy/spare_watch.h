#pragma once

#include "runtime/clients/client_thread.h"

namespace heliostat {

// Finds out, for a supervisor, when a spare controller has to run: while the leader calls it, or it is a
// voter. Otherwise it stays off, so it costs nothing, and a replica that a forced resume gave up stays down.
// Only the logs and the switches say that a spare has become a voter, as a share may be read-only or copied
// out again.
class SpareWatch {
 public:
  // Asks on a thread of its own, with the spare's key. `on_verdict` is called there: with true while the
  // spare is needed and does not answer, and with false once the leader has no more use for it. `was_called`
  // says that this supervisor has started the spare, and not dismissed it since.
  static Result<std::unique_ptr<SpareWatch>> start(const Cluster& cluster, NodeId spare, bool was_called,
                                                   std::function<void(bool needed)> on_verdict);

 private:
  explicit SpareWatch(Cluster cluster) : cluster_(std::move(cluster)) {}

  Cluster cluster_;
  std::optional<ClientThread> thread_;
};

}  // namespace heliostat
