// Reads the entries, snapshots and backups of 0.3.0 to 0.6.0 into today's types.
#pragma once

#include "control/controller/requests/backup.h"
#include "control/controller/state/stored_form.h"

namespace heliostat {

// All fail for a version that they do not know.
Result<Entry> decode_earlier_entry(std::string_view bytes, const IdLimits& limits);
Result<StoredState> decode_earlier_snapshot(std::string_view bytes, const IdLimits& limits);
Result<Backup> decode_earlier_backup(std::string_view bytes);

}  // namespace heliostat
