#pragma once

#include <functional>
#include <thread>

#include "runtime/cluster/cluster.h"

namespace heliostat {

// Finds out, for a supervisor, when a spare controller has to run: while the leader calls it, or it is a
// voter. Otherwise it stays off, so it costs nothing, and a replica that a forced resume gave up stays down.
// Only the logs and the switches say that a spare has become a voter, as a share may be read-only or copied
// out again.
//
// It goes by the folder as it is now, as the spare would if it were started.
class SpareWatch {
 public:
  // Asks on a thread of its own, with the spare's key. `on_verdict` is called there: with true while the
  // spare is needed and does not answer, and with false once the leader has no more use for it, or it has
  // been moved from `host`. `was_called` says that this supervisor has started the spare, and not dismissed
  // it since.
  SpareWatch(std::filesystem::path folder, std::filesystem::path data_folder, NodeId spare,
             std::optional<std::string> host, bool was_called, std::function<void(bool needed)> on_verdict);

 private:
  std::jthread thread_;
};

}  // namespace heliostat
