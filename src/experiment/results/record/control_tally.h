#pragma once

#include <optional>

#include "experiment/results/record/guess_tally.h"
#include "experiment/results/summary.h"
#include "protocol/record.h"

namespace heliostat {

// What the controllers and collectors did while the trace played.
class ControlTally {
 public:
  void begin(Time trace_start, Duration span);
  // `before` is the previous record of the same process, or one of zeros from about when it booted.
  void take(NodeId node, const Record& before, const Record& record);
  // A controller was faulted or lost, so an election that follows may have had a reason.
  void note_disturbance() { disturbed_ = true; }

  // The replica that leads in the highest term seen, unless it has since said that it does not.
  [[nodiscard]] std::optional<NodeId> leader() const { return leader_; }
  [[nodiscard]] std::int64_t reports_per_second() const;
  // When a leader last said.
  [[nodiscard]] bool planning_paused() const { return planning_paused_; }
  [[nodiscard]] bool paused_in_run() const { return paused_in_run_; }
  [[nodiscard]] Json to_json() const;

 private:
  void follow_leader(NodeId node, const Record& record);
  // Assumes that a counter grew evenly between two records.
  [[nodiscard]] std::int64_t part_in_span(std::uint64_t growth, Time from, Time to) const;

  Time start_ = kNever;
  Duration span_{};
  std::int64_t reports_ = 0;
  std::int64_t rows_sampled_ = 0;
  std::int64_t rows_old_ = 0;
  GuessTally guesses_;
  std::optional<NodeId> leader_;
  Token term_;
  bool planning_paused_ = false;
  bool paused_in_run_ = false;
  bool disturbed_ = false;
  std::uint64_t term_changes_ = 0;
  std::int64_t needless_elections_ = 0;
};

}  // namespace heliostat
