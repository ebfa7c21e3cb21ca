#include "control/controller/backup_requests.h"

#include "control/controller/request_checks.h"
#include "control/controller/stored_form.h"

namespace heliostat {

OperatorReply BackupRequests::take_backup() const { return {.backup = encode_backup(back_up(state_))}; }

Result<Entry> BackupRequests::entry_for(Time now, RequestId id, const Restore& restore) const {
  return restore_entry(site_, state_, now, id, restore);
}

Result<Entry> BackupRequests::entry_for(Time now, RequestId id, const RollBack& back) const {
  const PortTable* ports = HELIO_TRY(state_.facts().history.wiring_before(back.before));
  return schedule_entry(state_, now, id, {schedule_for(*ports, state_.fabric())});
}

}  // namespace heliostat
