#pragma once

#include "control/forecast/forecaster.h"

namespace heliostat {

// The sum of a forecaster's news, for those who must not wait for it.
class StandingGuesses {
 public:
  // `fabric` outlives this.
  explicit StandingGuesses(const Fabric& fabric) : fabric_(fabric), by_sender_(fabric.tors) {}

  void set_policy(Policy policy) { policy_ = policy; }
  void take(std::span<const Expectation> news);
  [[nodiscard]] std::vector<Expectation> all() const;

  // Counts the circuits of a stage that this replica has committed as leader. Returns which are guesses.
  std::vector<std::uint32_t> count_lit(const Stage& stage, const Forecaster::RowReader& rows);
  [[nodiscard]] GuessTotals with_counts(GuessTotals totals) const {
    return {lit_on_guess_, lit_otherwise_, std::move(totals.sources)};
  }

 private:
  const Fabric& fabric_;
  Policy policy_ = fabric_.planner.policy;
  IdVector<TorId, std::vector<Expectation>> by_sender_;
  std::size_t count_ = 0;
  std::uint64_t lit_on_guess_ = 0;
  std::uint64_t lit_otherwise_ = 0;
};

}  // namespace heliostat
