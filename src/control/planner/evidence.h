// How long a need must have lasted before the planner acts on it.
#pragma once

#include "control/planner/wire.h"
#include "fabric/fabric.h"

namespace heliostat::planning {

// A need that ends before a circuit could be lit is a burst, and a move for it is wasted. Every need that
// ends teaches something, whether or not it was acted on, so waiting does not hide the bursts from view.
class Evidence {
 public:
  Evidence(const Fabric& fabric, Duration flight_time);

  void need_ended(TorId src, Duration lasted);
  // The wait before a move for `src` that costs `cost`.
  [[nodiscard]] Duration required(TorId src, Worth cost) const;

 private:
  static constexpr std::int64_t kOne = 1 << 16;

  const PlannerSettings& settings_;
  Duration flight_time_;
  // Moving averages. The shares are of recent needs that were bursts, out of kOne.
  IdVector<TorId, std::int32_t> burst_share_;
  std::int64_t fabric_burst_share_ = 0;
  Duration burst_length_{};
};

}  // namespace heliostat::planning
