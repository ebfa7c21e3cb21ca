// What works, as planning and as a check of room each see it.
#pragma once

#include "control/planner/terms/effort.h"
#include "fabric/working_fabric.h"

namespace heliostat::planning {

// Starved hosts lose and find their links often, and each change voids every route. So planning follows a
// fault, or its end, only after a lease. A change that cannot be undone must count a fault at once.
class WorkingParts {
 public:
  // `fabric` outlives this.
  explicit WorkingParts(const Fabric& fabric) : for_planning_(fabric), for_removals_(fabric) {}

  void set_faults(LinkFaults faults);
  [[nodiscard]] bool has(const LinkFault& fault) const { return std::ranges::binary_search(present_, fault); }
  [[nodiscard]] const LinkFaults& faults() const { return present_; }
  [[nodiscard]] const DrainSet& closed() const { return closed_; }
  void set_closed(DrainSet closed);
  // Finds the faults that have lasted.
  void advance(Effort& effort);

  [[nodiscard]] const WorkingFabric& for_planning() const { return for_planning_; }
  [[nodiscard]] const WorkingFabric& for_removals() const { return for_removals_; }
  // Rises whenever faults() changes.
  [[nodiscard]] std::uint64_t changes() const { return changes_; }
  // Whether the two agree.
  [[nodiscard]] bool settled() const { return present_ == lasting_; }

 private:
  void renew();

  DrainSet closed_;
  LinkFaults present_;
  LinkFaults unbroken_;  // Those that have held all the time since a lease before `judge_at_`.
  LinkFaults lasting_;
  std::uint64_t changes_ = 0;
  Time judge_at_ = kNever;
  WorkingFabric for_planning_;
  WorkingFabric for_removals_;
};

}  // namespace heliostat::planning
