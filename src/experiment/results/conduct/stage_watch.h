#pragma once

#include "protocol/record.h"

namespace heliostat {

// Follows what the leader reports, so that switches and followers are asked only for the stages that it does
// not.
class StageWatch {
 public:
  explicit StageWatch(Duration poll_period) : period_(poll_period) {}

  // The record is a replica's.
  void take(Time now, const Record& record);
  // What to tell one of them. Unless `patient`, it will send even what it has only just applied.
  [[nodiscard]] KnownStages known(Time now, bool patient) const;

 private:
  Duration period_;
  Token led_term_;  // The highest whose leader has answered.
  Time leader_heard_at_ = kLongAgo;
  Duration leader_lag_{};  // How far its reports may trail: on a slow link, more than a period.
  KnownStages known_;      // The latest unbroken run.
};

}  // namespace heliostat
