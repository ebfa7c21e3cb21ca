// Whether an operator's request makes sense for the committed state.
#pragma once

#include "control/controller/requests/path_counts.h"
#include "control/controller/state/committed_state.h"
#include "protocol/node.h"

namespace heliostat {

// Both require that the state holds the steps that went ahead.
Result<ScheduleEntry> schedule_entry(const CommittedState& state, Time now, RequestId id,
                                     ApplySchedule request);
Result<PartEntry> part_entry(const CommittedState& state, const SchedulePart& request);
Result<> check_request(const CommittedState& state, const SetPins& request);
Result<> check_request(const Site& site, PathCounts& counts, const CommittedState& state,
                       const SetDrained& request);

}  // namespace heliostat
