#include "control/planner/claims/drained_ports.h"

#include <map>

namespace heliostat::planning {
namespace {

constexpr int kFlightsToLight = 3;  // A circuit that takes longer is stuck, and no drain waits for it.

}  // namespace

void DrainedPorts::set(Time now, Time asked_at, const DrainSet& drains, std::optional<SpineId> restarting) {
  const std::size_t tors = board_.fabric().tors;
  const auto needs = [&](SpineId spine, SwitchPort port, DeviceId device) {
    return board_.ports().bundles()->cabling().needs(spine, port, device);
  };
  IdVector<Side, SpineSet> drained(2 * tors);
  for (const auto& [spine, tor, device] : drains.parts) {
    if (spine && board_.fabric().kind_of(*spine) != SpineKind::kDemandAware) continue;
    if (device && board_.ports().bundles() == nullptr) continue;  // The log is from another cabling.
    const SpineSet spines = spine ? only(board_.draft().index_of(*spine)) : board_.all_spines();
    for (const TorId each : id_range<TorId>(tor ? tor->value : 0, tor ? tor->value + 1U : tors)) {
      if (!device || needs(spine.value(), {each, false}, *device)) drained[sender(each)] |= spines;
      if (!device || needs(spine.value(), {each, true}, *device)) drained[receiver(each)] |= spines;
    }
  }
  std::map<CrossConnect, Leaving> known;
  for (const Leaving& leaving : std::exchange(leaving_, {})) known[leaving.circuit] = leaving;
  const std::size_t known_before = known.size();
  for (const TorId src : id_range<TorId>(0, tors)) {
    for_each_spine(board_.all_spines() & ~board_.ports().empty(sender(src)), [&](Spine spine) {
      const TorId dst = board_.ports().peer(sender(src), spine);
      const CrossConnect circuit{spine, src, dst};
      if (!holds(drained[sender(src)] | drained[receiver(dst)], spine)) return;
      // One that is still dark carries nothing, and nothing new is built on a drained port.
      const bool dark = !board_.lit(circuit);
      if (dark && !is_counted_on(now, circuit)) return board_.connect({spine, src, kNoTor});
      if (board_.ports().duplex() && dst < src) return;  // The other half stands for the link.
      leaving_.push_back(known.try_emplace(circuit, circuit, now, asked_at).first->second);
      if (dark) leaving_.back().lights_by = now + kFlightsToLight * board_.flight_time();
    });
  }
  DrainSet closed = drains;
  if (restarting) closed.set({.spine = restarting}, true);
  const bool steered = restarting && board_.fabric().kind_of(*restarting) == SpineKind::kDemandAware;
  board_.set_restarting(steered ? only(board_.draft().index_of(*restarting)) : 0);
  for (SpineSet& spines : drained) spines |= board_.conditions().restarting;
  board_.set_drained(std::move(drained));
  if (leaving_.empty()) board_.drained_ports_emptied();
  board_.parts().set_closed(std::move(closed));
  staging_.note_drain(now);
  next_ = 0;
  find_oldest_wait();
  // The policy has the first turn, but only once, or a drain that is repeated often would never end.
  if (known.size() > known_before) next_pass_ = now + board_.flight_time();
}

void DrainedPorts::take_over(const DrainedPorts& planners) {
  leaving_ = planners.leaving_;
  oldest_wait_ = planners.oldest_wait_;
  next_pass_ = board_.reviewed_at() + board_.flight_time();
}

void DrainedPorts::find_oldest_wait() {
  oldest_wait_ = kNever;
  for (const Leaving& leaving : leaving_) oldest_wait_ = std::min(oldest_wait_, leaving.asked_at);
}

// A move takes a loaded circuit dark because another will light in its place. So if the traffic of a circuit
// that is on its way has no other room, it is left to light, and then goes by the same rule as the rest.
// A planner cannot wait for its judge here, and the judge moves nothing.
bool DrainedPorts::is_counted_on(Time now, CrossConnect circuit) {
  if (role() == Role::kJudge) return true;
  if (holds(board_.conditions().down, circuit.spine) ||
      board_.draft().age(now, circuit) >= kFlightsToLight * board_.flight_time())
    return false;
  return role() == Role::kPlanner ||
         std::ranges::any_of(board_.ports().halves(circuit), [&](CrossConnect half) {
           return (board_.row(half.src).find(half.dst).demand().mean() > Rate() &&
                   !staging_.admit_drained(half)) ||
                  staging_.is_needed_as_relay(half);
         });
}

void DrainedPorts::remove_circuits(Effort& effort) {
  const bool has_judge = role() == Role::kPlanner;
  const std::int64_t work_per_turn = has_judge ? 2 : 10;
  if (!has_judge) board_.review(effort);
  if (effort.now < next_pass_) return effort.resume_at(next_pass_);
  for (; next_ < leaving_.size() && !effort.spent(); effort.work += work_per_turn) {
    const CrossConnect circuit = leaving_[next_].circuit;
    if (board_.ports().has(circuit) && !remove(effort, leaving_[next_])) {
      ++next_;
      continue;
    }
    leaving_[next_] = leaving_.back();
    leaving_.pop_back();
  }
  if (leaving_.empty()) return board_.drained_ports_emptied();
  if (next_ < leaving_.size()) return effort.resume_at(effort.now);
  next_ = 0;
  find_oldest_wait();
  effort.resume_at(next_pass_ = effort.now + (has_judge ? kPauseWithJudge : board_.flight_time() / 2));
}

// Returns whether the circuit has left the draft.
bool DrainedPorts::remove(Effort& effort, Leaving& leaving) {
  const CrossConnect circuit = leaving.circuit;
  const CrossConnect change{circuit.spine, circuit.src, kNoTor};
  Permits& permits = staging_.permits();
  if (role() == Role::kJudge) {
    const Move halves = permits.displaced_by({change});
    if (!permits.has_let_go(halves) && may_go(effort, leaving)) permits.grant(change, halves);
    return false;
  }
  if (role() == Role::kPlanner) {
    const Move* permit = permits.of(change);
    if (permit == nullptr || std::ranges::count(*permit, circuit) == 0) return false;
    effort.work += kWorkPerTrade;
    if (!staging_.forced(circuit)) staging_.note_spared(effort.now, circuit);
  } else if (!may_go(effort, leaving)) {
    return false;
  }
  board_.connect(change);
  return true;
}

bool DrainedPorts::may_go(Effort& effort, Leaving& leaving) {
  const ControlSettings& control = board_.fabric().control;
  const Time now = effort.now;
  if (board_.lit(leaving.circuit)) leaving.lights_by = kNever;
  if (staging_.forced(leaving.circuit) || now >= leaving.lights_by) return true;
  if (faults_.is_dead(leaving.circuit, leaving.asked_at)) return true;
  // Only a job's circuit can be pinned on a drained port. It is unpinned once the job has another.
  leaving.wait = Wait::kReplacement;
  if (board_.pinned(leaving.circuit)) return false;
  if (!is_spare(effort, leaving)) {
    if (faults_.is_broken(leaving.circuit)) leaving.wait = Wait::kFault;
    leaving.spare_since = kNever;
    return false;
  }
  leaving.wait = Wait::kTurn;
  leaving.spare_since = std::min(leaving.spare_since, now);
  if (now < leaving.spare_since + control.report_period) return false;
  if (staging_.passes_trial({&leaving.circuit, 1}, leaving.asked_at)) {
    staging_.note_spared(now, leaving.circuit);
    return true;
  }
  leaving.wait = staging_.refusal();
  return false;
}

bool DrainedPorts::is_spare(Effort& effort, Leaving& leaving) {
  const CrossConnect circuit = leaving.circuit;
  Halves needed;
  for (const CrossConnect half : board_.ports().halves(circuit)) {
    // A sender that does not report may have begun to use the circuit since.
    leaving.wait = Wait::kUnheard;
    if (board_.conditions().stale(half.src) &&
        !(board_.conditions().gone(half.src) && faults_.is_broken(half)))
      return false;
    leaving.wait = Wait::kUnwatched;
    if (!peaks_.is_complete(half.src)) return false;
    const SpineSet others = board_.ports().spines_of(half.pair()) & board_.working(half.src);
    const SpineSet carrying = faults_.reaching(half.pair(), others & board_.draft().lit(half.src));
    if (count(carrying) >=
        board_.scale().claim(half.src, {peaks_.put_at_stake(half.pair()).rate, half.dst}).in_use())
      continue;
    leaving.wait = Wait::kReplacement;
    if (carrying != others) return false;
    needed.push_back(half);
  }
  ledger_.catch_up(effort);
  leaving.wait = Wait::kNoRoom;
  if (std::ranges::any_of(board_.ports().halves(circuit),
                          [&](CrossConnect half) { return staging_.is_needed_as_relay(half); }))
    return false;
  if (needed.empty()) return true;
  const bool admitted = staging_.admit_drained(needed.front());
  effort.work += staging_.take_work();
  leaving.wait = staging_.refusal();
  return admitted;
}

void DrainedPorts::list(std::vector<HeldChange>& held) const {
  for (const Leaving& leaving : leaving_) {
    if (!board_.ports().has(leaving.circuit)) continue;
    for (const CrossConnect half : board_.ports().halves(leaving.circuit)) {
      const Circuit circuit = board_.draft().circuit_of(half);
      held.push_back({{circuit.spine, circuit.src, kNoTor}, circuit, leaving.since, leaving.wait, true});
    }
  }
}

}  // namespace heliostat::planning
