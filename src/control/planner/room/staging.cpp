#include "control/planner/room/staging.h"

namespace heliostat::planning {

Staging::Staging(const Board& board, const Ledger& ledger, PeakRows& peaks, const CircuitFaults& faults,
                 Trials& trials, Permits& permits)
    : board_(board),
      settings_(board.fabric().planner),
      bars_(ledger.bars()),
      peaks_(peaks),
      faults_(faults),
      trials_(trials),
      permits_(permits),
      topology_(board.fabric()),
      for_now_(board, {board.rows(), board.bound_for(), ledger.loads()}, topology_,
               board.parts().for_planning()),
      for_good_(board, peaks.offered(), topology_, board.parts().for_removals()),
      fabric_cap_(static_cast<std::int64_t>(board.fabric().tors) * board.spines() *
                  settings_.dark_ports_percent / 100),
      dark_ports_(2 * board.fabric().tors) {}

void Staging::take_over(const Staging& planners) {
  forced_ = planners.forced_;
  spared_ = planners.spared_;
  drained_at_ = planners.drained_at_;
}

Room& Staging::for_now() {
  for_now_.refresh();
  return for_now_;
}

Room& Staging::for_good() {
  peaks_.refresh();
  for_good_.refresh();
  return for_good_;
}

bool Staging::admit(Time now, std::span<const CrossConnect> move, Time since, Mover mover, Order order) {
  if (mover == Mover::kOperator) return judge(now, move, since, mover, order);
  if (!spared_.empty() && !may_replace_spared(move, mover)) return refuse(Wait::kNoRoom);
  if (judge(now, move, since, mover, order)) return true;
  if (board_.conditions().ever_barred != 0 && !ends_by_itself(refusal_)) note_refused(now, move);
  return false;
}

bool Staging::admit_with_room(Time now, std::span<const CrossConnect> move) {
  find_victims(move, Mover::kOperator);
  if (victims_.empty()) return true;
  refill(now);
  if (!within_allowance(victims_, settings_.dark_ports_per_tor)) return refuse(Wait::kDarkPorts);
  hold_dark(now, move.back(), victims_);
  return true;
}

[[gnu::noinline]] bool Staging::is_permitted(Duration waited, std::span<const CrossConnect> move,
                                             Mover mover) {
  return permits_.allow_or_ask({{move.begin(), move.end()}, waited, mover}) || refuse(Wait::kNoRoom);
}

bool Staging::admits_shift(TorPair victim, const Room::Bounds& bounds, Shifted earlier) {
  return std::ssize(holds_) + earlier.in_all < fabric_cap_ &&
         dark_ports_[sender(victim.src)] + earlier.at_sender < settings_.dark_ports_per_tor &&
         dark_ports_[receiver(victim.dst)] + earlier.at_receiver < settings_.dark_ports_per_tor &&
         for_now().admits(victim, bounds);
}

// The ports that the move takes besides may not be known to be idle yet, so only the shifted circuit counts.
void Staging::note_shift(Time now, const std::array<CrossConnect, 2>& move) {
  const CrossConnect old{move[0].spine, move[1].src, move[1].dst};
  if (board_.lit(old)) hold_dark(now, move[1], std::array{Victim{old}});
}

void Staging::note_refused(Time now, std::span<const CrossConnect> move) {
  for (const CrossConnect made : move) {
    if (made.dst == kNoTor || !board_.on_drained_port(made.pair())) continue;
    for (const CrossConnect half : board_.ports().halves(made)) refused_at_[half.pair()] = now;
  }
}

void Staging::note_spared(Time now, CrossConnect circuit) {
  const auto is_old = [&](const auto& refused) { return now > refused.second + peaks_.span(); };
  if (now > pruned_at_ + peaks_.span()) {
    pruned_at_ = now;
    std::erase_if(refused_at_, is_old);
  }
  for (const CrossConnect half : board_.ports().halves(circuit)) {
    if (const auto refused = refused_at_.find(half.pair()); refused != refused_at_.end() && !is_old(*refused))
      spared_[half.pair()] = {now, half.spine, peaks_.peak_of(half.pair())};
  }
}

[[gnu::noinline]] bool Staging::may_replace_spared(std::span<const CrossConnect> move, Mover mover) {
  const auto is_spared = [&](CrossConnect made) {
    const auto found = spared_.find(made.pair());
    if (found == spared_.end()) return false;
    const Rate peak = peaks_.peak_of(made.pair());
    const auto [since, spine, was] = found->second;
    const auto& drained = board_.conditions().drained;
    if (holds(drained[sender(made.src)] | drained[receiver(made.dst)], spine) &&
        faults_.disturbed_at() <= since && peak <= was * 9 / 8 && peak >= was * 7 / 8)
      return true;
    spared_.erase(found);
    return false;
  };
  if (mover == Mover::kRelief || std::ranges::none_of(move, is_spared)) return true;
  if (has_judge()) return is_permitted(0s, move, mover);
  if (!find_relays(move).empty()) return false;
  find_victims(move, mover);
  const std::vector<Victim> victims = find_victims_at_peak(move, kLongAgo);
  return is_brief(move, victims) || for_good().admits({.victims = victims, .ordered = true, .removes = true});
}

// A policy takes a relaying circuit only for direct traffic, which is a better use of it. If an operator
// fills both of its ports again, the new circuits relay as well as the old, and wait only for the allowance
// of dark ports.
bool Staging::judge(Time now, std::span<const CrossConnect> move, Time since, Mover mover, Order order) {
  const auto replaces_drained = [&](CrossConnect each) {
    return each.dst != kNoTor && board_.on_drained_port(each.pair());
  };
  if (mover != Mover::kOperator && std::ranges::any_of(move, replaces_drained)) {
    if (only_replaces_drained(move) &&
        (has_judge() ? !is_permitted(now - since, move, mover) : takes_needed_relay(move)))
      return refuse(Wait::kNoRoom);
    // The other rollouts accept the losses of a dark time, but a drain may cause no lasting ones.
    if (settings_.rollout != RolloutMode::kLoadAware) {
      find_victims(move, mover);
      if (!has_room_for_good(now - since, move, {.ordered = true, .removes = true}, order)) return false;
    }
  }
  if (settings_.by_whole_spines()) return true;
  if (mover != Mover::kOperator || settings_.rollout != RolloutMode::kLoadAware)
    return admit_victims(now, move, since, mover, order);
  const bool removes = move.back().dst == kNoTor;
  const auto relieves = [&](CrossConnect made) {
    return !faults_.is_broken(made) &&
           board_.next_worth(made.pair(), board_.threshold()) >= board_.threshold() &&
           loses_traffic(made.pair());
  };
  if ((removes || (order.empties_a_port && !relieves(move.back()))) && takes_needed_relay(move))
    return refuse(Wait::kNoRoom);
  const std::vector<Victim> relays = removes ? std::vector<Victim>() : find_relays(move);
  if (!relays.empty()) {
    refill(now);
    if (!within_allowance(relays, settings_.dark_ports_per_tor)) return refuse(Wait::kDarkPorts);
  }
  if (!admit_victims(now, move, since, mover, order)) return false;
  hold_dark(now, move.back(), relays);
  for_good_.with_relays().note(move);
  return true;
}

bool Staging::is_needed_as_relay(CrossConnect circuit, bool replaced) {
  if (!for_good().may_relay(circuit)) return false;
  if (misses_demand()) return true;
  const auto can_spare = [&](RelayRoom& relays) {
    return replaced ? relays.can_spare(circuit) : relays.can_spare_with_others(circuit);
  };
  if (can_spare(for_good_.with_relays()) || rests(circuit)) return false;
  return (for_now().may_relay(circuit) && !can_spare(for_now_.with_relays())) ||
         !is_worth_a_trial(circuit, true);
}

// Of a circuit that the present traffic can do without, but perhaps not its peaks, or not `surely`. The
// margins of Room would hold many such changes that are harmless, and a trial tells those apart. Peaks that
// mislead leave nothing to go by but the present rates. A failure can cost a whole
// burst, so there is only one. A trial of real ToRs may miss drops, and so counts for no more than none.
bool Staging::is_worth_a_trial(CrossConnect circuit, bool surely) {
  if (trials_.has_failed() || !board_.lit(circuit) || faults_.is_broken(circuit)) return false;
  if (!trials_.sees_all_drops()) return surely && trials_.is_enabled() && outlook_.allows_untried();
  return outlook_.fits_without(circuit) || (surely && outlook_.peaks_mislead());
}

// Whether the circuit would carry traffic that has none as things are, with the drained ones still in use.
bool Staging::adds_to_drained(CrossConnect made) const {
  const Conditions& conditions = board_.conditions();
  return std::ranges::any_of(board_.ports().halves(made), [&](CrossConnect half) {
    const SpineSet drained = conditions.drained[sender(half.src)] | conditions.drained[receiver(half.dst)];
    const int circuits = count(board_.ports().spines_of(half.pair()) & (board_.working(half.src) | drained));
    return board_.next_worth(half.src, board_.row(half.src).find(half.dst), circuits,
                             bars_.of(half.pair())) >= kLeastTraffic;
  });
}

// A policy's move that gains nothing, as the drained circuit still carries the traffic.
bool Staging::only_replaces_drained(std::span<const CrossConnect> move) const {
  return std::ranges::any_of(move, [&](CrossConnect made) {
    return made.dst != kNoTor && board_.on_drained_port(made.pair()) && !adds_to_drained(made);
  });
}

// Each is asked about, so that one estimate leaves out all of them.
bool Staging::takes_needed_relay(std::span<const CrossConnect> move) {
  bool needed = false;
  for (const CrossConnect circuit : move) {
    for (const CrossConnect old : board_.ports().at_ports_of(circuit))
      needed |= !forced(old) && board_.lit(old) && is_needed_as_relay(old, move.back().dst != kNoTor);
  }
  return needed;
}

std::vector<Victim> Staging::find_relays(std::span<const CrossConnect> move) {
  std::vector<Victim> relays;
  for (const CrossConnect circuit : move) {
    for (const CrossConnect old : board_.ports().at_ports_of(circuit)) {
      // A loaded circuit counts toward the allowance already.
      if (board_.lit(old) && board_.load(old) == Rate() && for_good().may_relay(old)) relays.push_back({old});
    }
  }
  return relays;
}

HELIO_INNER_LOOP bool Staging::admit_victims(Time now, std::span<const CrossConnect> move, Time since,
                                             Mover mover, Order order) {
  find_victims(move, mover);
  const auto replaces_drained = [&](const CrossConnect& circuit) {
    return circuit.dst != kNoTor && board_.on_drained_port(circuit.pair()) && !is_victim(circuit.pair());
  };
  if (victims_.empty()) {
    const bool for_drain = mover != Mover::kOperator && std::ranges::any_of(move, replaces_drained);
    if (settings_.rollout != RolloutMode::kLoadAware || (mover != Mover::kOperator && !for_drain))
      return true;
    const Room::Claim claim{.gainer = for_drain ? std::nullopt : gainer(move, victims_, mover),
                            .ordered = true,
                            .removes = for_drain || move.back().dst == kNoTor};
    return has_room_for_good(now - since, move, claim, order);
  }
  if (settings_.rollout == RolloutMode::kFixedWaves)
    return join_wave(now, std::ssize(victims_)) || refuse(Wait::kDarkPorts);

  refill(now);
  const Rate heaviest = std::ranges::max(victims_, {}, &Victim::load).load;
  const bool overdue = is_overdue(now - since, victims_);
  // A policy does not spend the allowance on pairs under the threshold.
  const bool counted =
      mover == Mover::kOperator || board_.scale().worth_of(heaviest) >= board_.threshold() - 1;
  if (counted && !within_allowance(victims_, settings_.dark_ports_per_tor) &&
      !(overdue && within_allowance(victims_, 0)))
    return refuse(Wait::kDarkPorts);
  const bool brief = is_brief(move, victims_);
  Room::Claim claim{victims_,
                    overdue,
                    brief,
                    gainer(move, victims_, mover),
                    mover == Mover::kOperator,
                    mover == Mover::kRelief};
  claim.removes = claim.ordered && move.back().dst == kNoTor;
  // A pair that loses traffic even beside its drained circuits does gain.
  if (claim.gainer && (mover != Mover::kRelief || only_replaces_drained(move)) &&
      (board_.on_drained_port(*claim.gainer) || std::ranges::any_of(move, replaces_drained))) {
    // Collectors keep small changes of rate back until they hear of the drain.
    if (now < drained_at_ + board_.fabric().control.report_period) return refuse(Wait::kTurn);
    claim.gainer.reset();  // The old circuit still carries its traffic.
    claim.ordered = claim.removes = true;
  }
  if (!(claim.ordered ? has_room_for_good(now - since, move, claim, order) : has_room(for_now(), claim)))
    return false;
  if (counted) hold_dark(now, move.back(), victims_);
  return true;
}

// The less a move takes dark, the sooner waiting costs more than going ahead.
bool Staging::is_overdue(Duration waited, std::span<const Victim> victims) const {
  const Rate heaviest = std::ranges::max(victims, {}, &Victim::load).load;
  const Rate half_link = board_.fabric().link / 2;
  return waited >= settings_.stage_deadline * std::min(heaviest, half_link).value / half_link.value;
}

// Nothing will give the displaced pairs their circuits back, so their peaks must fit. `present` is the claim
// by the newest rows.
[[gnu::noinline]] bool Staging::has_room_for_good(Duration waited, std::span<const CrossConnect> move,
                                                  const Room::Claim& present, Order order) {
  if (has_judge()) return is_permitted(waited, move, mover_);
  const auto fits_now = [&] { return present.victims.empty() || has_room(for_now(), present); };
  // Traffic that is being dropped does not wait for traffic that may return.
  const auto relieves = [&] { return present.gainer && loses_traffic(*present.gainer); };
  const bool goes_by_present = order.follows_own_step && !peaks_.has_partial_rows();
  if (takes_unwatched(move, order.asked_at) && !goes_by_present && !relieves())
    return refuse(Wait::kUnwatched);
  const std::vector<Victim> victims = find_victims_at_peak(move, order.asked_at);
  const bool can_light = move.back().dst == kNoTor || !faults_.is_broken(move.back());
  if (victims.empty() || (can_light && is_brief(move, victims)))
    return fits_now() && try_move(move, present, order);
  const bool all_well =
      can_light && board_.parts().settled() && std::ranges::none_of(victims, [&](const Victim& victim) {
        return board_.conditions().stale(victim.circuit.pair()) || faults_.is_broken(victim.circuit) ||
               holds(board_.conditions().down, victim.circuit.spine);
      });
  if (all_well && relieves()) return fits_now();
  if (order.follows_own_step && order.has_resumed)
    order.follows_own_step = outlook_.peaks_mislead(board_.fabric().link);
  if (all_well && order.follows_own_step) return fits_now() && try_move(move, present, order);
  Room::Claim claim = present;
  claim.victims = victims;
  claim.overdue = is_overdue(waited, victims);
  claim.brief = false;
  if (claim.gainer) claim.gainer = gainer(move, victims, Mover::kOperator);
  return has_room(for_good(), claim) && try_move(move, claim, order);
}

// A rest shows only what a move takes away. Where traffic drops anyway, that is no measure of one that gains,
// or of one that takes a relay, which the policy then replaces.
bool Staging::try_move(std::span<const CrossConnect> move, const Room::Claim& claim, Order order) {
  if (claim.gainer && trials_.drops_anyway()) return true;
  const bool minds_relays =
      (mover_ == Mover::kOperator || only_replaces_drained(move)) && !trials_.drops_anyway() && any_relays();
  std::vector<CrossConnect> in_use;
  for (const CrossConnect circuit : move) {
    for (const CrossConnect old : board_.ports().at_ports_of(circuit)) {
      const auto replaces = [&](CrossConnect made) {
        return serves(made, old.pair()) && !faults_.is_broken(made);
      };
      if (forced(old) || std::ranges::any_of(move, replaces)) continue;
      const bool loaded = std::ranges::count(claim.victims, old, &Victim::circuit) > 0;
      const bool paused = order.follows_own_step && peaks_.peak_of(old.pair()) > Rate() &&
                          board_.row(old.src).find(old.dst).mean() == Rate();
      const bool relays = minds_relays && (faults_.is_broken(old) || for_good().may_relay(old));
      if (loaded || (rests(old) ? !paused : relays)) in_use.push_back(old);
    }
  }
  if (mover_ == Mover::kOperator) return try_without(std::move(in_use), {order.asked_at});
  const auto made = std::ranges::find_if(
      move, [&](CrossConnect each) { return each.dst != kNoTor && board_.on_drained_port(each.pair()); });
  return made == move.end() || try_without(std::move(in_use), {drained_at_, made->pair()});
}

// Which circuits relay is an estimate too, so all are tried while any traffic lacks circuits of its own.
bool Staging::any_relays() {
  peaks_.refresh();
  const Loads& loads = peaks_.offered().loads;
  return board_.fabric().relays_over_circuits() && loads.total_unplanned + loads.total_remainder > Rate();
}

bool Staging::passes_trial(std::span<const CrossConnect> circuits, Time asked_at) {
  const bool relays = any_relays();
  const auto is_needed = [&](CrossConnect half) {
    // A real ToR's other circuits may not take the pair's packets.
    const int others = trials_.sees_all_drops() ? board_.circuits(half.pair()) : 0;
    return peaks_.peak_of(half.pair()) > board_.circuit_rate(half.pair()) * others;
  };
  std::vector<CrossConnect> in_use;
  std::ranges::copy_if(circuits, std::back_inserter(in_use), [&](CrossConnect circuit) {
    return relays || std::ranges::any_of(board_.ports().halves(circuit), is_needed);
  });
  return try_without(std::move(in_use), {asked_at});
}

// A circuit that is dark or broken is out of use already, so resting it would show nothing. One that may
// mend waits for its trial, unless the load is nowhere near the room.
bool Staging::try_without(std::vector<CrossConnect> circuits, const Trials::Request& request) {
  const auto may_mend = [&](CrossConnect each) {
    return faults_.is_broken(each) && !faults_.is_dead(each, request.asked_at);
  };
  if (std::ranges::any_of(circuits, may_mend) && trials_.needs_traffic()) return refuse(Wait::kFault);
  std::erase_if(circuits, [&](CrossConnect each) { return !board_.lit(each) || faults_.is_broken(each); });
  const std::optional<Wait> wait = trials_.ask(circuits, request);
  return !wait || refuse(*wait);
}

// Whether the move lights every victim's pair again.
bool Staging::is_brief(std::span<const CrossConnect> move, std::span<const Victim> victims) const {
  return std::ranges::all_of(victims, [&](const Victim& victim) {
    return std::ranges::any_of(move,
                               [&](CrossConnect circuit) { return serves(circuit, victim.circuit.pair()); });
  });
}

// A circuit that is out of use counts too, since its traffic may soon be back. So does one that the policy
// has yet to light, against the policy: it would not undo the replacement of a drained circuit.
bool Staging::is_at_stake(CrossConnect old, Time asked_at) const {
  return !forced(old) && (board_.lit(old) || mover_ != Mover::kOperator) && !faults_.is_dead(old, asked_at);
}

bool Staging::takes_unwatched(std::span<const CrossConnect> move, Time asked_at) const {
  return std::ranges::any_of(move, [&](CrossConnect circuit) {
    return std::ranges::any_of(board_.ports().at_ports_of(circuit), [&](CrossConnect old) {
      return !peaks_.is_complete(old.src) && is_at_stake(old, asked_at);
    });
  });
}

std::vector<Victim> Staging::find_victims_at_peak(std::span<const CrossConnect> move, Time asked_at) {
  std::vector<Victim> victims = victims_;
  for (const CrossConnect circuit : move) {
    for (const CrossConnect old : board_.ports().at_ports_of(circuit)) {
      if (!is_at_stake(old, asked_at)) continue;
      const TorPair pair = old.pair();
      const SpineSet others = board_.ports().spines_of(pair) & board_.working(old.src) &
                              board_.draft().lit(old.src) & ~only(old.spine);
      const Rate load = peaks_.put_at_stake(pair).carried(board_.circuit_rate(pair),
                                                          count(faults_.reaching(pair, others)) + 1);
      if (const auto known = std::ranges::find(victims, old, &Victim::circuit); known != victims.end()) {
        known->load = std::max(known->load, load);
      } else if (load > Rate()) {
        victims.push_back({old, load});
      }
    }
  }
  return victims;
}

void Staging::hold_dark(Time now, CrossConnect last, std::span<const Victim> victims) {
  // A disconnection is never reported lit, and a report can be lost with a switch, so holds also expire.
  const Time expires = now + (last.dst == kNoTor ? 1 : 3) * board_.flight_time();
  for (const Victim& victim : victims) {
    holds_.push_back({last, victim.circuit.pair(), expires});
    ++dark_ports_[sender(victim.circuit.src)];
    ++dark_ports_[receiver(victim.circuit.dst)];
  }
}

bool Staging::admit_drained(CrossConnect circuit) {
  victims_.clear();
  for (const CrossConnect half : board_.ports().halves(circuit)) {
    if (peaks_.put_at_stake(half.pair()).rate > Rate() || half == circuit) victims_.push_back({half});
  }
  return has_room(for_good(), {.victims = victims_, .ordered = true, .removes = true});
}

// A sender relays over circuits only what its own links cannot take, so that is no help where a link further
// on is full.
bool Staging::carries(TorId src, std::span<const TorPair> crowded) {
  if (misses_demand() || !peaks_.is_complete()) return false;
  return for_good().carries(src, crowded) ||
         (!std::ranges::binary_search(crowded, src, {}, &TorPair::src) &&
          for_good().with_relays().carries(src)) ||
         (outlook_.allows_untried() && for_now().carries(src, {}));
}

bool Staging::carries(CrossConnect circuit, std::span<const TorPair> crowded) {
  if (rests(circuit) || for_good().carries(circuit.pair(), crowded)) return true;
  trials_.doubt(circuit);
  return for_now().carries(circuit.pair(), {}) && is_worth_a_trial(circuit, true);
}

bool Staging::carries_peak(TorPair pair) {
  peaks_.put_at_stake(pair);
  return for_good().carries(pair, {});
}

std::vector<TorPair> Staging::pairs_short_at_peak() {
  peaks_.refresh();
  std::vector<TorPair> pairs;
  for (const TorId src : peaks_.offered().rows.ids()) {
    for (const PairEntry& entry : peaks_.offered().rows[src].pairs) {
      const TorPair pair{src, entry.dst};
      const Claim claim = board_.scale().claim(src, {peaks_.peak_of(pair), pair.dst});
      if (claim.worth(board_.circuits(pair) + 1) >= board_.threshold()) pairs.push_back(pair);
    }
  }
  std::erase_if(pairs, [&](TorPair pair) { return carries_peak(pair); });
  return pairs;
}

void Staging::set_forced(std::span<const CrossConnect> circuits) {
  forced_.clear();
  for (const CrossConnect circuit : circuits)
    std::ranges::copy(board_.ports().halves(circuit), std::back_inserter(forced_));
  std::ranges::sort(forced_);
}

bool Staging::refuse(Wait wait) {
  refusal_ = wait;
  return false;
}

// A ToR that has only just gone may be back with its traffic, and one that has just been heard again reports
// too little at first.
bool Staging::misses_demand() {
  const Conditions& conditions = board_.conditions();
  const ControlSettings& control = board_.fabric().control;
  const Time now = board_.reviewed_at();
  if (conditions.tors_unheard > 0 ||
      (conditions.tors_gone > 0 && now < conditions.last_gone_at + longest_restart(control)))
    unheard_at_ = now;
  return now < unheard_at_ + control.quiet_after;
}

// What an operator moves for good shares its links with every ToR's traffic, so all of that must be known.
bool Staging::has_room(Room& room, const Room::Claim& claim) {
  if (claim.ordered && !claim.brief && misses_demand()) return refuse(Wait::kUnheard);
  // The estimate let a resting circuit go when its trial began, and has counted it as gone since.
  const auto is_resting = [&](const Victim& victim) { return rests(victim.circuit); };
  if (claim.ordered && std::ranges::any_of(claim.victims, is_resting)) {
    std::vector<Victim> others;
    std::ranges::remove_copy_if(claim.victims, std::back_inserter(others), is_resting);
    Room::Claim lesser = claim;
    lesser.victims = others;
    return others.empty() || has_room(room, lesser);
  }
  const bool admitted = room.admits(claim);
  if (admitted && !room.is_in_doubt(claim)) return true;
  return (&room == &for_good_ && may_try(claim)) || refuse(admitted ? Wait::kRoomInDoubt : Wait::kNoRoom);
}

[[gnu::noinline]] bool Staging::may_try(const Room::Claim& claim) {
  if (claim.gainer && trials_.drops_anyway()) return false;  // It would not be tried.
  if (!for_now().admits(claim)) return false;
  const bool surely = !for_now_.is_in_doubt(claim);
  bool worth = true;
  for (const Victim& victim : claim.victims) {
    worth &= is_worth_a_trial(victim.circuit, surely);
    if (worth) trials_.doubt(victim.circuit);
  }
  return worth;
}

bool Staging::serves(CrossConnect circuit, TorPair pair) const {
  return circuit.pair() == pair || (board_.ports().duplex() && circuit.pair() == pair.reversed());
}

bool Staging::is_victim(TorPair pair) const {
  return std::ranges::any_of(victims_, [&](const Victim& victim) { return serves(victim.circuit, pair); });
}

// A policy makes only moves that gain.
std::optional<TorPair> Staging::gainer(std::span<const CrossConnect> move, std::span<const Victim> victims,
                                       Mover mover) const {
  const auto built = std::ranges::find_if(
      move, [&](const CrossConnect& circuit) { return circuit.dst != kNoTor && !is_victim(circuit.pair()); });
  if (mover == Mover::kOperator && (built == move.end() || faults_.is_broken(*built))) return std::nullopt;
  const CrossConnect circuit = built != move.end() ? *built : move.back();
  if (mover != Mover::kOperator && !board_.ports().duplex()) return circuit.pair();
  const auto carried = [&](CrossConnect half) {
    const Claim claim = board_.scale().claim(half.src, board_.row(half.src).find(half.dst));
    return board_.scale().rate_of(claim.worth(board_.circuits(half.pair()) + 1));
  };
  const Halves halves = board_.ports().halves(circuit);
  Rate gain;
  for (const CrossConnect half : halves) gain += carried(half);
  for (const Victim& victim : victims) gain -= victim.load;
  if (mover == Mover::kOperator && gain <= Rate()) return std::nullopt;
  return std::ranges::max(halves, {}, carried).pair();
}

void Staging::refill(Time now) {
  if (now < refill_at_) return;
  refill_at_ = now + retry_after() / 2;
  std::erase_if(holds_, [&](const Hold& hold) {
    if (hold.expires > now && (hold.awaited.dst == kNoTor || !board_.lit(hold.awaited))) return false;
    --dark_ports_[sender(hold.pair.src)];
    --dark_ports_[receiver(hold.pair.dst)];
    return true;
  });
}

void Staging::find_victims(std::span<const CrossConnect> move, Mover mover) {
  mover_ = mover;
  victims_.clear();
  const PortTable& ports = board_.ports();
  const auto add = [&](Side side, Spine spine) {
    const std::optional<CrossConnect> old = ports.holder(side, spine);
    if (!old || is_guess(ports.own_cost(side, spine))) return;
    if (mover == Mover::kOperator && forced(*old)) return;
    const Rate load = board_.load(*old);
    if (load > Rate() && std::ranges::count(victims_, *old, &Victim::circuit) == 0)
      victims_.push_back({*old, load});
  };
  for (const auto [spine, src, dst] : move) {
    add(sender(src), spine);
    if (dst != kNoTor) add(receiver(dst), spine);
    if (!ports.duplex()) continue;
    add(receiver(src), spine);
    if (dst != kNoTor) add(sender(dst), spine);
  }
}

bool Staging::join_wave(Time now, std::int64_t count) {
  if (now >= wave_ends_) {
    wave_ends_ = now + board_.flight_time();
    in_wave_ = 0;
  }
  if (in_wave_ > 0 && in_wave_ + count > fabric_cap_) return false;
  in_wave_ += count;
  return true;
}

// A move cannot be split, so one that alone exceeds a cap passes it when nothing else there is dark.
bool Staging::within_allowance(std::span<const Victim> victims, std::int64_t per_side) const {
  if (!holds_.empty() && std::ssize(holds_) + std::ssize(victims) > fabric_cap_) return false;
  return std::ranges::all_of(victims, [&](const Victim& victim) {
    const auto allowed = [&](Side side) {
      const auto ports = std::ranges::count_if(victims, [&](const Victim& other) {
        return sender(other.circuit.src) == side || receiver(other.circuit.dst) == side;
      });
      return dark_ports_[side] == 0 || dark_ports_[side] + ports <= per_side;
    };
    return allowed(sender(victim.circuit.src)) && allowed(receiver(victim.circuit.dst));
  });
}

}  // namespace heliostat::planning
