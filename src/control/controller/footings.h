#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "fabric/wiring.h"

namespace heliostat {

// What is left of a schedule that has ended or been replaced, while the target holds changes of its steps.
struct Footing {
  std::vector<Change> changes;    // Those that the wiring lacked.
  std::vector<Circuit> circuits;  // That its earlier steps had lit. Sorted.

  [[nodiscard]] bool well_formed() const { return std::ranges::is_sorted(circuits); }
};

// The circuits on which steps count: those that were lit when a later step was let remove one. It is part of
// the committed state, as the planner may carry that step out much later, and under another leader.
class Footings {
 public:
  Footings() = default;
  explicit Footings(std::vector<Footing> ended) : ended_(std::move(ended)) {}

  // For each change of the running schedule's steps before `unlit_from`, in order.
  void add(const Fabric& fabric, const Change& change);
  // `waiting` is all of the target that the wiring lacks, sorted.
  void end_schedule(const Wiring& wiring, const std::vector<Change>& waiting);
  void target_cleared() { ended_.clear(); }

  [[nodiscard]] bool empty() const { return !running_ && ended_.empty(); }
  [[nodiscard]] const std::optional<Wiring>& running() const { return running_; }
  [[nodiscard]] const std::vector<Footing>& ended() const { return ended_; }

 private:
  std::optional<Wiring> running_;
  std::vector<Footing> ended_;
};

}  // namespace heliostat
