// The rows of a trace that wait for each other.
#pragma once

#include <map>
#include <optional>

#include "formats/jobs/collective.h"

namespace heliostat {

inline constexpr std::size_t kMaxJobSteps = 1 << 24;
inline constexpr std::size_t kMaxJobWaits = 1 << 27;
inline constexpr std::uint64_t kMaxJobFlows = 1 << 30;

using StepIndex = std::uint32_t;

// One row. That of a collective has no ToRs of its own, and its bytes are the collective's buffer.
struct JobStep {
  TraceRow row;
  Duration delay{};
  std::uint32_t group = 0;
  std::optional<Collective> collective;
  bool announced = false;

  [[nodiscard]] bool sends() const { return row.bytes > Bytes() && (collective || row.src != row.dst); }
};

// Has no cycle. Thread-safe.
class JobGraph {
 public:
  class Builder;

  [[nodiscard]] std::span<const JobStep> steps() const { return steps_; }
  [[nodiscard]] const TorGroup& group_of(const JobStep& step) const { return groups_[step.group]; }
  // Both rise, with no repeats.
  [[nodiscard]] std::span<const StepIndex> awaited_by(StepIndex step) const { return awaited_.of(step); }
  [[nodiscard]] std::span<const StepIndex> waiters_of(StepIndex step) const { return waiters_.of(step); }
  // When each step would start if flows took no time. A time beyond kMaxTraceLength is cut to just beyond it.
  [[nodiscard]] std::vector<Duration> earliest_starts() const;
  // The ordinary rows that the step comes to, if it begins at `start`.
  void for_each_row(const JobStep& step, Duration start,
                    const std::function<void(const TraceRow&)>& visit) const;
  // Adds the step's traffic, as if it began at `start`. An error names the cause only.
  Result<> count(const JobStep& step, Duration start, TraceTotals& totals) const;

  void set_bytes(StepIndex step, Bytes bytes) { steps_[step].row.bytes = bytes; }

 private:
  struct Lists {
    std::vector<std::uint32_t> begins;
    std::vector<StepIndex> items;

    // Each pair is a step and an item of its list. Reorders them.
    static Lists from(std::vector<std::pair<StepIndex, StepIndex>>& pairs, std::size_t steps);
    [[nodiscard]] std::span<const StepIndex> of(StepIndex step) const {
      return std::span(items).subspan(begins[step], begins[step + 1] - begins[step]);
    }
  };

  std::vector<JobStep> steps_;
  std::vector<TorGroup> groups_;
  Lists awaited_;
  Lists waiters_;
  std::vector<StepIndex> order_;  // Each step comes after all that it waits for.
};

// Errors name the cause only.
class JobGraph::Builder {
 public:
  Result<StepIndex> add(const JobStep& step);
  // Both must have been added by finish().
  Result<> wait(StepIndex waiter, StepIndex awaited);
  std::uint32_t number_of(const TorGroup& group);
  [[nodiscard]] std::span<JobStep> steps() { return graph_.steps_; }

  // Call it once. Fails with a cycle, from its first step on, in which each step waits for the next. The
  // steps can then still be read.
  std::expected<JobGraph, std::vector<StepIndex>> finish();

 private:
  JobGraph graph_;
  std::vector<std::pair<StepIndex, StepIndex>> waits_;
  std::map<TorGroup, std::uint32_t> group_numbers_;
};

}  // namespace heliostat
