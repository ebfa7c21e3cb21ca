// How a leader serves backups, restores and rollbacks.
#pragma once

#include "control/controller/committed_state.h"
#include "protocol/node.h"

namespace heliostat {

class BackupRequests {
 public:
  // The arguments outlive this.
  BackupRequests(const Site& site, const CommittedState& state) : site_(site), state_(state) {}

  [[nodiscard]] OperatorReply take_backup() const;
  [[nodiscard]] Result<Entry> entry_for(Time now, RequestId id, const Restore& restore) const;
  [[nodiscard]] Result<Entry> entry_for(Time now, RequestId id, const RollBack& back) const;

 private:
  const Site& site_;
  const CommittedState& state_;
};

}  // namespace heliostat
