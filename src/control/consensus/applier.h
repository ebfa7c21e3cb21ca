// Feeds committed entries to the state machine, and takes its snapshots.
#pragma once

#include <optional>
#include <string>

#include "control/consensus/log.h"
#include "control/consensus/state_machine.h"
#include "control/consensus/storage.h"

namespace heliostat {

class Applier {
 public:
  explicit Applier(std::size_t snapshot_every_bytes) : snapshot_every_bytes_(snapshot_every_bytes) {}

  // Restores `snapshot` first if it is ahead.
  Result<> apply_through(LogIndex commit, const RaftLog& log, const FrozenSnapshot& snapshot,
                         StateMachine& machine);
  void snapshot_if_due(Time now, const StateMachine& machine, RaftLog& log, Storage& storage);
  // The log has been emptied. The next apply_through() takes the machine back to its start.
  void start_over();

  [[nodiscard]] LogIndex applied() const { return applied_; }

 private:
  Result<> apply(LogPosition position, const LogEntry& entry, StateMachine& machine);
  [[nodiscard]] bool snapshot_pays(std::size_t state_bytes, const RaftLog& log,
                                   const FrozenSnapshot& previous) const;
  // Whether so little has been applied, for so long, that a snapshot of this size is in nobody's way.
  bool is_calm(Time now, std::size_t state_bytes, const RaftLog& log);

  std::size_t snapshot_every_bytes_;
  LogIndex applied_ = 0;
  LogIndex unneeded_through_ = 0;
  LogIndex calm_from_ = 0;  // The last entry applied by `calm_since_`.
  Time calm_since_ = kNever;
  std::optional<FrozenState> start_;  // The machine's state before anything was applied.
  bool back_to_start_ = false;
  std::string partial_;  // The fragments so far of a large payload.
};

// Appends a payload as one or more entries, and returns the index of the last. Fragments keep each message
// and write short, so that heartbeats flow while a large payload is replicated.
LogIndex append_payload(Token term, std::string payload, RaftLog& log);

}  // namespace heliostat
