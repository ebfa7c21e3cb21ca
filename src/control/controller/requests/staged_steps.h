#pragma once

#include <deque>
#include <set>

#include "control/controller/requests/leader_view.h"

namespace heliostat {

// Makes one leader's stages while a staged schedule sets the wiring.
//
// Such steps pass by the planner, which otherwise sees to it that links are whole and that every circuit has
// a fibre. They overlap in the log too, so each is held against the wiring that all proposals so far will
// leave.
class StagedSteps {
 public:
  explicit StagedSteps(const LeaderView& view);

  // Call the first for every stage, whoever made it.
  void proposed(const Stage& stage);
  void all_committed() { displaced_.clear(); }
  // Call in each turn. Counting a burst's fibres at once would hold up its stages by milliseconds.
  void count_some() const { count(kChangesPerTurn); }

  // Fails with a change for which no fibre is left. If `evicts`, that is only when every fibre is held by the
  // schedule's committed steps or by a pin; else the lightest of the other circuits go.
  [[nodiscard]] std::expected<Stage, Change> stage_of(const ScheduleStep& step, bool evicts) const;
  // The part of a planner's stage that may commit beside the steps: what serves drains and pins. Empty if
  // that must wait for a fibre.
  [[nodiscard]] std::optional<Stage> beside_steps(Stage stage, bool evicts) const;
  // The circuits whose ports or fibres these changes take, if they are forced.
  [[nodiscard]] std::vector<Circuit> in_way_of(std::span<const Change> changes) const;
  // Whether forcing can get any of them a fibre.
  [[nodiscard]] bool can_make_any(std::span<const Change> changes) const;

 private:
  static constexpr std::size_t kChangesPerTurn = 256;

  void count(std::size_t most) const;
  [[nodiscard]] std::optional<Circuit> drained_circuit_at(const Change& change) const;
  [[nodiscard]] std::expected<Stage, Change> fitted(Stage stage, bool evicts) const;
  [[nodiscard]] FibrePrice price() const;
  [[nodiscard]] FibrePrice price_for(const Change& change) const;

  LeaderView view_;
  const Site& site_;
  const CommittedState& state_;
  IdVector<SpineId, TorId> first_port_;  // Where ToR 0 sends, once all that has been proposed has committed.
  // The same for every port, unless the equipment limits nothing. It lacks `uncounted_` until it is read.
  mutable std::optional<FibreCount> ahead_;
  mutable std::deque<Change> uncounted_;
  std::set<Circuit> displaced_;  // Circuits on drained ports, by stages that may not have committed yet.
};

}  // namespace heliostat
