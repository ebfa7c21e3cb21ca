#pragma once

#include "control/controller/requests/leader_view.h"

namespace heliostat {

// How the note of a bare rollback begins if it had nothing to undo.
inline constexpr std::string_view kNothingRolledBack = "nothing was changed";

// The entry that brings back an earlier wiring, or cancels a schedule that has yet to begin. Reservations
// stay where they are now. `note` is for the operator, once it is done.
Checked<Entry> rollback_entry(const LeaderView& view, Time now, RequestId id, const RollBack& back,
                              std::string& note);

}  // namespace heliostat
