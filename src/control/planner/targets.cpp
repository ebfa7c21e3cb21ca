#include "control/planner/targets.h"

#include <map>
#include <numeric>

namespace heliostat::planning {

void Targets::begin(std::span<const CrossConnect> earlier) {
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

void Targets::add(Time now, CrossConnect circuit) {
  if (crosses_pin(circuit)) return;
  add_halves(now, circuit);
  if (circuit.dst == kNoTor) return;
  for (const CrossConnect half : board_.ports().halves(circuit))
    pending_.at(Port{sender(half.src), half.spine}).is_target = true;
}

void Targets::add_halves(Time now, CrossConnect circuit) {
  add_half(now, circuit);
  if (!board_.ports().duplex()) return;
  if (circuit.dst != kNoTor) return add_half(now, circuit.reversed());
  if (const TorId peer = claimant(circuit.src, circuit.spine); peer != kNoTor)
    add_half(now, {circuit.spine, peer, kNoTor});
}

// The sender of the pending change that wants a receive port, or kNoTor.
TorId Targets::claimant(TorId dst, Spine spine) const {
  const auto claim = claimed_by_.find(Port{receiver(dst), spine});
  return claim != claimed_by_.end() ? claim->second : kNoTor;
}

void Targets::add_half(Time now, CrossConnect circuit) {
  // A change that is replaced before its turn must still clear the other port that it would have taken.
  if (const auto earlier = pending_.find(Port{sender(circuit.src), circuit.spine});
      earlier != pending_.end() && earlier->second.dst != kNoTor) {
    if (earlier->second.dst == circuit.dst) return;
    const Side given_up = receiver(earlier->second.dst);
    claimed_by_.erase(Port{given_up, circuit.spine});
    const TorId holder = board_.ports().peer(given_up, circuit.spine);
    if (holder != kNoTor && !pending_.contains(Port{sender(holder), circuit.spine})) {
      enqueue(now, {circuit.spine, holder, kNoTor});
    }
  }
  if (circuit.dst != kNoTor) {
    const auto [claim, first] =
        claimed_by_.try_emplace(Port{receiver(circuit.dst), circuit.spine}, circuit.src);
    if (!first) enqueue(now, {circuit.spine, std::exchange(claim->second, circuit.src), kNoTor});
  }
  enqueue(now, circuit);
}

void Targets::withdraw(std::span<const CrossConnect> ports) {
  const auto forget = [&](TorId src, Spine spine) {
    const auto found = pending_.find(Port{sender(src), spine});
    if (found == pending_.end() || is_pin({spine, src, found->second.dst})) return;
    if (found->second.dst != kNoTor) claimed_by_.erase(Port{receiver(found->second.dst), spine});
    pending_.erase(found);
  };
  for (const auto [spine, src, any] : ports) {
    forget(src, spine);
    if (board_.ports().duplex()) forget(claimant(src, spine), spine);
  }
  std::erase_if(queue_, [&](Port key) { return !pending_.contains(key); });
  next_pass_ = Time::min();
}

void Targets::set_pins(Time now, std::vector<CrossConnect> pins, std::vector<Swap> swaps) {
  std::vector<CrossConnect> old_pins = std::exchange(pins_, std::move(pins));
  for (const Swap& swap : std::exchange(swaps_, std::move(swaps)))
    std::ranges::copy(swap.old, std::back_inserter(old_pins));
  pinned_peer_.clear();
  for (const CrossConnect& pin : pins_) {
    if (crosses_pin(pin)) continue;
    for (const auto [spine, src, dst] : board_.ports().halves(pin)) {
      pinned_peer_[Port{sender(src), spine}] = dst;
      pinned_peer_[Port{receiver(dst), spine}] = src;
    }
  }
  // A pin that ends before its turn has asked for nothing, so what replaces it must not clear its other port.
  std::vector<CrossConnect> ended;
  for (const CrossConnect& old : old_pins) {
    if (is_pin(old)) continue;
    if (board_.ports().has(old)) board_.set_pinned(old, false);
    if (!is_scheduled(old)) board_.end_order(old);
    const auto found = pending_.find(Port{sender(old.src), old.spine});
    if (found != pending_.end() && found->second.dst == old.dst && !found->second.is_target)
      ended.push_back(old);
  }
  if (!ended.empty()) withdraw(ended);
  for (const CrossConnect& pin : pins_) {
    if (!is_pin(pin)) continue;
    if (board_.ports().has(pin)) board_.set_pinned(pin, true);
    const bool contested = pending_.contains(Port{sender(pin.src), pin.spine}) ||
                           claimed_by_.contains(Port{receiver(pin.dst), pin.spine});
    if (contested || !board_.ports().has(pin)) add_halves(now, pin);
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
  has_advanced_ = true;
  if (queue_.empty()) return obstacles_.clear();
  if (effort.now >= next_pass_) {
    turns_left_ = queued_before_pass_ = queue_.size();
    pass_began_ = effort.now;
    short_pairs_.reset();
  }
  for (; turns_left_ > 0 && !effort.spent(); --turns_left_) {
    const Port key = queue_.front();
    queue_.pop_front();
    Pending& pending = pending_.at(key);
    const CrossConnect circuit{key.spine, tor_of(key.side), pending.dst};
    effort.work += kWorkPerTurn;
    if (try_draft(effort, circuit, pending)) {
      effort.work += kWorkPerCircuit;
      pending_.erase(key);
      if (circuit.dst != kNoTor) claimed_by_.erase(Port{receiver(circuit.dst), circuit.spine});
    } else {
      queue_.push_back(key);
    }
  }
  if (turns_left_ > 0) {
    next_pass_ = kNever;
    effort.resume_at(effort.now);
    return;
  }
  oldest_wait_ = kNever;
  for (const auto& [port, pending] : pending_) oldest_wait_ = std::min(oldest_wait_, pending.asked_at);
  // Each pass is followed by a pause, so that blocked targets do not keep the leader busy, however many.
  const Duration wasted = queue_.size() == queued_before_pass_ ? effort.now - pass_began_ : 0s;
  if (next_pass_ == kNever || next_pass_ <= effort.now)
    next_pass_ = effort.now + std::max(staging_.retry_after(), std::min(3 * wasted, kLongestPause));
  if (!queue_.empty()) effort.resume_at(next_pass_);
}

void Targets::flushed(SpineSet spines) {
  for_each_spine(spines, [&](Spine spine) { drafted_[spine] = 0; });
}

std::size_t Targets::left() const { return std::reduce(drafted_.begin(), drafted_.end(), pending_.size()); }

SpineSet Targets::drafted_spines() const {
  SpineSet spines = 0;
  for_each_spine(board_.draft().touched_spines(),
                 [&](Spine spine) { assign(spines, spine, drafted_[spine] > 0); });
  return spines;
}

bool Targets::awaits(TorPair pair) const {
  return std::ranges::any_of(std::views::iota(Spine{0}, board_.spines()), [&](Spine spine) {
    const auto found = pending_.find(Port{sender(pair.src), spine});
    return found != pending_.end() && found->second.dst == pair.dst;
  });
}

bool Targets::displaces(CrossConnect old) const {
  return std::ranges::any_of(board_.ports().halves(old), [&](CrossConnect half) {
    const auto found = pending_.find(Port{sender(half.src), half.spine});
    return found != pending_.end() ? found->second.dst != half.dst : claimant(half.dst, half.spine) != kNoTor;
  });
}

void Targets::list(std::vector<HeldChange>& held) const {
  for (const auto& [port, pending] : pending_) {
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
  const std::function price = [&](CrossConnect old) {
    // A change that was forced in still counts as forced, but must not yield to another of its schedule.
    const bool is_sibling =
        !is_pin(circuit) &&
        std::ranges::any_of(ports.halves(old), [&](CrossConnect half) { return is_scheduled(half); });
    if (staging_.forced(old) && !is_pin(old) && !is_sibling) return kEmpty;
    if (swap != nullptr && std::ranges::binary_search(swap->old, old)) return kEmpty;
    for (const auto [spine, src, dst] : ports.halves(old)) {
      const auto found = pending_.find(Port{sender(src), spine});
      if (found != pending_.end()) return found->second.dst == dst ? kLocked : kFreed;
      if (claimant(dst, spine) != kNoTor) return kFreed;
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
  const auto found = pending_.find(Port{sender(circuit.src), circuit.spine});
  return found != pending_.end() && found->second.dst == circuit.dst && !board_.ports().has(circuit) &&
         (!board_.ports().duplex() || circuit.src < circuit.dst);
}

bool Targets::is_drained(CrossConnect circuit) const {
  const Conditions& conditions = board_.conditions();
  return circuit.dst != kNoTor && !holds(conditions.restarting, circuit.spine) &&
         holds(conditions.drained[sender(circuit.src)] | conditions.drained[receiver(circuit.dst)],
               circuit.spine);
}

bool Targets::is_pin(CrossConnect circuit) const {
  const auto found = pinned_peer_.find(Port{sender(circuit.src), circuit.spine});
  return found != pinned_peer_.end() && found->second == circuit.dst;
}

bool Targets::is_scheduled(CrossConnect circuit) const {
  const auto found = scheduled_.find(Port{sender(circuit.src), circuit.spine});
  return found != scheduled_.end() && found->second == circuit.dst;
}

bool Targets::crosses_pin(CrossConnect circuit) const {
  return !is_pin(circuit) && (pinned_peer_.contains(Port{sender(circuit.src), circuit.spine}) ||
                              pinned_peer_.contains(Port{receiver(circuit.dst), circuit.spine}));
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
    const auto found = pending_.find(Port{sender(old.src), spine});
    return found != pending_.end() && found->second.dst == old.dst &&
           is_guess(ports.cost(sender(old.src), spine)) && is_guess(ports.cost(receiver(old.dst), spine));
  });
}

bool Targets::leaves_a_port_empty(CrossConnect old) const {
  if (!paused_ && board_.fabric().planner.policy == Policy::kAdaptive) return false;  // It lights a filler.
  const auto next = pending_.find(Port{sender(old.src), old.spine});
  return next == pending_.end() || next->second.dst == kNoTor || claimant(old.dst, old.spine) == kNoTor;
}

void Targets::enqueue(Time now, CrossConnect circuit) {
  const Port key = Port{sender(circuit.src), circuit.spine};
  oldest_wait_ = std::min(oldest_wait(), now);
  const bool inherited = now == kLongAgo && !has_advanced_;
  const Pending pending{.dst = circuit.dst, .since = now, .was_held = inherited, .is_inherited = inherited};
  if (pending_.insert_or_assign(key, pending).second) queue_.push_back(key);
  next_pass_ = Time::min();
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
  Move move;
  for (const CrossConnect old : *evicted) move.push_back({old.spine, old.src, kNoTor});
  move.insert(move.end(), made.begin(), made.end());
  // A step that its traffic has held up was evidently not timed for a pause.
  const bool own = (circuit.dst != kNoTor || on_time) && !pending.was_held && !is_pin(circuit) &&
                   std::ranges::all_of(displaced, [&](CrossConnect old) { return is_scheduled(old); });
  const bool resumed =
      std::ranges::any_of(displaced, [&](CrossConnect old) { return has_resumed(effort.now, old.pair()); });
  const bool empties =
      std::ranges::any_of(displaced, [&](CrossConnect old) { return leaves_a_port_empty(old); });
  const bool admitted = staging_.admit(effort.now, {move.data(), move.size()}, pending.since,
                                       Mover::kOperator, {pending.asked_at, own, resumed, empties});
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

// The first circuit of a swap speaks for all of them.
bool Targets::draft(Effort& effort, CrossConnect circuit, Pending& pending) {
  if (pending.since == kLongAgo) pending.since = effort.now;
  Move made{circuit};
  if (const Swap* swap = swap_of(circuit)) {
    const auto unmade = [&](CrossConnect fresh) { return is_unmade(fresh); };
    const auto first = std::ranges::find_if(swap->fresh, unmade);
    if (first != swap->fresh.end() && *first != circuit) {
      pending.wait = pending_.at(Port{sender(first->src), first->spine}).wait;
      return false;
    }
    if (first != swap->fresh.end())
      std::ranges::copy_if(std::next(first), swap->fresh.end(), std::back_inserter(made), unmade);
  }
  const Move move = admit(effort, made, pending);
  if (move.empty()) return false;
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
  if (circuit.dst != kNoTor) board_.set_ordered(circuit);
  if (holds(board_.draft().drafted(circuit.src), circuit.spine)) ++drafted_[circuit.spine];
  if (is_pin(circuit)) {
    board_.set_pinned(circuit, true);
  } else {
    scheduled_[Port{sender(circuit.src), circuit.spine}] = circuit.dst;
    if (circuit.dst != kNoTor) pauses_[circuit.pair()] = {};
  }
  return true;
}

}  // namespace heliostat::planning
