#pragma once

#include <functional>
#include <limits>

#include "control/planner/planner.h"

namespace heliostat {

// A planner's inputs that need no answer, in the order given.
class PlannerNews {
 public:
  using Input = std::function<void(Planner&)>;
  static constexpr std::size_t kAllRows = std::numeric_limits<std::uint32_t>::max();

  [[nodiscard]] std::size_t size() const { return rows() + inputs_.size() - given_inputs_; }
  [[nodiscard]] std::size_t rows() const { return rows_.size() - given_rows_; }

  // Touches the memory too, so that filling it takes no page faults.
  void make_room(std::size_t rows);

  void add(Input input) { inputs_.emplace_back(rows_.size(), std::move(input)); }
  void add(Time now, std::span<const RowView> rows);

  // Keeps only the last row of each of the `tors`, in its place among the inputs.
  void drop_outdated_rows(std::size_t tors);

  // Keeps what comes after about `most_rows` rows for the next call.
  void move_into(Planner& planner, std::size_t most_rows = kAllRows);

 private:
  void clear();

  std::vector<std::pair<std::size_t, Input>> inputs_;  // Each comes after so many of the rows.
  DemandRows rows_;
  Time heard_at_;
  std::size_t given_rows_ = 0;
  std::size_t given_inputs_ = 0;
  std::vector<RowView> views_;  // Scratch.
};

// Says how many of the waiting rows a planner takes in one turn.
//
// A burst goes in slices, so that one stage commits while the next is planned. But each turn also has costs
// that do not depend on its rows, and steady traffic may bring more than a slice in that time. The queue
// would then grow for ever. So once it has outlasted a burst, each turn takes all of it.
// See journal/a-standing-queue.md.
class RowSlices {
 public:
  // These take about as long to plan as a stage takes to commit.
  static constexpr std::size_t kRows = 1024;

  explicit RowSlices(const Fabric& fabric) : longest_burst_(fabric.flight_time() / 2) {}

  // Call at the start of each turn.
  std::size_t most_rows(Time now, std::size_t waiting) {
    queued_since_ = waiting <= kRows ? kNever : std::min(queued_since_, now);
    return queued_since_ < now - longest_burst_ ? PlannerNews::kAllRows : kRows;
  }

 private:
  Duration longest_burst_;
  Time queued_since_ = kNever;  // Every turn since then has found more than a slice.
};

}  // namespace heliostat
