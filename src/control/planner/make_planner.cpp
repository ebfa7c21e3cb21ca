// Chooses between the two builds of the planner. See spine_set.h.
#include "control/planner/planner.h"
#include "control/planner/terms/spine_set.h"

namespace heliostat {

namespace planning {
PreparedPlanner prepare(const Fabric& fabric);
}
namespace wide_planning {
PreparedPlanner prepare(const Fabric& fabric);
}

PreparedPlanner prepare_planner(const Fabric& fabric) {
  return fabric.demand_aware.spines <= planning::kSpinesInSet && fabric.fastest_circuit() == fabric.link
             ? planning::prepare(fabric)
             : wide_planning::prepare(fabric);
}

std::unique_ptr<Planner> make_planner(const Fabric& fabric, const Wiring& wiring, Time now) {
  return prepare_planner(fabric)(wiring, now);
}

}  // namespace heliostat
