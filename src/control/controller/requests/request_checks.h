// Whether an operator's request makes sense for the committed state.
#pragma once

#include "control/controller/requests/path_counts.h"
#include "control/controller/state/committed_state.h"
#include "protocol/node.h"

namespace heliostat {

// Both require that the state holds the steps that went ahead.
Checked<ScheduleEntry> schedule_entry(const CommittedState& state, Time now, RequestId id,
                                      ApplySchedule request);
Checked<PartEntry> part_entry(const CommittedState& state, const SchedulePart& request);
// A change of a committed schedule's step that would now take a reserved circuit dark.
std::optional<BlockedChange> clash_with_jobs(const CommittedState& state, const ScheduleStep& step);
std::optional<BlockedChange> clash_with_jobs(const CommittedState& state, const Change& change);
// Whether planning is paused, and the job's planned move would take a circuit that the job has never had.
bool breaks_pause(const CommittedState& state, const Reservation& job);
// For a schedule, pins, a pause, a drain or settings. It takes a schedule's steps out of the request.
Checked<Entry> steering_entry(const Site& site, PathCounts& counts, const CommittedState& state, Time now,
                              OperatorRequest& request);

}  // namespace heliostat
