// Chooses between the two builds of the planner. See terms/spine_set.h.
#include "control/planner/planner.h"
#include "control/planner/terms/spine_set.h"

namespace heliostat {

namespace planning {
PreparedPlanner prepare(const Fabric& fabric, Judging judging);
}
namespace wide_planning {
PreparedPlanner prepare(const Fabric& fabric, Judging judging);
}

PreparedPlanner prepare_planner(const Fabric& fabric, Judging judging) {
  return fabric.demand_aware.spines <= planning::kSpinesInSet && fabric.fastest_circuit() == fabric.link
             ? planning::prepare(fabric, std::move(judging))
             : wide_planning::prepare(fabric, std::move(judging));
}

std::unique_ptr<Planner> make_planner(const Fabric& fabric, const Wiring& wiring, Time now) {
  return prepare_planner(fabric)(wiring, now);
}

PlannerMaker planners_judging_from(std::size_t tors) {
  return [tors](const Fabric& fabric, const Wiring& wiring, Time now) {
    return prepare_planner(fabric, {.from_tors = tors})(wiring, now);
  };
}

}  // namespace heliostat
