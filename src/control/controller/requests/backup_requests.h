// How a leader serves backups, restores and rollbacks.
#pragma once

#include "control/consensus/raft.h"
#include "control/controller/requests/backup.h"
#include "control/controller/requests/path_counts.h"
#include "protocol/node.h"

namespace heliostat {

class BackupRequests {
 public:
  // The arguments outlive this.
  BackupRequests(const Site& site, const Raft& raft, const CommittedState& state)
      : site_(site), raft_(raft), state_(state) {}

  // Whether it is a backup or a restore that would keep the leader silent for more than a few milliseconds.
  [[nodiscard]] bool takes_long(const OperatorRequest& request) const;
  [[nodiscard]] OperatorReply take_backup() const;
  // `note` is for the operator, once the restore is done.
  [[nodiscard]] Checked<Entry> entry_for(Time now, RequestId id, const Restore& restore, PathCounts& counts,
                                         std::string& note) const;
  [[nodiscard]] Checked<Entry> entry_for(Time now, RequestId id, const RollBack& back,
                                         std::string& note) const;

 private:
  [[nodiscard]] BackupOrigin origin() const;

  const Site& site_;
  const Raft& raft_;
  const CommittedState& state_;
};

}  // namespace heliostat
