#pragma once

#include "fabric/demand.h"
#include "fabric/fabric.h"

namespace heliostat {

// Whether a planner that knows `before` should be told of `after`.
bool is_news(const Fabric& fabric, const RowView& before, const RowView& after);

}  // namespace heliostat
