#include "experiment/results/record/control_tally.h"

#include "experiment/results/distribution.h"
#include "protocol/generation.h"

namespace heliostat {

void ControlTally::begin(Time trace_start, Duration span) {
  start_ = trace_start;
  span_ = span;
}

void ControlTally::take(NodeId node, const Record& before, const Record& record) {
  const auto in_span = [&](std::uint64_t growth) { return part_in_span(growth, before.as_of, record.as_of); };
  if (node.role == Role::kCollector) {
    reports_ += in_span(record.reports_taken - before.reports_taken);
    return;
  }
  rows_sampled_ += in_span(record.row_ages.sampled - before.row_ages.sampled);
  rows_old_ += in_span(record.row_ages.over_three_periods - before.row_ages.over_three_periods);
  guesses_.take(node, record, record.as_of >= start_);
  follow_leader(node, record);
}

void ControlTally::follow_leader(NodeId node, const Record& record) {
  if (!record.leading && leader_ == node) leader_.reset();
  if (!record.leading || record.term < term_) return;
  if (record.term > term_ && record.as_of >= start_) {
    term_changes_ += std::max<std::int64_t>(1, std::int64_t{term_count(record.term)} - term_count(term_));
    needless_elections_ += std::exchange(disturbed_, false) ? 0 : 1;
  }
  leader_ = node;
  term_ = record.term;
  planning_paused_ = record.planning_paused;
  paused_in_run_ |= planning_paused_ && record.as_of >= start_;
}

std::int64_t ControlTally::part_in_span(std::uint64_t growth, Time from, Time to) const {
  if (to <= start_ || from >= start_ + span_) return 0;
  if (to <= from) return static_cast<std::int64_t>(growth);
  const Duration shared = std::min(to, start_ + span_) - std::max(from, start_);
  return mul_div(static_cast<std::int64_t>(growth), shared.count(), (to - from).count());
}

std::int64_t ControlTally::reports_per_second() const {
  return mul_div(reports_, Duration(1s).count(), span_.count());
}

Json ControlTally::to_json() const {
  return {{"fresh_row_share", ratio(rows_sampled_ - rows_old_, rows_sampled_)},
          {"term_changes", term_changes_},
          {"needless_elections", needless_elections_},
          {"guesses", {{"circuits_lit", 0}, {"sources", guesses_.to_json()}}}};
}

}  // namespace heliostat
