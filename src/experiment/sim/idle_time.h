// Finds the stretches of an experiment in which a fabric would only exchange heartbeats.
#pragma once

#include "emulation/feeders/notice_player.h"
#include "experiment/results/experiment.h"

namespace heliostat {

// After each row, notice, step and fault, enough time is kept for the traffic to drain and for every timer
// that it started to run out. That is an estimate, which the rehearsal checks.
class CutAttempts {
 public:
  // The arguments outlive this.
  CutAttempts(const Experiment& experiment, const Site& site) : experiment_(experiment), site_(site) {}

  // Each keeps more time than the one before.
  IdleCuts next();

 private:
  const Experiment& experiment_;
  const Site& site_;
  std::size_t light_attempts_ = 0;  // Those that play light traffic close together.
  std::int64_t slack_ = 1;
};

// The same rows, in played time. `cuts` outlives the cursor.
std::unique_ptr<TraceCursor> played_rows(std::unique_ptr<TraceCursor> rows, const IdleCuts& cuts);
NoticePlayer::Supply played_notices(const NoticeFile& notices, const IdleCuts& cuts);

}  // namespace heliostat
