// The state that every policy plans on: who holds each port, priced by the newest rows.
#pragma once

#include <deque>
#include <set>
#include <span>
#include <vector>

#include "base/work_list.h"
#include "control/planner/board/draft.h"
#include "control/planner/board/move_times.h"
#include "control/planner/board/working_parts.h"
#include "control/planner/demand/rows.h"
#include "control/planner/terms/conditions.h"
#include "control/planner/terms/effort.h"

namespace heliostat::planning {

// Both ports of a circuit cost what its pair would lose with one circuit fewer, or kLocked.
//
// The board keeps no state for a pair. Whatever changes about a sender only marks it, and a review then
// prices all of its ports afresh from its row. So inputs cost next to nothing, and their order cannot matter.
class Board {
 public:
  // A circuit that has come to carry nothing, and what it was worth before.
  struct Idled {
    CrossConnect circuit;
    Worth was = 0;
  };
  // What the board has noticed. Its readers remove what they have read.
  struct Findings {
    std::vector<Need> needs;    // Each circuit that a pair lacks and that would be worth the threshold.
    std::vector<Need> waiting;  // From the ledger: pairs that have begun to wait, or have a better case.
    std::vector<Need> guessed;  // The same for guesses, which would be buried where ports are short.
    std::vector<Idled> idled;
    std::vector<Port> emptied;
    WorkList<TorId> changed;  // Senders whose row or circuits have changed.
    WorkList<Side> to_wake;   // Watched sides at which a port has become cheaper.
  };

  static constexpr std::size_t kAllRows = std::numeric_limits<std::size_t>::max();

  explicit Board(const Fabric& fabric);
  // Comes before all else. Takes every circuit of `wiring` as lit.
  void inherit(Time now, const Wiring& wiring);

  [[nodiscard]] const Fabric& fabric() const { return fabric_; }
  [[nodiscard]] Spine spines() const { return spines_; }
  [[nodiscard]] SpineSet all_spines() const { return all_spines_; }
  [[nodiscard]] const WorthScale& scale() const { return scale_; }
  // The least that a circuit must be worth on an idle fabric.
  [[nodiscard]] Worth threshold() const { return threshold_; }
  // So many needs at once are a burst.
  [[nodiscard]] std::int64_t burst() const { return std::max<std::int64_t>(std::ssize(rows_) / 16, 256); }
  // From a stage until its circuits should be lit.
  [[nodiscard]] Duration flight_time() const { return flight_time_; }
  // The same as it has lately been measured, which is never less.
  [[nodiscard]] Duration move_time() const { return move_times_.usual(); }
  [[nodiscard]] MoveTimes& move_times() { return move_times_; }
  // Every plan begins with a review, so this is the time of the one in hand.
  [[nodiscard]] Time reviewed_at() const { return reviewed_at_; }
  [[nodiscard]] const Row& row(TorId src) const { return rows_[src]; }
  [[nodiscard]] const IdVector<TorId, Row>& rows() const { return rows_; }
  // As its row says, but without a cache miss.
  [[nodiscard]] bool has_guesses(TorId src) const { return guessed_[src] != 0; }
  // What all rows have for each ToR, on average.
  [[nodiscard]] const IdVector<TorId, Rate>& bound_for() const { return bound_for_; }
  [[nodiscard]] Rate total_traffic() const;
  [[nodiscard]] const Conditions& conditions() const { return conditions_; }
  [[nodiscard]] const WorkingParts& parts() const { return parts_; }
  [[nodiscard]] WorkingParts& parts() { return parts_; }
  [[nodiscard]] const Draft& draft() const { return draft_; }
  [[nodiscard]] const PortTable& ports() const { return ports_; }
  [[nodiscard]] PortTable& ports_for_trial() { return ports_; }
  [[nodiscard]] Findings& findings() { return findings_; }

  // The cost of a side's cheapest port; kLocked at a stale ToR.
  [[nodiscard]] Worth floor(Side side) const {
    return conditions_.stale(tor_of(side)) ? kLocked : ports_.lowest_cost(side);
  }
  [[nodiscard]] Worth floor(TorPair pair) const {
    return ports_.joining(pair, all_spines_) == 0 ? kLocked
                                                  : floor(sender(pair.src)) + floor(receiver(pair.dst));
  }
  // Whether one of the pair's circuits is.
  [[nodiscard]] bool on_drained_port(TorPair pair) const {
    return conditions_.ever_barred != 0 &&
           (ports_.spines_of(pair) &
            (conditions_.drained[sender(pair.src)] | conditions_.drained[receiver(pair.dst)])) != 0;
  }
  // Whether the cabling joins the pair on under half of the spines.
  [[nodiscard]] bool shares_few_spines(TorPair pair) const {
    return ports_.bundles() != nullptr &&
           std::cmp_less(2 * count(ports_.joining(pair, all_spines_)), spines_);
  }
  [[nodiscard]] bool lit(CrossConnect circuit) const { return holds(draft_.lit(circuit.src), circuit.spine); }
  [[nodiscard]] bool pinned(CrossConnect circuit) const {
    return holds(senders_[circuit.src].pinned, circuit.spine);
  }
  // See trials.h.
  [[nodiscard]] SpineSet resting(TorId src) const { return senders_[src].resting; }
  // The spines on which a sender has circuits that work, or will.
  [[nodiscard]] SpineSet working(TorId src) const;
  [[nodiscard]] int circuits(TorPair pair) const { return count(ports_.spines_of(pair) & working(pair.src)); }
  [[nodiscard]] Rate circuit_rate(TorPair pair) const { return scale_.circuit_rate(pair); }
  // What a pair's circuit after the first `circuits` is worth, if that reaches `bar` or is guessed. Else 0.
  [[nodiscard]] Worth next_worth(TorId src, const PairEntry& pair, int circuits, Worth bar) const {
    if (const Worth worth = scale_.claim(src, pair).worth(circuits + 1); worth >= bar)
      return std::max(worth, kLeastTraffic);
    return circuits < pair.guessed ? pair.guess_worth : 0;
  }
  // The same by the pair's newest row.
  [[nodiscard]] Worth next_worth(TorPair pair, Worth bar) const {
    return next_worth(pair.src, rows_[pair.src].find(pair.dst), circuits(pair), bar);
  }
  // What a circuit that is worth `own` to its pair is worth with its reverse, if it comes with one.
  [[nodiscard]] Worth with_reverse(TorPair pair, Worth own) const {
    return ports_.duplex() && own > 0 ? worth_of_link(own, next_worth(pair.reversed(), 1)) : own;
  }
  // The traffic that would have to go another way if a circuit went dark.
  [[nodiscard]] Rate load(CrossConnect circuit) const;
  // A pair's traffic beyond all its circuits, lit or not.
  [[nodiscard]] Rate unserved(TorPair pair) const {
    return rows_[pair.src].find(pair.dst).demand().beyond(circuit_rate(pair), circuits(pair));
  }
  // The most of that which any pair would have while the move keeps one of its circuits dark.
  [[nodiscard]] Rate most_left_by(std::span<const CrossConnect> move) const;
  // Whether nothing has changed about the need's sender since it was found.
  [[nodiscard]] bool stands(Need need) const { return need.review == reviews_[need.pair.src]; }

  void set_row(Time now, const RowView& row) {
    assign_row(now, row);
    mark_in_turn(row.src);
  }
  void set_guess(const Expectation& guess);
  void confirm(CrossConnect lit);
  // A ToR that goes loses its demand.
  void set_freshness(Time now, TorId tor, Freshness freshness);
  void set_usable(Spine spine, bool usable);
  void set_stalled(Spine spine, bool stalled);
  void set_slow(Spine spine, bool slow) { ports_.set_slow(spine, slow); }
  void set_stuck(TorId dst, Spine spine, bool stuck);
  // A circuit on a failed port counts for nothing, and no other is put there.
  void set_failed(Port port, bool failed);
  void set_failed_fibres(BundleId bundle, std::size_t fibres);
  // Disconnects those circuits, which frees their other ports. An operator's stay, and wait for the repair.
  // So do those on drained ports, which could not be built again.
  void clear_failed_ports();
  // Evicts the lightest circuits of each bundle that holds more than it has fibres.
  void clear_overfull_bundles(Effort& effort);
  // Drained ports are closed like failed ones, except that their circuits stay, and go on carrying traffic.
  void set_drained(IdVector<Side, SpineSet> drained);
  void set_restarting(SpineSet spines) { conditions_.restarting = spines; }
  // No drained port holds a circuit any more.
  void drained_ports_emptied();
  // Both lock a circuit: a pinned one for good, and one that an operator ordered until it is lit.
  void set_pinned(CrossConnect circuit, bool pinned);
  void set_ordered(CrossConnect circuit);
  // A resting circuit keeps its ports, but counts for nothing. This is for one half of a link.
  void set_resting(CrossConnect circuit, bool resting) {
    assign(senders_[circuit.src].resting, circuit.spine, resting);
    mark(circuit.src);
  }
  // Nobody waits for it to light any more.
  void end_order(CrossConnect circuit);
  // Has the advisers look at the pairs that wait there, if the side is watched.
  [[gnu::always_inline]] void wake(Side side) {
    if (watched_[side] != 0) findings_.to_wake.add(side);
    if (ports_.duplex() && watched_[opposite(side)] != 0) findings_.to_wake.add(opposite(side));
  }
  // Each pair once, at its sender.
  void wake_all();
  void watch(Side side, bool watched) { watched_[side] = watched ? 1 : 0; }

  void mark(TorId src) {
    ++reviews_[src];
    unreviewed_.add(src);
  }
  void mark_all();
  // For a new row, which a review may put off without harm: until then it is as if the row had not come. So
  // past the limit for one plan, the sender waits in line.
  void mark_in_turn(TorId src) {
    if (unreviewed_.size() < marks_at_once_) return mark(src);
    if (std::exchange(in_line_[src], 1) == 0) line_.emplace_back(src, reviewed_at_);
  }
  // Sets that limit, and marks the senders that have waited longest, up to it.
  void admit_rows(std::size_t most);
  [[nodiscard]] bool rows_wait() const { return !line_.empty(); }
  [[nodiscard]] Time rows_wait_since() const { return line_.empty() ? kNever : line_.front().second; }
  [[nodiscard]] bool has_news() const { return !unreviewed_.empty(); }
  [[nodiscard]] std::size_t marked() const { return unreviewed_.size(); }
  // Prices the ports of every marked sender, and finds its needs.
  void review(Effort& effort);
  // For when no adviser will read them.
  void drop_findings();

  // On a duplex fabric, all of these act on both halves of a link, and price each by its own row.
  //
  // Takes both ports whatever they cost, and marks every sender concerned. The new circuit costs `worth`
  // until the review. The caller sees to its fibres.
  void connect(CrossConnect circuit, Worth worth = kLocked);
  // Disconnects what must go to leave the circuit its fibres.
  void free_fibres(CrossConnect circuit) {
    if (ports_.lacks_fibres(circuit)) evict(ports_.fibres_for(circuit));
  }
  // The move with those disconnections written out, for staging to judge.
  [[nodiscard]] Move with_fibres(const Move& move);
  // Makes such a move, which meets `need`.
  void connect(std::span<const CrossConnect> move, Need need);
  // Takes ports and fibres without marks, for the front, which keeps count itself of the circuits that its
  // pairs lack.
  void take_ports(CrossConnect circuit, Worth worth) {
    ports_.plain() ? take_half(circuit, worth) : take_on_equipment(circuit, worth);
  }
  // The same without reading a row, so the reverse of a link costs nothing until price_new_halves() or the
  // ledger finds that it has traffic.
  void take_spare_ports(CrossConnect circuit, Worth worth) {
    ports_.plain() ? take_half(circuit, worth) : take_spare_on_equipment(circuit, worth);
  }
  void price_new_halves(TorPair pair, Worth worth) {
    const SpineSet spines = ports_.spines_of(pair) & ports_.own_cheaper_than(sender(pair.src), kLeastTraffic);
    if (spines == 0) return;
    for (const Side side : {sender(pair.src), receiver(pair.dst)}) ports_.set_costs(side, spines, worth);
  }
  // Call before take_ports() displaces a busy circuit. Its traffic will go to any that its pair has to spare,
  // so those are closed to guesses and sweeps until the review.
  void hold_surplus(CrossConnect going) {
    hold_surplus_of_half(going);
    if (ports_.duplex()) hold_surplus_of_half(going.reversed());
  }
  // Where the draft gives a guess the port of a lit circuit, and later moves have left that circuit's pair in
  // need of it, puts the circuit back if it is on one of `spines`.
  void take_back_from_guesses(Effort& effort, SpineSet spines);
  // For an idle circuit, whose sender need not be marked.
  void disconnect(CrossConnect circuit) {
    disconnect_half(circuit);
    if (ports_.duplex() && ports_.has(circuit.reversed())) disconnect_half(circuit.reversed());
  }
  // These concern spare ports only, so they wake nobody. A pair that must leave idle circuits alone has a
  // timer.
  void set_idle_cost(CrossConnect circuit, Worth cost) {
    for (const Side side : {sender(circuit.src), receiver(circuit.dst)})
      ports_.set_costs(side, only(circuit.spine), cost);
  }
  void age_emptied(Port port) {
    if (ports_.peer(port.side, port.spine) == kNoTor && ports_.own_cost(port.side, port.spine) == kFreed)
      ports_.set(port.side, port.spine, kNoTor, kEmpty);
  }
  void flush(Time now, SpineSet spines, Plan& plan) {
    draft_.flush(now, spines, ports_, plan.stage.changes, plan.unneeded);
  }

 private:
  struct Sender {
    SpineSet pinned = 0;
    SpineSet resting = 0;
    SpineSet ordered = 0;       // With an operator's circuit that is not lit yet.
    bool awaits_light = false;  // Some price will change when a circuit is lit.
  };

  // A pair that may want more circuits than it has.
  struct Lack {
    const PairEntry* entry = nullptr;
    int circuits = 0;
  };

  template <std::size_t kMostBlocks>
  void review(TorId src);
  [[nodiscard]] SpineSet surest_of(TorId src, SpineSet spines, int most) const;
  SpineSet price_pair(TorId src, const PairEntry& pair, SpineSet working, SpineSet open);
  SpineSet price_gone(TorId src, SpineSet open);
  void set_costs(TorPair pair, SpineSet spines, Worth cost);
  void clear(Side side, Spine spine, Worth was);
  void disconnect_half(CrossConnect circuit) {
    for (const Side side : {receiver(circuit.dst), sender(circuit.src)}) {
      const Worth was = ports_.own_cost(side, circuit.spine);
      if (was > kFreed) wake(side);
      clear(side, circuit.spine, was);
    }
  }
  void take_half(CrossConnect circuit, Worth worth);
  void take_on_equipment(CrossConnect circuit, Worth worth);
  void take_spare_on_equipment(CrossConnect circuit, Worth worth);
  void connect_half(CrossConnect circuit, Worth worth);
  void hold_surplus_of_half(CrossConnect going);
  void evict(const PortTable::Fibres& fibres);
  void bar_port(IdVector<Side, SpineSet>& barred, Port port, bool member);
  void reprice(Side side, Spine spine);
  void assign_row(Time now, const RowView& row);

  const Fabric& fabric_;
  Spine spines_;
  SpineSet all_spines_;
  WorthScale scale_;
  Worth threshold_;
  Duration flight_time_;
  MoveTimes move_times_{flight_time_};
  Time unsure_until_ = kLongAgo;  // Circuits that an earlier planner staged may still be dark.
  Time reviewed_at_ = kLongAgo;
  bool guess_drafted_ = false;
  PortTable ports_;
  Draft draft_;
  Conditions conditions_;
  WorkingParts parts_{fabric_};
  IdVector<TorId, Row> rows_;
  IdVector<TorId, std::uint8_t> guessed_ = IdVector<TorId, std::uint8_t>(fabric_.tors);
  IdVector<TorId, Rate> bound_for_;
  Rate total_remainder_;
  IdVector<TorId, Sender> senders_;
  IdVector<TorId, std::uint8_t> reviews_;
  IdVector<Side, std::uint8_t> watched_;
  WorkList<TorId> unreviewed_;
  std::deque<std::pair<TorId, Time>> line_;  // With about when each joined it.
  IdVector<TorId, std::uint8_t> in_line_ = IdVector<TorId, std::uint8_t>(fabric_.tors);
  std::size_t marks_at_once_ = kAllRows;
  std::set<Port> reported_failed_;  // On a duplex fabric, either port of a ToR fails both.
  std::set<Port> failed_ports_;     // Those that may hold a circuit.
  Findings findings_;
  std::vector<Lack> lacking_;  // Scratch.
};

[[gnu::always_inline]] inline SpineSet Board::working(TorId src) const {
  SpineSet spines =
      all_spines_ & ~ports_.empty(sender(src)) & ~conditions_.down & (~conditions_.stalled | draft_.lit(src));
  spines &= ~resting(src);
  for_each_spine(spines & conditions_.ever_barred, [&](Spine spine) {
    const Side far = receiver(ports_.peer(sender(src), spine));
    if (conditions_.barred(sender(src), spine) || conditions_.barred(far, spine)) spines &= ~only(spine);
  });
  return spines;
}

// A price of traffic stands until it is off by an eighth, so noise touches no receiver and wakes nobody.
[[gnu::always_inline]] inline void Board::set_costs(TorPair pair, SpineSet spines, Worth cost) {
  const Side from = sender(pair.src);
  const Worth slack = cost > kLeastTraffic && cost != kLocked ? cost / kPriceSteps : 0;
  const SpineSet dearer = spines & ~ports_.own_cheaper_than(from, cost + slack + 1);
  const SpineSet cheaper =
      spines & ports_.own_cheaper_than(from, std::max(cost - slack, std::min(cost, kLeastTraffic + 1)));
  if ((dearer | cheaper) == 0) return;
  for (const Side side : {from, receiver(pair.dst)}) {
    ports_.set_costs(side, spines, cost);
    if (dearer != 0 && (watched_[side] != 0 || ports_.duplex()) &&
        ports_.lowest_cost(side) == ports_.cost(side, first(dearer)))
      wake(side);
  }
}

// `was` is the port's cost. It is passed in so that the port's cache line is only written, which stalls
// nothing.
inline void Board::clear(Side side, Spine spine, Worth was) {
  Worth cost = kFreed;
  if (!is_spare(was)) {
    if (holds(conditions_.down, spine) || conditions_.barred(side, spine)) cost = kLocked;
    wake(side);
    if (is_guess(was) && sends(side)) findings_.changed.add(tor_of(side));  // So that the guess waits again.
  }
  ports_.set(side, spine, kNoTor, cost);
  findings_.emptied.push_back({side, spine});
  if (sends(side)) draft_.set({spine, tor_of(side), kNoTor});
}

inline void Board::take_half(CrossConnect circuit, Worth worth) {
  const auto [spine, src, dst] = circuit;
  const auto displace = [&](Side side) {
    if (const TorId peer = ports_.peer(side, circuit.spine); peer != kNoTor)
      clear(facing(side, peer), circuit.spine, ports_.own_cost(side, circuit.spine));
  };
  displace(sender(src));
  displace(receiver(dst));
  ports_.set(sender(src), spine, dst, worth);
  ports_.set(receiver(dst), spine, src, worth);
  draft_.set(circuit);
  guess_drafted_ |= is_guess(worth) && !is_spare(worth);
  findings_.changed.add(src);
}

}  // namespace heliostat::planning
