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

}  // namespace heliostat
