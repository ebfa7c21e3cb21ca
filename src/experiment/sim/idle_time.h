// Finds the stretches of an experiment in which a fabric would only exchange heartbeats.
#pragma once

#include "emulation/feeders/notice_player.h"
#include "experiment/results/experiment.h"

namespace heliostat {

// After each row, notice, step and fault, enough time is kept for the traffic to drain and for every timer
// that it started to run out. That is an estimate, and `slack` multiplies it.
IdleCuts find_idle_cuts(const Experiment& experiment, const Site& site, std::int64_t slack);

// The same rows, in played time. `cuts` outlives the cursor.
std::unique_ptr<TraceCursor> played_rows(std::unique_ptr<TraceCursor> rows, const IdleCuts& cuts);
NoticePlayer::Supply played_notices(const NoticeFile& notices, const IdleCuts& cuts);

}  // namespace heliostat
