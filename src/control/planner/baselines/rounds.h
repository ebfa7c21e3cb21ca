#pragma once

#include "control/planner/policy/strategy.h"

namespace heliostat::planning {

// A strategy that plans once a period, just after a round of periodic reports has come in.
class RoundStrategy : public Strategy {
 public:
  // The period is rounded up to whole rounds of reports.
  RoundStrategy(const Fabric& fabric, Duration period)
      : report_period_(fabric.control.report_period),
        period_(round_up(period)),
        offset_(fabric.planner.round_offset % report_period_) {}

  [[nodiscard]] std::string why_waiting(Time /*now*/, TorPair /*pair*/) const final {
    return fmt::format("This policy plans every {} ms; the need is newer than that, or found no spine.",
                       in_ms(period_));
  }

 protected:
  // True once a period. Asks to be called again when the next one begins.
  bool begin_round(Effort& effort) {
    if (next_round_ == kNever)
      next_round_ = Time(round_up(effort.now.time_since_epoch() - offset_) + offset_);
    const bool due = effort.now >= next_round_;
    if (due) next_round_ = effort.now - since_round(effort.now) + period_;
    effort.resume_at(next_round_);
    return due;
  }
  // Whether a row that comes now is taken for a late one of the last round.
  [[nodiscard]] bool round_still_arriving(Time now) const { return since_round(now) < report_period_ / 2; }

 private:
  [[nodiscard]] Duration since_round(Time now) const {
    return (now.time_since_epoch() - offset_) % report_period_;
  }
  [[nodiscard]] Duration round_up(Duration span) const {
    return (span + report_period_ - 1ns) / report_period_ * report_period_;
  }

  Duration report_period_;
  Duration period_;
  Duration offset_;
  Time next_round_ = kNever;
};

}  // namespace heliostat::planning
