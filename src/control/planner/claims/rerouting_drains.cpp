#include "control/planner/claims/rerouting_drains.h"

namespace heliostat::planning {
namespace {

constexpr int kWindowsAtPeak = 3;

bool is_out(const WorkingFabric& working, const Drain& part) {
  const Outages& outages = working.outages();
  if (!part.spine) return part.tor && outages.down(*part.tor);
  return outages.down(*part.spine) ||
         (part.tor && (outages.down(*part.tor) || outages.bars(*part.spine, *part.tor, *part.tor)));
}

bool hears_any(const Conditions& conditions) {
  return conditions.tors_unheard + conditions.tors_gone < conditions.freshness.size();
}

}  // namespace

void ReroutingDrains::set(Time now, Time asked_at, const DrainSet& drains, const RoomWaits& waits) {
  if (waits_.empty()) {
    drops_ = DropWatch(window_);
    pause_ = {};
    next_trial_ = next_look_ = kLongAgo;
  }
  if (!waits.on_trial.without(waits_.on_trial).empty()) {
    drops_.trial_began(now);
    begin_watch();
  }
  waits_ = waits;
  ordered_ = drains.without(waits.awaited);
  verdict_ = {};
  std::erase_if(waiting_, [&](const auto& each) { return !waits.has(each.first); });
  oldest_wait_ = kNever;
  for (const Drain& part : drains.parts) {
    if (!waits.has(part)) continue;
    const Waiting fresh{now, asked_at, part.tor && board_.conditions().stale(*part.tor)};
    oldest_wait_ = std::min(oldest_wait_, waiting_.try_emplace(part, fresh).first->second.asked_at);
  }
}

void ReroutingDrains::take_over(Time now, const DrainSet& drains, const ReroutingDrains& planners) {
  waiting_ = planners.waiting_;
  set(now, kLongAgo, drains, planners.waits_);
}

void ReroutingDrains::begin_watch() {
  watched_ = {};
  queues_ = {};
  proven_at_ = kNever;
  at_peak_ = IdVector<TorId, Duration>(board_.fabric().tors);
}

// An outage that begins during the wait does not end it. Hosts take a while to notice a silent spine.
bool ReroutingDrains::was_dead_already(Time now, const Drain& part) const {
  const Waiting& waiting = waiting_.at(part);
  if (waiting.asked_at == kLongAgo) return false;  // This planner cannot tell which came first.
  return waiting.was_silent || now <= waiting.since + board_.fabric().control.quiet_after;
}

void ReroutingDrains::look(Effort& effort) {
  constexpr std::int64_t kRestPerLook = 8;  // Times its own work.
  const Time now = effort.now;
  if (now < next_look_) return effort.resume_at(next_look_);
  board_.review(effort);
  ledger_.catch_up(effort);
  DrainSet dead = waits_.awaited;
  const WorkingFabric& working = outlook_.suppose(ordered_);
  std::erase_if(dead.parts, [&](const Drain& part) { return !is_out(working, part); });
  const bool all_well = dead.empty() && board_.parts().settled() && !peaks_.any_frozen();
  std::erase_if(dead.parts, [&](const Drain& part) { return !was_dead_already(now, part); });
  verdict_ = {std::move(dead), RoomState::kFound};
  if (verdict_.parts.empty() && knows_all_peaks() && hears_any(board_.conditions())) {
    const std::vector<Drain>& parts = waits_.awaited.parts;
    judge(now, waits_.awaited, all_well);
    if (verdict_.parts.empty() && parts.size() > 1) judge(now, {{parts[turn_++ % parts.size()]}}, all_well);
  }
  const std::int64_t work = outlook_.take_work() + peaks_.take_work();
  effort.work += work;
  next_look_ = now + (kRestPerLook * work * kTimePerWork);
  if (verdict_.parts.empty()) effort.resume_at(next_look_ += board_.fabric().control.report_period);
}

// No such drain is safe until every silent ToR is back or drained, so none is taken for dead here. The
// estimate has no peaks for a ToR that other changes take for dead.
bool ReroutingDrains::is_left_out(TorId tor) const {
  return !peaks_.keeps_peaks(tor) && !board_.parts().closed().has({.tor = tor});
}

// A replica that has just started knows nothing of a sender that it has yet to hear.
bool ReroutingDrains::knows_all_peaks() {
  if (peaks_.misses_traffic([&](TorId tor) { return is_left_out(tor); })) return false;
  const DrainSet& closed = board_.parts().closed();
  return peaks_.is_complete() && std::ranges::all_of(board_.rows().ids(), [&](TorId src) {
           return peaks_.is_known(src) || closed.has({.tor = src});
         });
}

// Whether other pairs' circuits relay as the estimate has it, only a trial shows. And a fault can make room,
// as routes then differ, so the traffic must also fit once that is over.
bool ReroutingDrains::fits_twice(const DrainSet& closed) {
  const auto fits = [&] {
    return outlook_.shortfall([](CrossConnect) { return true; },
                              {.traffic_percent = 200, .spare_percent = 0}) == Rate();
  };
  outlook_.suppose(closed);
  if (!fits()) return false;
  outlook_.suppose_mended(closed);
  return board_.parts().faults().empty() || fits();
}

bool ReroutingDrains::overflows_once_mended(const DrainSet& closed) {
  if (board_.parts().faults().empty()) return false;
  outlook_.suppose_mended(closed);
  return outlook_.shortfall([](CrossConnect) { return true; }) > Rate();
}

void ReroutingDrains::judge(Time now, const DrainSet& parts, bool all_well) {
  const Outlook::CountsOn all = [](CrossConnect) { return true; };
  DrainSet closed = ordered_;
  closed.add(parts);
  outlook_.suppose(closed);
  const Rate pressure = outlook_.shortfall(all, {.traffic_percent = 200});
  if (pressure == Rate() && fits_twice(closed)) {
    verdict_ = {parts, RoomState::kFound};
    return;
  }
  // The policy has the first turn, and the collectors pass on the small changes that they had held back.
  const Duration first_turn = (3 * board_.flight_time()) + (3 * board_.fabric().control.report_period);
  // The pressure moves with the policy's circuits, so only less than its least since a failure is news.
  for (const Drain& part : parts.parts) {
    std::optional<Rate>& failed_at = waiting_.at(part).failed_at;
    if (failed_at && now < next_trial_ && parts == waits_.awaited) failed_at = std::min(*failed_at, pressure);
  }
  const auto is_due = [&](const Drain& part) {
    const Waiting& waiting = waiting_.at(part);
    return now >= waiting.since + first_turn &&
           (!waiting.failed_at || pressure < *waiting.failed_at * 7 / 8 || drops_.drops_anyway());
  };
  if (now < next_trial_ || !drops_.ready() || !std::ranges::all_of(parts.parts, is_due)) return;
  outlook_.suppose(closed);
  if (const Rate without = outlook_.shortfall(all); without > Rate()) {
    outlook_.suppose(ordered_);
    const Rate with = outlook_.shortfall(all);
    // Past peaks that do not fit even with the parts say nothing: they may be of flows, which only slow down.
    const bool steady =
        std::ranges::all_of(board_.rows().ids(), [&](TorId src) { return is_near_peak(src); });
    // Heavy drops elsewhere excuse no new ones, and would hide them from a trial.
    const Rate error = std::min(with, board_.fabric().link) / 32;
    if (!all_well || with == Rate() || (steady && without > with + error)) return;
  } else if (overflows_once_mended(closed)) {
    return;
  }
  pressure_ = pressure;
  verdict_ = {parts, RoomState::kOnTrial};
}

void ReroutingDrains::hear(Time now, const TrialNews& news, bool weighs_traffic) {
  if (waits_.empty()) return;
  const Overflow& overflow = news.overflow;
  drops_.doubt_until(faults_.unsettled_until());
  drops_.note(now, overflow);
  // A leader that was held up has not watched meanwhile.
  const Duration time =
      now - std::max(std::exchange(heard_at_, now), now - (2 * board_.fabric().control.report_period));
  if (waits_.on_trial.empty() || !verdict_.parts.empty()) return;
  if (drops_.drops_more()) return fail(now);
  // A host that does not follow the trial uses the parts, which empties the queues that may have been
  // filling.
  if (news.hosts_behind) return begin_watch();
  if (!hears_any(board_.conditions()) || overflow.lingers) return;
  const auto may_return = [&](TorId tor) {
    return is_left_out(tor) || (peaks_.keeps_peaks(tor) && !ordered_.has({.tor = tor}));
  };
  if (peaks_.misses_traffic(may_return)) return;
  // An outage that began during the wait may soon end, and the routes would then be others. However long it
  // lasts, its own drops may hide the trial's.
  if (faults_.disturbed_at() > oldest_wait_ && !board_.parts().faults().empty() &&
      (now < faults_.unsettled_until() || drops_.drops_anyway()))
    return;
  watched_ += time;
  const bool loaded = weighs_traffic && has_seen_peaks(time);
  queues_.count({.time = time,
                 .grow = drops_.queues_grow(),
                 .weighed = weighs_traffic,
                 .at_peak = weighs_traffic && peaks_.all_send_at_peak()},
                window_);
  if ((loaded && queues_.has_settled()) || watched_ >= window_ + peaks_.span())
    proven_at_ = std::min(proven_at_, now);
  if (now - overflow.age >= proven_at_) verdict_ = {waits_.on_trial, RoomState::kFound};
}

bool ReroutingDrains::is_near_peak(TorId src) const {
  const auto total = [](const Row& row) { return row.named_rate() + Rate(row.remainder); };
  const Rate sent = board_.conditions().stale(src) ? Rate() : total(board_.row(src));
  return sent >= total(peaks_.offered().rows[src]) * 7 / 8;
}

// A pause shows nothing of what the peak would do. These paths also carry each burst until its circuits are
// lit, so the trial lasts long enough to see one begin.
bool ReroutingDrains::has_seen_peaks(Duration time) {
  peaks_.refresh();
  bool seen = peaks_.is_complete();
  for (const TorId src : at_peak_.ids()) {
    if (is_near_peak(src)) at_peak_[src] += time;
    seen = seen && at_peak_[src] >= kWindowsAtPeak * window_;
  }
  return seen;
}

void ReroutingDrains::fail(Time now) {
  constexpr Duration kLongestPause = 10min;
  drops_.trial_failed(now);
  for (const Drain& part : waits_.on_trial.parts) waiting_.at(part).failed_at = pressure_;
  pause_ = std::min(std::max(2 * pause_, peaks_.span()), kLongestPause);
  next_trial_ = now + pause_;
  verdict_ = {waits_.on_trial, RoomState::kAwaited};
}

}  // namespace heliostat::planning
