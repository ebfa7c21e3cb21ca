#include "control/planner/claims/targets.h"

#include <map>
#include <utility>

namespace heliostat::planning {
namespace {

Move with_evictions(const Move& made, const Move& evicted) {
  Move move;
  for (const CrossConnect old : evicted) move.push_back({old.spine, old.src, kNoTor});
  move.insert(move.end(), made.begin(), made.end());
  return move;
}

}  // namespace

void Targets::take(const Claims& before, const Claims& claims) {
  // A forced drain may have removed a job's circuit that had nowhere else to go, and that can now return.
  const bool locks_anew = claims.locks != before.locks ||
                          (claims.drains != before.drains && !before.drains.without(claims.drains).empty());
  if (locks_anew) take_locks(claims);
  if (claims.inherited || claims.schedule != before.schedule)
    begin_schedule(cross_connects(board_, claims.scheduled));
  if (pending_.take_steps(before, claims) || locks_anew) next_pass_ = Time::min();
}

void Targets::take_over(const Targets& planners) {
  pins_ = planners.pins_;
  swaps_ = planners.swaps_;
  swap_of_ = planners.swap_of_;
  scheduled_ = planners.scheduled_;
  pending_.take_over(planners.pending_);
  pauses_ = planners.pauses_;
  obstacles_ = planners.obstacles_;
  taken_unheard_ = planners.taken_unheard_;
}

void Targets::begin_schedule(std::span<const CrossConnect> earlier) {
  for (const auto& [port, dst] : std::map(scheduled_.begin(), scheduled_.end())) {
    if (dst != kNoTor) board_.end_order({port.spine, tor_of(port.side), dst});
  }
  scheduled_.clear();
  pauses_.clear();
  taken_unheard_.clear();
  for (const auto [spine, src, dst] : earlier) {
    scheduled_[Port{sender(src), spine}] = dst;
    pauses_[{src, dst}] = {};
  }
}

void Targets::note_pauses(Time now, std::span<const RowView> rows) {
  if (pauses_.empty()) return;
  for (const RowView& row : rows) {
    for (auto each = pauses_.lower_bound({row.src, TorId(0)});
         each != pauses_.end() && each->first.src == row.src;) {
      auto& [pair, pauses] = *each;
      const auto named = std::ranges::find(row.pairs, pair.dst, &PairDemand::dst);
      const Rate rate = named != row.pairs.end() ? named->demand().mean() : Rate();
      pauses.most = std::max(pauses.most, rate);
      if (rate < pauses.most / 4) pauses.paused = true;
      if (rate > pauses.most / 2 && std::exchange(pauses.paused, false)) pauses.resumed_at = now;
      each = board_.ports().spines_of(pair) == 0 ? pauses_.erase(each) : std::next(each);
    }
  }
}

bool Targets::has_resumed(Time now, TorPair pair) const {
  const auto found = pauses_.find(pair);
  return found != pauses_.end() && now < found->second.resumed_at + staging_.peaks().span();
}

void Targets::take_locks(const Claims& claims) {
  std::vector<CrossConnect> old_pins = std::exchange(pins_, cross_connects(board_, claims.locks->circuits));
  for (const Swap& swap : std::exchange(swaps_, {}))
    std::ranges::copy(swap.old, std::back_inserter(old_pins));
  for (const auto& [old, fresh] : claims.locks->swaps)
    swaps_.push_back({cross_connects(board_, old), cross_connects(board_, fresh)});
  pending_.take_pins(claims, pins_);
  for (const CrossConnect old : old_pins) {
    if (is_pin(old)) continue;
    if (board_.ports().has(old)) board_.set_pinned(old, false);
    if (!is_scheduled(old)) board_.end_order(old);
  }
  for (const CrossConnect pin : pins_) {
    if (is_pin(pin) && board_.ports().has(pin)) board_.set_pinned(pin, true);
  }
  swap_of_.clear();
  for (std::size_t place = 0; place < swaps_.size(); ++place) {
    for (const CrossConnect fresh : swaps_[place].fresh) swap_of_[fresh] = place;
    for (const CrossConnect old : swaps_[place].old) {
      if (board_.ports().has(old)) board_.set_pinned(old, true);
    }
  }
}

void Targets::advance(Effort& effort, bool paused) {
  constexpr std::int64_t kWorkPerTurn = 5;
  constexpr Duration kLongestPause = 200ms;
  paused_ = paused;
  if (!waits()) return obstacles_.clear();
  if (effort.now >= next_pass_) {
    turns_left_ = queued_before_pass_ = pending_.size();
    pass_began_ = effort.now;
    short_pairs_.reset();
  }
  for (; turns_left_ > 0 && !effort.spent(); --turns_left_) {
    effort.work += kWorkPerTurn;
    pending_.give_turn([&](CrossConnect circuit, Pending& pending) {
      const bool drafted = try_draft(effort, circuit, pending);
      effort.work += drafted ? kWorkPerCircuit : 0;
      return drafted;
    });
  }
  if (turns_left_ > 0) {
    next_pass_ = kNever;
    effort.resume_at(effort.now);
    return;
  }
  pending_.find_oldest_wait();
  // Each pass is followed by a pause, so that blocked targets do not keep the leader busy, however many.
  const bool in_vain = pending_.size() == queued_before_pass_;
  const Duration wasted = role() == Role::kPlanner ? kPauseWithJudge : 3 * (effort.now - pass_began_);
  if (next_pass_ == kNever || next_pass_ <= effort.now)
    next_pass_ =
        effort.now + std::max(staging_.retry_after(), std::min(in_vain ? wasted : 0s, kLongestPause));
  if (waits()) effort.resume_at(next_pass_);
}

void Targets::flushed(SpineSet spines) {
  if (all_drafted_ == 0) return;
  for_each_spine(spines, [&](Spine spine) { all_drafted_ -= std::exchange(drafted_[spine], 0); });
}

SpineSet Targets::drafted_spines() const {
  SpineSet spines = 0;
  if (all_drafted_ == 0) return spines;
  for_each_spine(board_.draft().touched_spines(),
                 [&](Spine spine) { assign(spines, spine, drafted_[spine] > 0); });
  return spines;
}

bool Targets::awaits(TorPair pair) const {
  return std::ranges::any_of(std::views::iota(Spine{0}, board_.spines()),
                             [&](Spine spine) { return pending_.has({spine, pair.src, pair.dst}); });
}

void Targets::list(std::vector<HeldChange>& held) const {
  for (const auto& [port, pending] : pending_.all()) {
    const Change change{board_.draft().id_of(port.spine), tor_of(port.side), pending.dst};
    held.push_back({.change = change, .since = pending.since, .wait = pending.wait});
    const CrossConnect circuit{port.spine, change.src, change.dst};
    Move displaced = displaced_by({circuit});
    if (pending.wait == Wait::kNoFibre) {
      const PortTable::Fibres lightest = board_.ports().fibres_for(circuit);
      displaced.assign(lightest.evicted.begin(), lightest.evicted.end());
    }
    if (displaced.empty()) continue;
    held.back().darkens = board_.draft().circuit_of(
        std::ranges::max(displaced, {}, [&](CrossConnect old) { return board_.load(old); }));
  }
}

// A fibre is taken from a forced circuit, or else from one that a pending change will displace anyway, as two
// changes may each wait for the other's. Any other circuit keeps its fibre while planning is paused.
std::optional<Move> Targets::evictions_for(const Move& made) const {
  const PortTable& ports = board_.ports();
  if (ports.bundles() == nullptr) return Move();
  const CrossConnect circuit = made.front();
  const Swap* swap = swap_of(circuit);
  const Move* permit = role() == Role::kPlanner ? staging_.permits().of(circuit) : nullptr;
  const std::function price = [&](CrossConnect old) {
    if (permit != nullptr && std::ranges::count(*permit, old) > 0 && !is_pin(old)) return kEmpty;
    // A change that was forced in still counts as forced, but must not yield to another of its schedule.
    const bool is_sibling =
        !is_pin(circuit) &&
        std::ranges::any_of(ports.halves(old), [&](CrossConnect half) { return is_scheduled(half); });
    if (staging_.forced(old) && !is_pin(old) && !is_sibling) return kEmpty;
    if (swap != nullptr && std::ranges::binary_search(swap->old, old)) return kEmpty;
    for (const auto [spine, src, dst] : ports.halves(old)) {
      if (const Pending* next = pending_.at(src, spine)) return next->dst == dst ? kLocked : kFreed;
      if (pending_.wants_receiver(dst, spine)) return kFreed;
    }
    if (paused_) return kLocked;
    // What the same schedule has just made is idle, and would otherwise be the cheapest.
    const Worth cost = ports.cost(sender(old.src), old.spine);
    return is_scheduled(old) && !is_pin(circuit) ? std::max(cost, kLocked - 1) : cost;
  };
  return ports.evictions_for({made.data(), made.size()}, &price);
}

Move Targets::displaced_by(const Move& made) const {
  const PortTable& ports = board_.ports();
  Move displaced;
  const auto is_new = [&](CrossConnect old) { return std::ranges::count(displaced, old) == 0; };
  for (const CrossConnect circuit : made)
    std::ranges::copy_if(ports.at_ports_of(circuit), std::back_inserter(displaced), is_new);
  for (const CrossConnect evicted : evictions_for(made).value_or(Move()))
    std::ranges::copy(ports.halves(evicted), std::back_inserter(displaced));
  return displaced;
}

const Targets::Swap* Targets::swap_of(CrossConnect circuit) const {
  const auto found = swap_of_.find(circuit);
  return found != swap_of_.end() ? &swaps_[found->second] : nullptr;
}

// Of a link, only one half is.
bool Targets::is_unmade(CrossConnect circuit) const {
  return pending_.has(circuit) && !board_.ports().has(circuit) &&
         (!board_.ports().duplex() || circuit.src < circuit.dst);
}

bool Targets::is_drained(CrossConnect circuit) const {
  const Conditions& conditions = board_.conditions();
  return circuit.dst != kNoTor && !holds(conditions.restarting, circuit.spine) &&
         holds(conditions.drained[sender(circuit.src)] | conditions.drained[receiver(circuit.dst)],
               circuit.spine);
}

bool Targets::is_scheduled(CrossConnect circuit) const {
  const auto found = scheduled_.find(Port{sender(circuit.src), circuit.spine});
  return found != scheduled_.end() && found->second == circuit.dst;
}

bool Targets::touches_stale(const Move& made, const Move& displaced) const {
  const Conditions& conditions = board_.conditions();
  const auto has_stale_end = [&](CrossConnect circuit) {
    return conditions.stale(circuit.src) || (circuit.dst != kNoTor && conditions.stale(circuit.dst));
  };
  return std::ranges::any_of(made, has_stale_end) ||
         std::ranges::any_of(displaced, [&](CrossConnect old) { return conditions.stale(old.src); });
}

// Whether the circuit is loaded, and its pair is about to get another, on ports that carry nothing.
bool Targets::awaits_replacement(CrossConnect old) const {
  const PortTable& ports = board_.ports();
  if (board_.load(old) == Rate()) return false;
  if ((ports.spines_of(old.pair()) & board_.working(old.src) & ~board_.draft().lit(old.src)) != 0)
    return true;
  return std::ranges::any_of(std::views::iota(Spine{0}, board_.spines()), [&](Spine spine) {
    return pending_.has({spine, old.src, old.dst}) && is_guess(ports.cost(sender(old.src), spine)) &&
           is_guess(ports.cost(receiver(old.dst), spine));
  });
}

bool Targets::leaves_a_port_empty(CrossConnect old) const {
  if (!paused_ && board_.fabric().planner.policy == Policy::kAdaptive) return false;  // It lights a filler.
  const Pending* next = pending_.at(old.src, old.spine);
  return next == nullptr || next->dst == kNoTor || !pending_.wants_receiver(old.dst, old.spine);
}

// Whether the leader misses word of a circuit that nobody has said is out of use. Other switches may say that
// an end is gone, but only its own switch or its other end can speak for a circuit.
bool Targets::may_carry_unheard(CrossConnect old) const {
  const Conditions& conditions = board_.conditions();
  const bool end_gone = conditions.gone(old.src) || conditions.gone(old.dst);
  if (!(end_gone || conditions.stale(old.src)) || staging_.forced(old) || !board_.lit(old) ||
      faults_.reaching(old.pair(), only(old.spine)) == 0)
    return false;
  // An operator can still move an idle pair's circuit while no reports come. The pair must be left as many,
  // as it may have begun to send.
  const Row& row = board_.row(old.src);
  return end_gone || row.heard_at == Row().heard_at || row.find(old.dst).mean() > Rate() || !is_replaced(old);
}

bool Targets::is_replaced(CrossConnect old) const {
  const auto age = [&](CrossConnect circuit) { return board_.draft().age(board_.reviewed_at(), circuit); };
  std::size_t newer = 0;
  for_each_spine(board_.ports().spines_of(old.pair()) & board_.working(old.src), [&](Spine spine) {
    const CrossConnect other{spine, old.src, old.dst};
    if (is_scheduled(other) && (!is_scheduled(old) || age(other) < age(old))) ++newer;
  });
  return newer > taken_unheard_.count(old.pair());
}

void Targets::note_taken(CrossConnect old) {
  obstacles_.erase(old);
  if (board_.conditions().stale(old.src)) taken_unheard_.insert(old.pair());
}

void Targets::note_obstacles(const Move& made, const Move& evicted, Pending& pending) {
  const PortTable& ports = board_.ports();
  pending.obstacles.clear();
  const auto note = [&](CrossConnect old) {
    pending.obstacles.push_back(
        {old, board_.reviewed_at() + policys_turn(), count(ports.spines_of(old.pair()))});
    obstacles_.insert(old);
  };
  for (const CrossConnect circuit : made) std::ranges::for_each(ports.at_ports_of(circuit), note);
  for (const CrossConnect old : evicted) {
    ports.bundles()->for_each_sender(ports.bundles()->of(old), [&](TorId src) {
      std::ranges::for_each(ports.halves({old.spine, src, ports.peer(sender(src), old.spine)}), note);
      return true;
    });
  }
}

// Those whose peaks do not fit as things stand.
const std::vector<TorPair>& Targets::short_pairs(Effort& effort) {
  if (short_pairs_) return *short_pairs_;
  ledger_.catch_up(effort);
  short_pairs_ = staging_.pairs_short_at_peak();
  effort.work += staging_.take_work();
  return *short_pairs_;
}

// The log does not say which circuits the policy has cleared away under an earlier planner. So every pair
// that lacks room, and could use one of these ports or fibres, is taken to have lost a circuit there. Steps
// may have been waiting only for their turn, so for them it takes a fault as well.
void Targets::guess_obstacles(Effort& effort, CrossConnect circuit, Pending& pending) {
  const PortTable& ports = board_.ports();
  const Bundles* bundles = ports.bundles();
  for (const TorPair pair : short_pairs(effort)) {
    const CrossConnect old{circuit.spine, pair.src, pair.dst};
    if (ports.has(old) || std::ranges::count(ports.halves(circuit), old) > 0 ||
        ports.joining(pair, only(old.spine)) == 0)
      continue;
    const bool lost_fibres = bundles != nullptr && bundles->has_failed_fibres(bundles->of(old));
    const bool has_fault = lost_fibres || faults_.is_broken(old);
    const bool is_rival = std::ranges::any_of(ports.halves(circuit), [&](CrossConnect half) {
      return half.src == old.src || half.dst == old.dst ||
             (has_fault && bundles != nullptr && bundles->of(half) == bundles->of(old));
    });
    if (!is_rival || !(has_fault || is_pin(circuit))) continue;
    pending.obstacles.push_back({old, effort.now + policys_turn(), count(ports.spines_of(pair)) + 1});
    obstacles_.insert(old);
  }
  effort.work += std::ssize(short_pairs(effort)) / kItemsPerWork;
}

// Whether a lull or a fault keeps the policy from putting the circuit back.
bool Targets::awaits_its_return(CrossConnect old) const {
  const Bundles* bundles = board_.ports().bundles();
  return Rate(board_.row(old.src).find(old.dst).rate) < staging_.peaks().peak_of(old.pair()) * 3 / 4 ||
         board_.conditions().stale(old.pair()) || !board_.conditions().usable(old.spine) ||
         faults_.is_broken(old) || (bundles != nullptr && bundles->has_failed_fibres(bundles->of(old)));
}

// The policy clears a circuit away in a fault or a lull, and means to put it back. So the change that waited
// for it must go on waiting, though its ports are free.
bool Targets::owes_a_circuit(Time now, Pending& pending) {
  const auto& drained = board_.conditions().drained;
  return std::ranges::any_of(pending.obstacles, [&](const Obstacle& obstacle) {
    const auto& [old, missed_until, of_pair] = obstacle;
    if (now >= missed_until && !awaits_its_return(old)) return false;
    const SpineSet lit = board_.ports().spines_of(old.pair()) & board_.draft().lit(old.src);
    if (count(lit) >= of_pair || holds(lit, old.spine) || !obstacles_.contains(old)) return false;
    return !holds(drained[sender(old.src)] | drained[receiver(old.dst)], old.spine) &&
           !faults_.is_dead(old, pending.asked_at) && !staging_.carries_peak(old.pair());
  });
}

// Empty if the change must wait, and then the reason is left in `pending`. Otherwise the caller must make the
// move.
Move Targets::admit(Effort& effort, const Move& made, Pending& pending) {
  const CrossConnect circuit = made.front();
  const bool is_new = !std::exchange(pending.was_seen, true) && !pending.is_inherited;
  if (role() == Role::kPlanner && !is_new && staging_.permits().of(circuit) == nullptr) return {};
  const PlannerSettings& settings = board_.fabric().planner;
  const Duration waited = effort.now - pending.since;
  const bool on_time = waited < settings.stage_deadline + 2 * board_.flight_time();
  const auto wait = [&](Wait reason) {
    pending.wait = reason;
    pending.was_held |= !on_time && !ends_by_itself(reason);
    for (Obstacle& obstacle : pending.obstacles) {
      if (awaits_its_return(obstacle.circuit)) obstacle.missed_until = effort.now + policys_turn();
    }
    return Move();
  };
  // A drain may have overtaken a job's circuit.
  if (std::ranges::any_of(made, [&](CrossConnect each) { return is_drained(each); }))
    return wait(Wait::kDrained);
  Move displaced = displaced_by(made);
  if (staging_.permits().has_let_go(displaced)) return {};  // The next turn shows what became of those.
  if (settings.rollout == RolloutMode::kLoadAware &&
      std::ranges::any_of(displaced, [&](CrossConnect old) { return may_carry_unheard(old); }))
    return wait(Wait::kUnheard);
  const bool overdue = waited >= settings.stage_deadline;
  const auto is_away = [&](CrossConnect each) { return !board_.conditions().usable(each.spine); };
  if (circuit.dst != kNoTor && std::ranges::any_of(made, is_away)) return wait(Wait::kSwitchAway);
  // The load of a stale ToR is unknown, so it is taken not to fit.
  if (touches_stale(made, displaced) && !overdue) return wait(Wait::kUnheard);
  // Staging needs the loads as the moves so far have left them, unless nothing goes dark.
  board_.review(effort);
  if (role() == Role::kPlanner) return admit_by_permit(effort, made);
  if (std::exchange(pending.is_inherited, false) && !paused_ && circuit.dst != kNoTor)
    guess_obstacles(effort, circuit, pending);
  const std::optional<Move> evicted = evictions_for(made);
  if (!evicted) return wait(Wait::kNoFibre);
  displaced = displaced_by(made);
  const bool darkens = std::ranges::any_of(displaced, [&](CrossConnect old) {
    return !is_guess(board_.ports().own_cost(sender(old.src), old.spine));
  });
  if (darkens && settings.rollout == RolloutMode::kLoadAware && on_time &&
      std::ranges::any_of(displaced, [&](CrossConnect old) { return awaits_replacement(old); }))
    return wait(Wait::kReplacement);
  if (!displaced.empty() || !pending.obstacles.empty()) ledger_.catch_up(effort);
  if (!staging_.forced(circuit) && owes_a_circuit(effort.now, pending)) return wait(Wait::kNoRoom);
  Move move = with_evictions(made, *evicted);
  // A step that its traffic has held up was evidently not timed for a pause.
  const bool own = (circuit.dst != kNoTor || on_time) && !pending.was_held && !is_pin(circuit) &&
                   std::ranges::all_of(displaced, [&](CrossConnect old) { return is_scheduled(old); });
  const bool resumed =
      std::ranges::any_of(displaced, [&](CrossConnect old) { return has_resumed(effort.now, old.pair()); });
  const bool empties =
      std::ranges::any_of(displaced, [&](CrossConnect old) { return leaves_a_port_empty(old); });
  const bool admitted =
      staging_.admit(effort.now, {move.data(), move.size()}, pending.since, Mover::kOperator,
                     {.asked_at = pending.asked_at,
                      .follows_own_step = own,
                      .has_resumed = resumed,
                      .empties_a_port = empties});
  effort.work += staging_.take_work();
  if (admitted) {
    std::ranges::for_each(displaced, [&](CrossConnect old) { note_taken(old); });
    return move;
  }
  if (!paused_ && circuit.dst != kNoTor && !ends_by_itself(staging_.refusal()))
    note_obstacles(made, *evicted, pending);
  const bool broken =
      std::ranges::any_of(displaced, [&](CrossConnect old) { return faults_.is_broken(old); });
  return wait(broken && staging_.refusal() != Wait::kDarkPorts ? Wait::kFault : staging_.refusal());
}

// A circuit that has yet to light carries nothing, and so needs no permit. But once a change has had to wait,
// it needs one even for free ports, as only the judge knows whether the policy owes those to another pair.
Move Targets::admit_by_permit(Effort& effort, const Move& made) {
  const Move* permit = staging_.permits().of(made.front());
  const auto may_go = [&](CrossConnect old) {
    return !board_.lit(old) || (permit != nullptr && std::ranges::count(*permit, old) > 0);
  };
  const std::optional<Move> evicted = evictions_for(made);
  if (!evicted || !std::ranges::all_of(displaced_by(made), may_go)) return {};
  const Move move = with_evictions(made, *evicted);
  return staging_.admit_with_room(effort.now, {move.data(), move.size()}) ? move : Move();
}

// The first circuit of a swap speaks for all of them.
bool Targets::draft(Effort& effort, CrossConnect circuit, Pending& pending) {
  if (pending.since == kLongAgo) pending.since = effort.now;
  Move made{circuit};
  if (const Swap* swap = swap_of(circuit)) {
    const auto unmade = [&](CrossConnect fresh) { return is_unmade(fresh); };
    const auto first = std::ranges::find_if(swap->fresh, unmade);
    if (first != swap->fresh.end() && *first != circuit) {
      pending.wait = pending_.at(first->src, first->spine)->wait;
      return false;
    }
    if (first != swap->fresh.end())
      std::ranges::copy_if(std::next(first), swap->fresh.end(), std::back_inserter(made), unmade);
  }
  const Move move = admit(effort, made, pending);
  if (move.empty()) return false;
  if (role() == Role::kJudge) {
    staging_.permits().grant(circuit, displaced_by(made));
    pending.wait = Wait::kTurn;
    return false;
  }
  for (const CrossConnect each : move) board_.connect(each);
  effort.urgent = true;
  for (const CrossConnect each : made) {
    if (is_pin(each)) board_.set_pinned(each, true);
    for (const CrossConnect half : board_.ports().halves(each)) taken_unheard_.erase(half.pair());
  }
  return true;
}

bool Targets::try_draft(Effort& effort, CrossConnect circuit, Pending& pending) {
  if (!board_.ports().has(circuit) && !draft(effort, circuit, pending)) return false;
  if (role() == Role::kJudge) {
    staging_.permits().grant(circuit, {});  // So that the planner looks.
    return false;
  }
  if (role() == Role::kPlanner) unreported_.push_back(circuit);
  if (holds(board_.draft().drafted(circuit.src), circuit.spine)) {
    ++drafted_[circuit.spine];
    ++all_drafted_;
  }
  note_made(circuit);
  return true;
}

void Targets::note_drafted(std::span<const CrossConnect> circuits) {
  pending_.remove(circuits);
  turns_left_ = std::min(turns_left_, pending_.size());
  for (const CrossConnect circuit : circuits) {
    for (const CrossConnect half : board_.ports().halves(circuit)) taken_unheard_.erase(half.pair());
    if (board_.ports().has(circuit)) note_made(circuit);
  }
}

void Targets::note_made(CrossConnect circuit) {
  if (circuit.dst != kNoTor) board_.set_ordered(circuit);
  if (is_pin(circuit)) {
    board_.set_pinned(circuit, true);
  } else {
    scheduled_[Port{sender(circuit.src), circuit.spine}] = circuit.dst;
    if (circuit.dst != kNoTor) pauses_[circuit.pair()] = {};
  }
}

}  // namespace heliostat::planning
