// Sets the hosts' ration by how late the leader's circuits are.
#pragma once

#include <optional>

#include "control/planner/board/move_times.h"
#include "fabric/demand.h"
#include "fabric/fabric.h"
#include "fabric/ration.h"

namespace heliostat::planning {

// A need is late by the time that its row waits for the planner, and by the time that its report and its
// move take beyond what they take under a light load. A burst makes needs late for a moment. If all are late
// for several periods on end, the hosts get credits for as many new pairs as the planner has been serving.
// From then on the credits fall while needs are late, and rise while they are not.
//
// Where circuits are slow for another reason, such as a far leader, the ration only tells the hosts of the
// delay. See journal/rations.md.
class Rationing {
 public:
  // `moves` outlives this.
  Rationing(const Fabric& fabric, const MoveTimes& moves);

  [[nodiscard]] const std::optional<Ration>& ration() const { return ration_; }
  // When that ends, unless needs are late again.
  [[nodiscard]] Time lapses_at() const { return ration_ ? lapses_at_ : kNever; }
  // Whether the hosts are holding pairs back for lack of the leader's time.
  [[nodiscard]] bool sheds(Time now) const { return credits_ > 0 && now < held_back_at_ + 8 * period_; }

  void note_rows(Time heard_at, std::span<const RowView> rows) {
    if (!rows.empty()) oldest_row_ = std::min(oldest_row_, heard_at);
    if ((ration_ || is_new()) && std::ranges::any_of(rows, &RowView::partial)) held_back_at_ = heard_at;
  }
  // A plan has been made. The rows that it left for lack of time have waited since `left_since`, and
  // `needs_wait` is as in Effort.
  void note_plan(Time now, std::int64_t changes, Time left_since, bool needs_wait);
  void set_row_age(Duration age) { row_age_ = age; }  // As in seen::RowAge.
  void plan_took(Duration time) { took_ = time; }
  // While an operator's change waits, rows must name all traffic, since the change is judged by them.
  void withhold(bool withheld) { withheld_ = withheld; }

 private:
  // What the plans of one period have shown.
  struct Tally {
    Time began = kLongAgo;
    Duration least_wait = Duration::max();
    Duration longest_wait{};
    std::int64_t changes = 0;
  };

  [[nodiscard]] bool is_new() const { return tally_.began == kLongAgo; }
  void inherit(Time now);
  void publish(Duration delay);
  void review(Time now);
  void adjust(Duration late_by, std::int64_t served);

  const MoveTimes& moves_;
  std::int64_t tors_;
  Duration flight_;
  Duration period_;
  Duration allowed_;          // So late a need may be.
  Duration light_move_;       // What a report and a move take under a light load.
  Time oldest_row_ = kNever;  // That no plan has seen.
  Time needs_wait_since_ = kNever;
  Duration took_{};
  Duration row_age_{};
  Tally tally_;
  Duration late_by_{};    // In the last period.
  int late_periods_ = 0;  // On end, up to now.
  int slow_periods_ = 0;
  std::int64_t credits_ = 0;  // A second, for all ToRs together. Zero is no limit.
  Time held_back_at_ = kLongAgo;
  Time lapses_at_ = kLongAgo;
  bool withheld_ = false;
  std::optional<Ration> ration_;
};

}  // namespace heliostat::planning
