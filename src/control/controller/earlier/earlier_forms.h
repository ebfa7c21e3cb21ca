// Reads the entries and snapshots of 0.3.0 to 0.6.0 into today's types. No other folder knows their formats.
#pragma once

#include "control/controller/state/stored_form.h"

namespace heliostat {

// Both fail for a version that they do not know.
Result<Entry> decode_earlier_entry(std::string_view bytes, const IdLimits& limits);
Result<StoredState> decode_earlier_snapshot(std::string_view bytes, const IdLimits& limits);

}  // namespace heliostat
