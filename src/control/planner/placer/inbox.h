// What the board has yet to hear of: rows, other news, and the placer's stages.
#pragma once

#include <deque>
#include <variant>

#include "control/planner/planner.h"
#include "control/planner/terms/terms.h"

namespace heliostat::planning {

// A circuit that the placer has staged.
struct Placed {
  CrossConnect circuit;
  std::int16_t worth = 0;
  bool swaps = false;  // The next one is the circuit that this one displaces, on another spine.
};

// Keeps its entries in order, and in pieces that take the board some tens of microseconds each.
class Inbox {
 public:
  struct Rows {
    Time heard_at;
    std::span<const RowView> rows;
  };
  // All or part of a stage.
  struct Circuits {
    Time staged_at;
    std::span<const Placed> circuits;
  };
  using Entry = std::variant<Rows, Circuits, Observation>;

  // Touches the memory for a burst in so many ToRs, which then takes no page faults.
  explicit Inbox(std::size_t tors);

  [[nodiscard]] bool empty() const { return pieces_.empty(); }
  [[nodiscard]] bool is_full() const;
  // All since it was last empty, whether or not they have been taken.
  [[nodiscard]] const DemandRows& rows() const { return rows_; }
  // That have not been taken.
  [[nodiscard]] std::int64_t circuits() const { return std::ssize(circuits_) - circuits_taken_; }

  void add(Time now, std::span<const RowView> rows);
  void add(Time now, std::span<const Placed> stage);
  void add(Observation observation) { pieces_.emplace_back(std::move(observation)); }
  // The oldest piece. Its spans are valid until the next change.
  Entry take();
  // Call when it is empty, to use its memory again.
  void clear();

 private:
  struct RowsUntil {
    Time at;
    std::size_t end = 0;
  };
  struct CircuitsUntil {
    Time at;
    std::ptrdiff_t end = 0;
  };

  std::size_t tors_;
  std::deque<std::variant<RowsUntil, CircuitsUntil, Observation>> pieces_;
  DemandRows rows_;
  std::vector<Placed> circuits_;
  std::size_t rows_taken_ = 0;
  std::ptrdiff_t circuits_taken_ = 0;
  std::vector<RowView> views_;  // Scratch.
};

}  // namespace heliostat::planning
