#pragma once

#include <memory>

#include "base/result.h"
#include "control/forecast/forecasts.h"
#include "control/planner/planner.h"
#include "protocol/node.h"

namespace heliostat {

// One replica. Fails if its disk cannot be read.
Result<std::unique_ptr<Node>> make_controller(const Site& site, ReplicaId id, const Boot& boot,
                                              PlannerMaker planners = make_planner,
                                              std::unique_ptr<Forecasts> forecasts = nullptr);

}  // namespace heliostat
