#pragma once

#include <algorithm>
#include <optional>
#include <span>
#include <vector>

#include "fabric/wiring.h"

namespace heliostat {

// What is left of a schedule that has ended or been replaced, while the target holds changes of its steps.
struct Footing {
  std::vector<Change> changes;    // Its own, that the wiring lacked.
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
  // For each of its steps that has joined the target, in order.
  void name(const Fabric& fabric, std::span<const Change> step);
  // As a step joins the target. The ports that it names are no longer an earlier step's.
  void take_over(const Wiring& wiring, std::span<const Change> step);
  // Gives a step a footing apart from the running schedule's. `circuits` are sorted.
  void add_apart(std::span<const Change> changes, const std::vector<Circuit>& circuits);
  [[nodiscard]] std::uint64_t steps_named() const { return steps_named_; }
  // Whether a change of the target is the running schedule's.
  [[nodiscard]] bool is_own(const Wiring& wiring, const Change& change) const;
  // `waiting` is all of the target that the wiring lacks, sorted.
  void end_schedule(const Wiring& wiring, const std::vector<Change>& waiting);
  void target_cleared() { ended_.clear(); }

  [[nodiscard]] bool empty() const { return !running_ && ended_.empty(); }
  [[nodiscard]] const std::optional<Wiring>& running() const { return running_; }
  [[nodiscard]] const std::vector<Footing>& ended() const { return ended_; }

 private:
  [[nodiscard]] bool has(const std::vector<bool>& ports, SpineId spine, TorId tor) const;

  std::size_t tors_ = 0;
  std::uint64_t steps_named_ = 0;
  std::vector<bool> senders_;  // The ports that those steps name, by spine and then ToR.
  std::vector<bool> receivers_;
  std::optional<Wiring> running_;
  std::vector<Footing> ended_;
};

}  // namespace heliostat
