#pragma once

#include "control/controller/live/demand_table.h"
#include "control/dry_run/ideal_switches.h"
#include "control/planner/paths/shortfall.h"
#include "fabric/overflow.h"
#include "protocol/steady_model.h"

namespace heliostat {

// Estimates what steady traffic loses as circuits come and go. A sender's buffer takes the first of its
// excess.
//
// Every wiring gets the planner's quick estimate. In a small fabric single rotor slots and relays decide the
// loss, so there a wiring that lasts is put to the link model, as long as work is left for that.
class LossEstimate {
 public:
  // The references outlive this. `model` may be null.
  LossEstimate(const Site& site, const CommittedState& state, const DemandTable& demand,
               const IdealSwitches& switches, SteadyModel model);

  // Call after the circuits or the drains have changed. Returns the work, in the planner's units.
  std::int64_t renew();
  // Call with all the time for which they stayed so.
  void pass(Duration span);

  // Both are beyond what was being lost at the start.
  [[nodiscard]] Bytes dropped() const;
  Rate dropping();
  // What the hosts would report, which includes that.
  [[nodiscard]] Overflow overflow() const;
  // Other pairs' traffic on the circuits of this one, as of the last renew().
  [[nodiscard]] Rate relayed_by(TorId src, TorId dst) const {
    return shortfall_ ? shortfall_->relayed_by({src, dst}) : Rate();
  }

 private:
  void add_loads(TorId src, std::span<const TorId> peers);
  void ask_model();

  const Site& site_;
  const CommittedState& state_;
  Fabric fabric_;
  const DemandTable& demand_;
  const IdealSwitches& switches_;
  SteadyModel model_;
  Topology topology_{fabric_};
  WorkingFabric working_{fabric_};
  planning::PairPaths paths_{topology_, working_};
  std::optional<planning::Shortfall> shortfall_;
  std::vector<LoadChange> loads_;  // Until the model has been asked.
  Duration model_work_{};
  IdVector<TorId, Rate> filling_;  // Of each sender's buffer. Below zero, it empties.
  IdVector<TorId, double> buffered_bytes_;
  double dropped_bytes_ = 0;
  Duration elapsed_{};
  Duration unchanged_for_{};
  Rate dropping_;
  std::optional<Rate> estimated_at_start_;
  std::optional<Rate> modelled_at_start_;
};

}  // namespace heliostat
