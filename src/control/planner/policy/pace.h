// How much a planner does in one call, so that it still helps when it cannot keep up.
#pragma once

#include <utility>

#include "control/planner/terms/effort.h"
#include "fabric/fabric.h"

namespace heliostat::planning {

// A circuit that is planned late serves demand that has gone. So a plan is kept to a small part of a dark
// time, however much is waiting: half of it for reviewing rows, and a sixth for placing needs, which brings
// more work later. There is no such limit until two plans in a row have been too long, since one may only
// have waited for a core.
class Pace {
 public:
  explicit Pace(const Fabric& fabric)
      : longest_(fabric.flight_time() / 4),
        parts_(std::clamp<std::int64_t>(longest_ / kLeastForPlacing, 1, 6)),
        work_per_stage_(fabric.planner.work_per_stage) {}

  void note(std::int64_t work, Duration took) {
    const std::int64_t fits = std::clamp<std::int64_t>(
        mul_div(work, longest_.count(), std::max<Duration>(took, 1ns).count()), kLeastWork, kNoLimit);
    const bool was_long = std::exchange(was_long_, took > longest_);
    const std::int64_t fitted = std::exchange(fitted_, fits);
    allowance_ = std::max(fits, was_long && was_long_ ? fitted : allowance_);
  }

  [[nodiscard]] std::int64_t work() const { return std::min(work_per_stage_, allowance_ / parts_); }
  [[nodiscard]] std::size_t rows() const {
    return static_cast<std::size_t>(allowance_ / 2 / kWorkPerUsualRow);
  }

 private:
  static constexpr std::int64_t kWorkPerUsualRow = kWorkPerRow + (16 / kItemsPerWork);
  static constexpr std::int64_t kLeastWork = 8 * kWorkPerUsualRow;
  // With very quick optics, a sixth would cut an ordinary burst into many stages, and make its needs late.
  static constexpr Duration kLeastForPlacing = 500us;
  static constexpr std::int64_t kNoLimit = std::int64_t{1} << 32;

  Duration longest_;
  std::int64_t parts_;  // Of that, one of which is for placing.
  std::int64_t work_per_stage_;
  std::int64_t allowance_ = kNoLimit;
  std::int64_t fitted_ = kNoLimit;  // The work that fits in `longest_`, at the speed of the last plan.
  bool was_long_ = false;
};

}  // namespace heliostat::planning
