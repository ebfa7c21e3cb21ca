#include "control/planner/adaptive.h"

namespace heliostat::planning {

bool Adaptive::draft(Effort& effort) {
  const std::int64_t slice = board_.fabric().planner.work_per_stage / 3;
  const std::int64_t met = front_.advance(effort);
  idle_.count_needs(effort.now, met);
  effort.urgent = effort.urgent || met > 0;
  if (met >= board_.burst() || front_.behind()) {
    put_off_at_ = std::min(put_off_at_, effort.now);
    effort.resume_at(effort.now);
    if (effort.now < put_off_at_ + board_.flight_time() / 2) return false;
  }
  put_off_at_ = kNever;
  effort.limit = effort.work + slice;
  if (ledger_.margins().update(effort.now)) board_.wake_all();
  idle_.advance(effort);
  if (!ledger_.in_round() && (!auction_.serving() || !board_.findings().idled.empty())) ledger_.begin_round();
  while (!effort.spent() && advise(effort)) {
  }
  effort.resume_at(effort.spent() || front_.behind() ? effort.now
                                                     : std::min({auction_.next_timer(), ledger_.bars_due(),
                                                                 ledger_.margins().next_update()}));
  idle_.count_needs(effort.now, auction_.take_heavy_met());
  idle_.advance(effort);
  return false;
}

// One step, the most pressing first. Returns false if there is none.
bool Adaptive::advise(Effort& effort) {
  Board::Findings& findings = board_.findings();
  const bool booked = !board_.has_news() && findings.changed.empty();
  if (ledger_.in_round()) {
    ledger_.book(effort);
  } else if (!findings.idled.empty()) {
    idle_.take_idled(effort);
  } else if (auction_.serve_next(effort)) {
    return true;
  } else if (ledger_.bars_due() <= effort.now - (booked ? 0s : board_.flight_time() / 2)) {
    ledger_.update_bars(effort);
  } else if (!booked) {
    // The ledger finds the needs that the advisers' own moves have made.
    board_.review(effort);
    findings.needs.clear();
    ledger_.begin_round();
  } else {
    return auction_.trade_next(effort);
  }
  return true;
}

}  // namespace heliostat::planning
