#include "control/controller/reservations/job_watch.h"

#include "control/controller/live/restart_hold.h"
#include "control/controller/requests/removal_gate.h"
#include "control/controller/requests/request_checks.h"
#include "control/planner/terms/conditions.h"

namespace heliostat {
namespace {

// How soon circuits that found no other spine look again, unless a switch comes back first.
constexpr Duration kMoveRetriedAfter = 1s;
constexpr Duration kShortestSwapRest = 5s;
constexpr Duration kLongestSwapRest = 10min;
constexpr std::size_t kChangesReadPerTurn = 32'768;

bool has_no_move_ahead(const Reservation& job, const Circuit& link) {
  return std::ranges::binary_search(job.wanted(), link) &&
         (job.moving_to.empty() || job.goal.empty() || std::ranges::binary_search(job.goal, link));
}

}  // namespace

// No restart is in the log, but a move that nothing else explains shows that an earlier leader knew of one.
JobWatch::JobWatch(const LeaderView& view, Time now)
    : view_(view), all_(view.state.reservations()), scheduled_(view.site.fabric) {
  if (view.state.has_just_grown()) patient_until_ = now + planning::longest_restart(view.site.fabric.control);
  for (const Reservation& job : all_.standing()) {
    // Nor does the log say when a swap was undone.
    const auto is_built = [&](const Circuit& circuit) { return view.state.wiring().has(circuit); };
    if (job.moving_to.empty() && !job.displaces.empty() && !std::ranges::all_of(job.circuits, is_built))
      findings_[job.job].went_back_at = now;
    if (job.moving_to.empty() || !job.goal.empty() || job.is_rearranging() || view.state.facts().schedule)
      continue;
    for (const Circuit& old : links_only_in(view.site.fabric, job.circuits, job.moving_to)) {
      if (!is_leaving(old)) note_restart(now, old.spine);
    }
  }
}

bool JobWatch::read_schedule() {
  const std::optional<RunningSchedule>& running = view_.state.facts().schedule;
  const bool matters = view_.state.schedule_runs() && !all_.standing().empty();
  const RequestId id = matters ? view_.state.facts().last_schedule : RequestId();
  const bool is_another = std::exchange(schedule_, id) != id;
  if (is_another) {
    scheduled_.clear();
    steps_read_ = 0;
  }
  if (matters && (is_another || (running && steps_read_ < running->next_step))) read_waiting_steps();
  if (!running || !matters) return is_another;
  const StepList& steps = running->schedule.steps;
  steps_read_ = std::max<std::size_t>(steps_read_, running->next_step);
  for (std::size_t changes = 0; steps_read_ < steps.size() && changes < kChangesReadPerTurn; ++steps_read_) {
    scheduled_.add(steps[steps_read_]);
    changes += 1 + steps[steps_read_].stage.changes.size();
  }
  return is_another;
}

void JobWatch::read_waiting_steps() {
  ScheduleStep waiting;
  for (const auto& [change, step, progress] : view_.state.intents().open()) {
    if (view_.state.intents().waits(change.spine, change.src)) waiting.stage.changes.push_back(change);
  }
  scheduled_.add(waiting);
}

void JobWatch::note_restart(Time now, SpineId spine) {
  if (view_.state.steers(spine)) restarts_[spine] = {view_.state.spine(spine).boot, now};
}

// A restart is over once the switch serves again, or if it never began. One that takes too long is a fault.
void JobWatch::forget_restarts(Time now) {
  std::erase_if(restarts_, [&](const auto& entry) {
    const auto& [spine, restart] = entry;
    const Time begun_by = restart.asked_at + RestartHold::kLasts;
    if (view_.switches.usable(spine)) return now >= begun_by || view_.state.spine(spine).boot != restart.boot;
    return now >= begun_by + planning::longest_restart(view_.site.fabric.control);
  });
}

void JobWatch::note_returns(Time now) {
  for (const SpineId spine : view_.state.wiring().spines()) {
    if (!view_.switches.usable(spine)) {
      away_.insert(spine);
    } else if (away_.erase(spine) > 0) {
      returned_at_ = now;
    }
  }
}

bool JobWatch::is_lit(const Circuit& link) const {
  return view_.switches.lit(link) &&
         (!view_.site.fabric.demand_aware.duplex || view_.switches.lit({link.spine, link.dst, link.src}));
}

// Of a dark circuit. Only the search can tell whether one beside a failed fibre has another, and it leaves
// the circuit where it is if that is best.
bool JobWatch::is_beyond_waiting(const Circuit& link) const {
  if (restarts_.contains(link.spine)) return false;
  if (!view_.can_light(link)) return true;
  if (view_.state.wiring().has(link)) return false;
  const Cabling& cabling = view_.site.cabling;
  const auto crosses = [&](const FailedFibres& failed) {
    return failed.bundle == cabling.bundle(link) ||
           (view_.site.fabric.demand_aware.duplex &&
            failed.bundle == cabling.bundle(link.spine, link.dst, link.src));
  };
  return view_.state.facts().drains.covering(cabling, link) ||
         std::ranges::any_of(view_.switches.failed_fibres(link.spine), crosses);
}

bool JobWatch::is_leaving(const Circuit& link) const {
  return restarts_.contains(link.spine) || scheduled_.disturbs(link) ||
         view_.state.facts().drains.covering(view_.site.cabling, link);
}

bool JobWatch::has_any_leaving(const Reservation& job) const {
  return std::ranges::any_of(job.circuits, [&](const Circuit& circuit) { return is_leaving(circuit); });
}

// Only a circuit that was not in trouble before is news.
void JobWatch::Trouble::renew(std::vector<Circuit> now, bool lacks) {
  if (!stands || !std::ranges::includes(circuits, now)) *this = {};
  circuits = std::move(now);
  stands = lacks || !circuits.empty();
}

void JobWatch::judge(Time now, const Reservation& job, Findings& findings) const {
  const auto before = std::exchange(findings.dark_since, {});
  std::vector<Circuit> broken;
  std::vector<Circuit> leaving;
  const bool swaps = job.is_rearranging();
  for (const Circuit& link : first_halves(view_.site.fabric, job.held())) {
    bool is_broken = false;
    bool is_held_up = false;
    if (!is_lit(link)) {
      const auto known = std::ranges::lower_bound(before, std::pair(link, Time::min()));
      const Time since = known != before.end() && known->first == link ? known->second : now;
      findings.dark_since.emplace_back(link, since);
      // A new leader has heard every switch that works within two heartbeats.
      is_broken = now >= std::max(since + 2 * view_.site.fabric.control.heartbeat(), patient_until_) &&
                  is_beyond_waiting(link);
      // Another spine may have room by now. A move that is forced has gone ahead before this.
      is_held_up = now >= since + 2 * kBlockedAfter && !swaps && !view_.state.wiring().has(link) &&
                   !std::ranges::binary_search(job.circuits, link);
    }
    if (is_broken && std::ranges::binary_search(job.circuits, link)) {
      broken.push_back(link);
    } else if ((is_broken || is_held_up || is_leaving(link)) && has_no_move_ahead(job, link)) {
      leaving.push_back(link);
    }
  }
  findings.broken.renew(std::move(broken), job.lacks > 0);
  findings.leaving.renew(std::move(leaving), false);
}

// Each old circuit is given up once a new one of its pair is lit, and is kept if it need not leave after all.
// Where the new ones need the ports of the old, the move ends only as a whole.
std::optional<Reservation> JobWatch::after_ended_moves(const Reservation& job) const {
  const Fabric& fabric = view_.site.fabric;
  std::vector<Circuit> old = links_only_in(fabric, job.circuits, job.moving_to);
  std::vector<Circuit> fresh = links_only_in(fabric, job.moving_to, job.circuits);
  if (std::ranges::all_of(fresh, [&](const Circuit& link) { return is_lit(link); })) return job.arrived();
  if (job.is_rearranging()) return std::nullopt;
  std::ranges::stable_sort(
      old, {}, [&](const Circuit& link) { return std::tuple(link.src, link.dst, !is_leaving(link)); });
  std::ranges::stable_sort(
      fresh, {}, [&](const Circuit& link) { return std::tuple(link.src, link.dst, !is_lit(link)); });
  const bool makes_way = !job.goal.empty() && has_any_leaving(job);
  bool any_ended = false;
  for (std::size_t each = 0; each < std::min(old.size(), fresh.size()); ++each) {
    if (is_lit(fresh[each])) old[each] = fresh[each];
    if (!makes_way && !is_leaving(old[each])) fresh[each] = old[each];
    any_ended |= old[each] == fresh[each];
  }
  if (!any_ended) return std::nullopt;
  std::vector<Circuit> unmoved;
  std::ranges::set_intersection(job.circuits, job.moving_to, std::back_inserter(unmoved));
  for (const Circuit& link : first_halves(fabric, unmoved)) {
    old.push_back(link);
    fresh.push_back(link);
  }
  Reservation after = job;
  after.circuits = both_halves(fabric, std::move(old));
  after.moving_to = both_halves(fabric, std::move(fresh));
  if (after.moving_to == after.circuits) after.moving_to.clear();
  if (!makes_way) after.goal.clear();
  return after;
}

std::ptrdiff_t JobWatch::unbuilt_in(const Reservation& job) const {
  return std::ranges::count_if(job.moving_to,
                               [&](const Circuit& each) { return !view_.state.wiring().has(each); });
}

bool JobWatch::may_go_back(const Reservation& job) const {
  return job.is_rearranging() && unbuilt_in(job) > 0 && !is_on(forced_, job.circuits);
}

// Its old circuits are forced after a second, and then have as long again to light.
bool JobWatch::is_going_back(Time now, const Reservation& job) const {
  const auto found = findings_.find(job.job);
  return found != findings_.end() && now < found->second.went_back_at + (2 * kBlockedAfter) &&
         !std::ranges::all_of(job.circuits, [&](const Circuit& each) { return view_.switches.lit(each); });
}

bool JobWatch::closes_way_back(Time now, const SetDrained& drain) const {
  if (!drain.drained || all_.standing().empty()) return false;
  const DrainSet parts = drain.parts().without(view_.state.facts().drains);
  return std::ranges::any_of(all_.standing(), [&](const Reservation& job) {
    return (may_go_back(job) || is_going_back(now, job)) && is_on(parts, job.circuits);
  });
}

// A swap of the job's own circuits leaves it dark until the last is lit, and other traffic may hold that up
// for good. So the job goes back. Each try costs it light, so it waits longer before each. Its old ports are
// kept for it, but another job may have had to take a fibre. It has then lost a circuit as by a fault.
std::optional<Reservation> JobWatch::after_stuck_swap(Time now, const Reservation& job, Swap& swap) const {
  const std::ptrdiff_t unbuilt = unbuilt_in(job);
  if (std::exchange(swap.unbuilt, unbuilt) != unbuilt || !may_go_back(job)) swap.progress_at = now;
  if (now < swap.progress_at + kBlockedAfter) return std::nullopt;
  FibreCount others(view_.site);
  others.add(view_.state.locked());
  others.remove(job.held());
  others.add(view_.state.facts().pins);
  for (const Circuit& old : first_halves(view_.site.fabric, job.circuits)) {
    if (!others.wiring().has(old) && !others.has_room_for(old)) return job.arrived();
    others.apply({old.spine, old.src, old.dst});
  }
  swap.rest = std::clamp(2 * swap.rest, kShortestSwapRest, kLongestSwapRest);
  swap.retry_at = now + swap.rest;
  Reservation back = job;
  back.displaces =
      both_halves(view_.site.fabric, links_only_in(view_.site.fabric, job.moving_to, job.circuits));
  back.moving_to.clear();
  return back;
}

ReservationBook JobWatch::look(Time now) {
  forget_restarts(now);
  note_returns(now);
  ReservationBook change;
  std::map<std::string, Findings> before = std::exchange(findings_, {});
  for (const Reservation& job : all_.standing()) {
    findings_.insert(before.extract(job.job));
    Findings& findings = findings_[job.job];
    judge(now, job, findings);
    if (!job.is_rearranging()) findings.swap.unbuilt = 0;
    if (job.moving_to.empty() && !findings.leaving.stands) findings.swap = {};
    if (job.moving_to.empty()) continue;
    std::optional<Reservation> after = after_ended_moves(job);
    if (!after && !job.is_rearranging() && breaks_pause(view_.state, job)) after = job.at_rest();
    // Going back takes ports, so one job does it at a time.
    if (!after && job.is_rearranging() && change.empty()) {
      after = after_stuck_swap(now, job, findings.swap);
      if (after) findings.went_back_at = now;
    }
    if (after) change.standing.push_back(*std::move(after));
  }
  return change;
}

std::unique_ptr<SpineSearch> JobWatch::search(Time now, bool again) {
  for (const MoveCause cause : {MoveCause::kFault, MoveCause::kPlanned}) {
    const auto kind = cause == MoveCause::kFault ? &Findings::broken : &Findings::leaving;
    std::vector<JobMove> moves;
    for (const Reservation& job : all_.standing()) {
      const Trouble& trouble = findings_[job.job].*kind;
      const Time due = returned_at_ > trouble.searched_at ? trouble.rested_at : trouble.retry_at;
      if (!trouble.stands || trouble.tried != again || now < due) continue;
      // A fault overtakes a planned move, which begins anew afterwards.
      JobMove& move = moves.emplace_back(cause == MoveCause::kFault ? job.at_rest() : job, job.held());
      move.may_rearrange = cause == MoveCause::kFault || now >= findings_[job.job].swap.retry_at ||
                           is_on(forced_, job.circuits);
      std::ranges::set_intersection(trouble.circuits, move.job.wanted(), std::back_inserter(move.leaving));
    }
    if (moves.empty()) continue;
    searched_.clear();
    for (const JobMove& move : moves) searched_.push_back(move.job.job);
    searched_for_ = kind;
    search_began_ = now;
    DrainSet closed = view_.state.facts().drains;
    for (const SpineId spine : restarts_ | std::views::keys) {
      if (cause == MoveCause::kPlanned) closed.set({.spine = spine}, true);
    }
    return move_search(view_, scheduled_, std::move(closed), std::move(moves), cause, again);
  }
  return nullptr;
}

// Hopeless searches take no more than a tenth of the leader's time.
void JobWatch::search_ended(Time now) {
  for (const std::string& job : std::exchange(searched_, {})) {
    Trouble& trouble = findings_[job].*searched_for_;
    if (!std::exchange(trouble.tried, true)) continue;
    trouble.searched_at = search_began_;
    trouble.rested_at = now + 10 * (now - search_began_);
    trouble.retry_at = std::max(now + kMoveRetriedAfter, trouble.rested_at);
  }
}

bool JobWatch::is_on(const DrainSet& parts, std::span<const Circuit> circuits) const {
  return !parts.empty() && std::ranges::any_of(circuits, [&](const Circuit& circuit) {
    return parts.covering(view_.site.cabling, circuit).has_value();
  });
}

bool JobWatch::is_moved_by(const SetDrained& drain) const {
  if (!drain.drained || all_.standing().empty()) return false;
  const DrainSet parts = drain.parts();
  return std::ranges::any_of(all_.standing(),
                             [&](const Reservation& job) { return is_bound_for(parts, job); });
}

bool JobWatch::is_bound_for(const DrainSet& parts, const Reservation& job) const {
  return is_on(parts, job.wanted()) || is_on(parts, job.goal);
}

std::unique_ptr<SpineSearch> JobWatch::drain_search(const SetDrained& drain) const {
  const DrainSet parts = drain.parts();
  std::vector<JobMove> moves;
  for (const Reservation& job : all_.standing()) {
    if (!is_bound_for(parts, job)) continue;
    JobMove& move = moves.emplace_back(job, job.held(), first_halves(view_.site.fabric, job.wanted()));
    // Those that an earlier drain has yet to move must still have somewhere to go.
    std::erase_if(move.leaving, [&](const Circuit& link) {
      const bool goes_later = !job.goal.empty() && !std::ranges::binary_search(job.goal, link) &&
                              view_.state.facts().drains.covering(view_.site.cabling, link);
      return !goes_later && !parts.covering(view_.site.cabling, link);
    });
  }
  DrainSet closed = view_.state.facts().drains;
  closed.add(parts);
  return move_search(view_, scheduled_, std::move(closed), std::move(moves), MoveCause::kDrain, true);
}

}  // namespace heliostat
