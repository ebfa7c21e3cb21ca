#pragma once

#include "control/controller/live/demand_table.h"
#include "control/dry_run/ideal_switches.h"
#include "control/planner/shortfall.h"

namespace heliostat {

// Estimates what steady traffic loses as circuits come and go. A sender's buffer takes the first of its
// excess.
class LossEstimate {
 public:
  // The references outlive this.
  LossEstimate(const CommittedState& state, const DemandTable& demand, const IdealSwitches& switches);

  // Call after the circuits or the drains have changed. Returns the work, in the planner's units.
  std::int64_t renew();
  void pass(Duration span);

  // Both are beyond what was being lost at the start.
  [[nodiscard]] Bytes dropped() const;
  [[nodiscard]] Rate dropping() const;
  // Other pairs' traffic on the circuits of this one, as of the last renew().
  [[nodiscard]] Rate relayed_by(TorId src, TorId dst) const {
    return shortfall_ ? shortfall_->relayed_by({src, dst}) : Rate();
  }

 private:
  const CommittedState& state_;
  const Fabric& fabric_;
  const DemandTable& demand_;
  const IdealSwitches& switches_;
  Topology topology_{fabric_};
  WorkingFabric working_{fabric_};
  planning::PairPaths paths_{topology_, working_};
  std::optional<planning::Shortfall> shortfall_;
  IdVector<TorId, Rate> filling_;  // Of each sender's buffer. Below zero, it empties.
  IdVector<TorId, double> buffered_bytes_;
  double dropped_bytes_ = 0;
  Rate losing_;
  Rate losing_at_start_;
};

}  // namespace heliostat
