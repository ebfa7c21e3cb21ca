// The board's inputs and moves. pricing.cpp has its reviews.
#include "control/planner/board/board.h"

#include <numeric>

namespace heliostat::planning {

Board::Board(const Fabric& fabric)
    : fabric_(fabric),
      spines_(static_cast<Spine>(fabric.demand_aware.spines)),
      all_spines_(spines_below(spines_)),
      scale_(fabric),
      threshold_(scale_.worth_of(fabric.planner.threshold(fabric.link))),
      flight_time_(fabric.flight_time()),
      ports_(fabric),
      draft_(fabric),
      conditions_(fabric.tors),
      rows_(fabric.tors, Row{.free_buffer = fabric.buffer}),
      bound_for_(fabric.tors),
      senders_(fabric.tors),
      reviews_(fabric.tors),
      watched_(2 * fabric.tors),
      unreviewed_(fabric.tors),
      findings_{.changed = WorkList<TorId>(fabric.tors), .to_wake = WorkList<Side>(2 * fabric.tors)} {
  // A port that is not cabled counts as one that has failed for good.
  if (fabric.all_ports_cabled()) return;
  for (const Side side : watched_.ids()) {
    for (Spine spine = 0; spine < spines_; ++spine) {
      if (!fabric.has_port(draft_.id_of(spine), tor_of(side)))
        bar_port(conditions_.failed, {side, spine}, true);
    }
  }
}

void Board::inherit(Time now, const Wiring& wiring) {
  for (const TorId src : rows_.ids()) {
    for (Spine spine = 0; spine < spines_; ++spine) {
      const TorId dst = wiring[draft_.id_of(spine)].dst_of(src);
      draft_.inherit(now, {spine, src, dst});
      if (dst == kNoTor) continue;
      ports_.set(sender(src), spine, dst, kFreed);
      ports_.set(receiver(dst), spine, src, kFreed);
      unsure_until_ = now + 2 * flight_time_;
      for (const Side side : {sender(src), receiver(dst)}) {
        // The log is from before the rack's class lost this spine.
        if (!fabric_.has_port(draft_.id_of(spine), tor_of(side))) failed_ports_.insert({side, spine});
      }
    }
  }
}

Rate Board::load(CrossConnect circuit) const {
  const Worth cost = ports_.own_cost(sender(circuit.src), circuit.spine);
  if (cost <= kLeastTraffic || !lit(circuit)) return {};
  if (cost != kLocked) return scale_.rate_of(cost);
  if (holds(conditions_.down, circuit.spine) || conditions_.gone(circuit.dst)) return {};
  const Claim claim = scale_.claim(circuit.src, rows_[circuit.src].find(circuit.dst));
  return scale_.rate_of(claim.worth(std::max(std::min(circuits(circuit.pair()), claim.in_use()), 1)));
}

Rate Board::most_left_by(std::span<const CrossConnect> move) const {
  Rate most;
  for (const CrossConnect circuit : move) {
    for (const CrossConnect old : ports_.at_ports_of(circuit)) {
      if (const Worth lost = ports_.own_cost(sender(old.src), old.spine); !is_guess(lost))
        most = std::max(most, unserved(old.pair()) + scale_.rate_of(lost));
    }
  }
  return most;
}

void Board::assign_row(Time now, const RowView& row) {
  Row& known = rows_[row.src];
  for (const PairEntry& entry : known.pairs) bound_for_[entry.dst] -= entry.mean();
  total_remainder_ -= known.remainder;
  known.assign(now, row);
  guessed_[row.src] = known.guessed ? 1 : 0;
  total_remainder_ += known.remainder;
  for (const PairEntry& entry : known.pairs) bound_for_[entry.dst] += entry.mean();
}

Rate Board::total_traffic() const {
  return std::accumulate(bound_for_.begin(), bound_for_.end(), total_remainder_);
}

void Board::admit_rows(std::size_t most) {
  for (; !line_.empty() && unreviewed_.size() < most; line_.pop_front()) {
    in_line_[line_.front().first] = 0;
    mark(line_.front().first);
  }
  marks_at_once_ = line_.empty() ? most : 0;
}

void Board::set_guess(const Expectation& guess) {
  const PairEntry entry = rows_[guess.src].set_guess(guess);
  guessed_[guess.src] = 1;
  // A guess prices only the circuits that its pair's traffic does not use, and mostly there are none.
  if (count(ports_.spines_of({guess.src, guess.dst})) > scale_.claim(guess.src, entry).in_use())
    return mark(guess.src);
  if (guess.circuits > 0 || watched_[sender(guess.src)] != 0) findings_.changed.add(guess.src);
}

void Board::confirm(CrossConnect lit) {
  if (!draft_.confirm(lit)) return;
  Sender& state = senders_[lit.src];
  state.ordered &= ~draft_.lit(lit.src);
  if (state.awaits_light) mark(lit.src);
}

void Board::set_freshness(Time now, TorId tor, Freshness freshness) {
  if (conditions_.freshness[tor] == freshness) return;
  if (conditions_.gone(tor)) --conditions_.tors_gone;
  if (conditions_.freshness[tor] == Freshness::kStale) --conditions_.tors_unheard;
  if (freshness == Freshness::kStale) ++conditions_.tors_unheard;
  conditions_.freshness[tor] = freshness;
  if (conditions_.gone(tor)) {
    ++conditions_.tors_gone;
    conditions_.gone_at[tor] = now;
    conditions_.last_gone_at = conditions_.tors_gone == 1 ? now : std::max(conditions_.last_gone_at, now);
    assign_row(now, {tor, Rate(), fabric_.buffer});
  }
  mark(tor);
  for (Spine spine = 0; spine < spines_; ++spine) reprice(receiver(tor), spine);
  wake(sender(tor));
  wake(receiver(tor));
}

void Board::set_usable(Spine spine, bool usable) {
  if (holds(conditions_.down, spine) != usable) return;
  assign(conditions_.down, spine, !usable);
  for (const Side side : watched_.ids()) reprice(side, spine);
  mark_all();
}

// On busy machines switches stall a hundred times a second, so this must not review every sender. Only those
// with a circuit that has yet to light there gain or lose one.
void Board::set_stalled(Spine spine, bool stalled) {
  if (holds(conditions_.stalled, spine) == stalled) return;
  assign(conditions_.stalled, spine, stalled);
  ports_.set_closed(conditions_.stalled);
  for (const TorId src : rows_.ids()) {
    if (!holds(draft_.lit(src), spine) && ports_.peer(sender(src), spine) != kNoTor) mark(src);
  }
  wake_all();
}

void Board::bar_port(IdVector<Side, SpineSet>& barred, Port port, bool member) {
  conditions_.ever_barred |= only(port.spine);
  for (const Side side : {port.side, opposite(port.side)}) {
    if (side != port.side && !ports_.duplex()) continue;
    assign(barred[side], port.spine, member);
    reprice(side, port.spine);
  }
}

void Board::set_stuck(TorId dst, Spine spine, bool stuck) {
  bar_port(conditions_.stuck, {receiver(dst), spine}, stuck);
}

void Board::set_failed(Port port, bool failed) {
  if (!fabric_.has_port(draft_.id_of(port.spine), tor_of(port.side))) return;
  if (failed) {
    reported_failed_.insert(port);
    failed_ports_.insert(port);
  } else {
    reported_failed_.erase(port);
    failed_ports_.erase(port);
  }
  bar_port(conditions_.failed, port,
           failed || (ports_.duplex() && reported_failed_.contains({opposite(port.side), port.spine})));
}

void Board::set_failed_fibres(BundleId bundle, std::size_t fibres) {
  Bundles* bundles = ports_.bundles();
  if (bundles != nullptr && bundle.value < bundles->size() && bundles->set_failed(bundle, fibres)) wake_all();
}

void Board::clear_overfull_bundles(Effort& effort) {
  Bundles* bundles = ports_.bundles();
  if (bundles == nullptr) return;
  std::erase_if(bundles->overfull(), [&](BundleId bundle) {
    while (bundles->free(bundle) < 0) {
      review(effort);
      const auto [circuit, cost] = ports_.lightest_in(bundle, bundles->spine_of(bundle));
      if (cost >= kLocked) return false;
      connect({circuit.spine, circuit.src, kNoTor});
      effort.resume_at(effort.now);
    }
    return true;
  });
}

void Board::clear_failed_ports() {
  std::erase_if(failed_ports_, [&](Port port) {
    const auto [side, spine] = port;
    if (const std::optional<CrossConnect> circuit = ports_.holder(side, spine)) {
      const Sender& state = senders_[circuit->src];
      const SpineSet drained =
          conditions_.drained[sender(circuit->src)] | conditions_.drained[receiver(circuit->dst)];
      if (!conditions_.usable(spine) || holds(state.pinned | state.ordered | drained, spine)) return false;
      connect({spine, circuit->src, kNoTor});
    }
    // The ports of an idle circuit are freed without a look at them.
    reprice(side, spine);
    if (ports_.duplex()) reprice(opposite(side), spine);
    return true;
  });
}

void Board::set_drained(IdVector<Side, SpineSet> drained) {
  const IdVector<Side, SpineSet> before = std::exchange(conditions_.drained, std::move(drained));
  for (const Side side : before.ids()) {
    conditions_.ever_barred |= conditions_.drained[side];
    for_each_spine(before[side] ^ conditions_.drained[side], [&](Spine spine) { reprice(side, spine); });
  }
}

void Board::drained_ports_emptied() {
  conditions_.ever_barred = conditions_.restarting;
  for (const Side side : watched_.ids())
    conditions_.ever_barred |= conditions_.failed[side] | conditions_.stuck[side];
}

void Board::set_pinned(CrossConnect circuit, bool pinned) {
  for (const CrossConnect half : ports_.halves(circuit)) {
    assign(senders_[half.src].pinned, half.spine, pinned);
    mark(half.src);
  }
}

void Board::set_ordered(CrossConnect circuit) {
  for (const auto [spine, src, dst] : ports_.halves(circuit)) {
    senders_[src].ordered |= only(spine) & ~draft_.lit(src);
    for (const Side side : {sender(src), receiver(dst)}) {
      if (holds(conditions_.failed[side], spine)) failed_ports_.insert({side, spine});
    }
    mark(src);
  }
}

void Board::end_order(CrossConnect circuit) {
  if (!holds(senders_[circuit.src].ordered, circuit.spine) || !ports_.has(circuit)) return;
  for (const CrossConnect half : ports_.halves(circuit)) {
    senders_[half.src].ordered &= ~only(half.spine);
    mark(half.src);
  }
}

void Board::drop_findings() {
  for (const Port port : findings_.emptied) age_emptied(port);
  findings_.emptied.clear();
  findings_.needs.clear();
  findings_.waiting.clear();
  findings_.guessed.clear();
  findings_.idled.clear();
}

void Board::wake_all() {
  findings_.to_wake.drain([](Side) {});
  for (const TorId src : rows_.ids()) wake(sender(src));
}

void Board::mark_all() {
  for (const TorId src : rows_.ids()) mark(src);
}

void Board::reprice(Side side, Spine spine) {
  if (const std::optional<CrossConnect> circuit = ports_.holder(side, spine)) return mark(circuit->src);
  const bool closed = holds(conditions_.down, spine) || conditions_.barred(side, spine) ||
                      holds(conditions_.drained[side], spine);
  ports_.set(side, spine, kNoTor, closed ? kLocked : kEmpty);
  wake(side);
}

void Board::hold_surplus_of_half(CrossConnect going) {
  const Side from = sender(going.src);
  const SpineSet unused = ports_.own_cheaper_than(from, kLeastTraffic);
  const SpineSet surplus = ports_.spines_of(going.pair()) & unused;
  if (surplus == 0 || holds(unused, going.spine)) return;
  set_costs(going.pair(), surplus, kLeastTraffic);
  mark(going.src);
}

void Board::take_back_from_guesses(Effort& effort, SpineSet spines) {
  if (!std::exchange(guess_drafted_, false)) return;
  for (const CrossConnect& old : draft_.going()) {
    if (!holds(spines, old.spine)) continue;
    const Worth dearer =
        std::max(ports_.cost(sender(old.src), old.spine), ports_.cost(receiver(old.dst), old.spine));
    if (is_spare(dearer) || !is_guess(dearer)) continue;
    const int lit = count(ports_.spines_of(old.pair()) & working(old.src) & draft_.lit(old.src));
    if (lit >= scale_.claim(old.src, rows_[old.src].find(old.dst)).in_use()) continue;
    if (!is_guess(ports_.fibres_for(old).cost)) continue;
    free_fibres(old);
    connect(old, scale_.full_circuit(old.pair()));
    effort.resume_at(effort.now);
  }
}

[[gnu::noinline]] void Board::evict(const PortTable::Fibres& fibres) {
  for (const CrossConnect circuit : fibres.evicted) connect({circuit.spine, circuit.src, kNoTor});
}

Move Board::with_fibres(const Move& move) {
  if (ports_.bundles() == nullptr) return move;
  Move whole;
  Trial trial(ports_);
  for (const CrossConnect circuit : move) {
    for (const CrossConnect evicted : ports_.fibres_for(circuit).evicted)
      whole.push_back({evicted.spine, evicted.src, kNoTor});
    whole.push_back(circuit);
    trial.connect(circuit);
  }
  return whole;
}

HELIO_INNER_LOOP void Board::take_on_equipment(CrossConnect circuit, Worth worth) {
  free_fibres(circuit);
  if (!ports_.duplex()) return take_half(circuit, worth);
  for (const CrossConnect half : ports_.halves(circuit))
    take_half(half, std::max(next_worth(half.pair(), 1), kFreed));
}

HELIO_INNER_LOOP void Board::take_spare_on_equipment(CrossConnect circuit, Worth worth) {
  free_fibres(circuit);
  take_half(circuit, worth);
  if (ports_.duplex()) take_half(circuit.reversed(), kFreed);
}

void Board::connect(CrossConnect circuit, Worth worth) {
  if (!ports_.duplex()) return connect_half(circuit, worth);
  if (circuit.dst != kNoTor) {
    for (const CrossConnect half : ports_.halves(circuit))
      connect_half(half, worth == kLocked ? kLocked : std::max(next_worth(half.pair(), 1), kFreed));
    return;
  }
  const TorId peer = ports_.peer(receiver(circuit.src), circuit.spine);
  connect_half(circuit, worth);
  if (peer != kNoTor) connect_half({circuit.spine, peer, kNoTor}, worth);
}

void Board::connect_half(CrossConnect circuit, Worth worth) {
  const auto [spine, src, dst] = circuit;
  if (ports_.has(circuit)) return;
  const auto displace = [&](Side side) {
    const std::optional<CrossConnect> old = ports_.holder(side, spine);
    if (old) senders_[old->src].resting &= ~only(spine);
    if (!old || is_spare(ports_.own_cost(side, spine))) return;
    senders_[old->src].pinned &= ~only(spine);
    senders_[old->src].ordered &= ~only(spine);
    // Until the review, the pair's other circuits must not look as cheap as the one that it has lost.
    const SpineSet others = ports_.spines_of(old->pair()) &
                            ports_.own_cheaper_than(sender(old->src), kLocked) &
                            ~ports_.own_cheaper_than(sender(old->src), kLeastTraffic) & ~only(spine);
    if (others != 0) set_costs(old->pair(), others, scale_.full_circuit(old->pair()));
    hold_surplus_of_half(*old);
    mark(old->src);
  };
  displace(sender(src));
  if (dst == kNoTor) {
    return disconnect_half({spine, src, ports_.peer(sender(src), spine)});
  }
  displace(receiver(dst));
  take_half(circuit, worth);
  mark(src);
}

void Board::connect(std::span<const CrossConnect> move, Need need) {
  for (const CrossConnect& circuit : move) {
    // A circuit that only shifts keeps about its price until the review.
    const Worth worth =
        circuit.dst == kNoTor || circuit.pair() == need.pair ? need.worth : next_worth(circuit.pair(), 1);
    connect(circuit, std::max(worth, kFreed));
  }
}

}  // namespace heliostat::planning
