#include "planner/board.h"

#include "base/prefetch.h"

namespace heliostat::planning {
namespace {

constexpr Duration kBarsPeriod = 1ms;

// Up to `most` of `lanes`: lit ones before dark ones, and low ones before high.
LaneSet best_of(LaneSet lanes, LaneSet lit, int most) {
  if (count(lanes) <= most) return lanes;
  LaneSet best = 0;
  for (; most > 0; --most) {
    const LaneSet left = lanes & ~best;
    best |= only(first((left & lit) != 0 ? left & lit : left));
  }
  return best;
}

}  // namespace

Board::Board(const Fabric& fabric, const Wiring& wiring, Time now)
    : fabric_(fabric),
      flight_time_(fabric.flight_time()),
      demand_(fabric),
      bars_(fabric),
      ports_(fabric.tors, lanes()),
      log_(fabric, wiring, now),
      tors_(fabric.tors),
      freshness_(fabric.tors),
      floors_(2 * fabric.tors, lanes() > 0 ? 0 : kLocked) {
  for (const TorId tor : tors_.ids()) {
    for (Lane lane = 0; lane < lanes(); ++lane) {
      const Matching& matching = wiring[log_.spine_of(lane)];
      ports_.set(sender(tor), lane, matching.dst_of(tor), 0);
      ports_.set(receiver(tor), lane, matching.src_of(tor), 0);
    }
  }
}

Rate Board::load_of_demanded(Wire wire) const {
  if (!lit(wire) || down(wire.lane) || gone(wire.dst)) return {};
  if (is_guess(ports_.cost(sender(wire.src), wire.lane))) return {};
  const PairState state = demand_.state(wire.pair());
  const int in_use = state.demand.circuits_wanted(fabric_.link, Rate(1));
  return state.demand.carried(fabric_.link, std::max(std::min(state.lit, in_use), 1));
}

// A row takes little computing but several cache misses. So senders are loaded some rows ahead, and
// receivers, which only the row can name, are priced some rows behind.
HELIO_INNER_LOOP std::int64_t Board::set_demand(Time now, std::span<const RowView> rows) {
  constexpr std::size_t kRowsAhead = 3;
  constexpr std::size_t kMostUnpriced = 48;
  std::int64_t changes = 0;
  if (rows.size() >= fabric_.tors / 16) demand_.prefetch_all_sums();  // They name most receivers.
  for_each_ahead<kRowsAhead>(
      rows,
      [&](const RowView& row) {
        prefetch_sender(row.src);
        prefetch(row.pairs);
      },
      [&](const RowView& row) {
        demand_.set_row(row, [&](Place place, Demand demand) {
          // Each call is compiled for its own case.
          const LaneSet lanes = ports_.lanes_of(place.pair);
          lanes == 0 ? change_demand(now, place, demand, 0) : change_demand(now, place, demand, lanes);
          ++changes;
        });
        if (receivers_to_price_.size() >= kMostUnpriced) price_receivers();
      });
  price_receivers();
  load_changed_ |= !rows.empty();
  return changes;
}

void Board::set_expected(Time now, std::span<const Expectation> guesses) {
  for (const auto& [src, dst, circuits, confidence] : guesses) {
    if (src == dst) continue;
    const Guess guess{circuits, static_cast<std::uint8_t>(worth_of_guess(std::min<int>(confidence, 100)))};
    demand_.set_guess({src, dst}, guess, [&](Place place, Demand demand) {
      change_demand(now, place, demand, ports_.lanes_of(place.pair));
    });
  }
  price_receivers();
}

bool Board::review_bars(Effort& effort) {
  if (to_review_.empty()) {
    if (!load_changed_) return false;
    if (effort.now < bars_due_) {
      effort.resume_at(bars_due_);
      return false;
    }
    load_changed_ = false;
    bars_due_ = effort.now + kBarsPeriod;
    bars_.update(demand_, to_review_);
    effort.work += std::ssize(tors_) / kTorsPerWork;
  }
  for (; !to_review_.empty() && !effort.spent(); to_review_.pop_back(), effort.work += kWorkPerRow) {
    demand_.review(to_review_.back(), [&](Place place, Demand demand) {
      change_demand(effort.now, place, demand, ports_.lanes_of(place.pair));
      effort.work += kWorkPerChangedPair;
    });
    price_receivers();
  }
  return true;
}

inline int Board::wanted(TorPair pair, Demand demand) const {
  return std::min(demand.circuits_wanted(fabric_.link, bars_.of(pair)), int{kMaxDemandAwareSpines} + 1);
}

void Board::change_demand(Time now, Place place, Demand demand, LaneSet lanes) {
  const TorPair pair = place.pair;
  PairState state = counted(place, lanes);
  const bool falls = demand.mean() < std::exchange(state.demand, demand).mean();
  const int wanted_before = std::exchange(state.wanted, wanted(pair, demand));
  // A need that finds its circuit in place calls for no guess, and counts as proven.
  if (state.wanted > wanted_before) state.since = state.wanted > state.circuits ? now : now - 1h;
  if (state.wanted < wanted_before && falls) listener_->on_need_ended(pair.src, now - state.since);
  demand_.store(place, state);
  if (lanes != 0) {
    ports_.prefetch(receiver(pair.dst));
    const Price& price = receivers_to_price_.emplace_back(price_sender(pair, state, lanes));
    listener_->on_use_changed(now, pair, lanes, price.idle != 0);
  }
  note_need(pair, state);
}

void Board::price_receivers() {
  for (const Price& price : receivers_to_price_) apply(price);
  receivers_to_price_.clear();
}

void Board::set_freshness(Time now, TorId tor, Freshness freshness) {
  if (std::exchange(freshness_[tor], freshness) == freshness) return;
  if (gone(tor)) set_demand(now, std::array{RowView{tor, Rate(), fabric_.buffer}});
  for (const End end : {sender(tor), receiver(tor)}) {
    for (Lane lane = 0; lane < lanes(); ++lane) reprice(end, lane);
    floors_[end] = static_cast<std::int16_t>(stale(tor) ? kLocked : ports_.lowest_cost(end));
    if (!stale(tor)) listener_->on_eased(end);
  }
}

void Board::set_usable(Lane lane, bool usable) { mark_lane(down_, lane, !usable); }
void Board::set_stalled(Lane lane, bool stalled) { mark_lane(stalled_, lane, stalled); }

void Board::mark_lane(LaneSet& marked, Lane lane, bool mark) {
  if (holds(marked, lane) == mark) return;
  assign(marked, lane, mark);
  usable_lanes_ = lanes() - count(down_ | stalled_);
  for (const End end : floors_.ids()) reprice(end, lane);
}

void Board::set_stuck(TorId dst, Lane lane, bool stuck) {
  assign(tors_[dst].stuck_receivers, lane, stuck);
  ever_stuck_ |= only(lane);
  reprice(receiver(dst), lane);
}

void Board::set_pinned(Wire wire, bool pinned) {
  assign(tors_[wire.src].pinned, wire.lane, pinned);
  recount(wire.pair());
}

void Board::set_ordered(Wire wire) {
  tors_[wire.src].ordered |= only(wire.lane) & ~log_.lit(wire.src);
  recount(wire.pair());
}

HELIO_INNER_LOOP bool Board::confirm(Wire wire) {
  if (!log_.confirm(wire)) return false;
  // Only an operator's circuit changes its price by being lit.
  if (LaneSet& ordered = tors_[wire.src].ordered; holds(ordered, wire.lane)) {
    ordered &= ~log_.lit(wire.src);
    recount(wire.pair());
  } else {
    const Place place = demand_.find(wire.pair());
    demand_.store(place, counted(place, ports_.lanes_of(wire.pair())));
  }
  return true;
}

// Changes who holds the ports, and nothing else. `old_dst` and `old_src` are their peers before.
inline void Board::rewire(Wire wire, TorId old_dst, TorId old_src) {
  if (old_dst != kNoTor) ports_.set_peer(receiver(old_dst), wire.lane, kNoTor);
  if (old_src != kNoTor) {
    ports_.set_peer(sender(old_src), wire.lane, kNoTor);
    log_.draft({wire.lane, old_src, kNoTor});
  }
  ports_.set_peer(sender(wire.src), wire.lane, wire.dst);
  if (wire.dst != kNoTor) ports_.set_peer(receiver(wire.dst), wire.lane, wire.src);
  log_.draft(wire);
}

HELIO_INNER_LOOP void Board::connect(Wire wire) {
  const auto [lane, src, dst] = wire;
  const TorId old_dst = ports_.peer(sender(src), lane);
  if (old_dst == dst) return;
  const TorId old_src = dst == kNoTor ? kNoTor : ports_.peer(receiver(dst), lane);
  // A port that is about to be taken keeps its price, so that nobody is woken for it.
  if (old_dst != kNoTor) vacate(receiver(old_dst), {lane, src, old_dst});
  if (old_src != kNoTor) vacate(sender(old_src), {lane, old_src, dst});
  const LaneSet lanes = ports_.lanes_of(wire.pair()) | only(lane);
  rewire(wire, old_dst, old_src);
  dst == kNoTor ? price_free_port(sender(src), lane) : recount(wire.pair(), lanes);
}

HELIO_INNER_LOOP void Board::connect_over_idle(Place place, Lane lane) {
  const auto [src, dst] = place.pair;
  const TorId old_dst = ports_.peer(sender(src), lane);
  const TorId old_src = ports_.peer(receiver(dst), lane);
  const LaneSet lanes = ports_.lanes_of(place.pair) | only(lane);
  rewire({lane, src, dst}, old_dst, old_src);
  PairState state = demand_.state(place);
  ++state.circuits;
  demand_.store(place, state);
  apply(price_sender(place.pair, state, lanes));
}

HELIO_INNER_LOOP void Board::adopt(Time staged_at, std::span<const Wire> wires) {
  constexpr std::size_t kLater = 10;
  constexpr std::size_t kSoon = 4;
  for (std::size_t at = 0; at < wires.size(); ++at) {
    if (at + kLater < wires.size()) {
      prefetch_sender(wires[at + kLater].src);
      prefetch_receiver(wires[at + kLater].dst);
      prefetch_holders(wires[at + kSoon]);
    }
    const Place place = demand_.find(wires[at].pair());
    if (demand_.unmet(demand_.state(place)) > 0 && holds(ports_.free_for(place.pair), wires[at].lane)) {
      connect_over_idle(place, wires[at].lane);
      note_need(place.pair, demand_.state(place));
    } else {
      connect(wires[at]);
    }
  }
  Stage staged;
  flush(staged_at, log_.touched_lanes(), staged);
  HELIO_CHECK(staged.changes.size() == wires.size());
}

void Board::flush(Time now, LaneSet lanes, Stage& stage) {
  if (lanes != 0) stage.changes.reserve(log_.touched_ports());
  for_each_lane(lanes, [&](Lane lane) { log_.flush(now, lane, ports_, stage.changes); });
}

LaneSet Board::working(TorPair pair, LaneSet lanes) const {
  if (stalled_ != 0) lanes &= ~stalled_ | log_.lit(pair.src);
  return lanes & ~down_ & ~((lanes & ever_stuck_) == 0 ? 0 : tors_[pair.dst].stuck_receivers);
}

// Does the accounts of a circuit that is about to be displaced, which will leave its port at `freed` empty.
inline void Board::vacate(End freed, Wire old) {
  TorState& tor = tors_[old.src];
  const bool demanded = holds(tor.demanded, old.lane);
  for (LaneSet* lanes : {&tor.pinned, &tor.ordered, &tor.demanded}) *lanes &= ~only(old.lane);
  if (ports_.cost(freed, old.lane) != 0) price_free_port(freed, old.lane);
  if (demanded) recount(old.pair(), ports_.lanes_of(old.pair()) & ~only(old.lane));
}

// The pair's state, with its circuits taken to be on `lanes`.
inline PairState Board::counted(Place place, LaneSet lanes) const {
  const LaneSet good = working(place.pair, lanes);
  PairState state = demand_.state(place);
  state.circuits = count(good);
  state.lit = count(good & log_.lit(place.pair.src));
  return state;
}

void Board::recount(TorPair pair, LaneSet lanes) {
  const Place place = demand_.find(pair);
  const PairState state = counted(place, lanes);
  demand_.store(place, state);
  if (lanes != 0) apply(price_sender(pair, state, lanes));
  note_need(pair, state);
}

// Returns the price that the receiver's ports are to get.
inline Board::Price Board::price_sender(TorPair pair, const PairState& state, LaneSet lanes) {
  TorState& tor = tors_[pair.src];
  const LaneSet good = working(pair, lanes);
  const LaneSet lit = log_.lit(pair.src);
  const bool unknown = freshness_[pair.src] == Freshness::kStale;
  const LaneSet open = unknown ? 0 : good & ~stalled_ & ~tor.pinned & ~tor.ordered;
  // The traffic goes first to lit circuits that cannot move anyway.
  const int fixed = count(good & ~open & lit);
  const int in_use = std::min(state.demand.circuits_wanted(fabric_.link, Rate(1)), state.circuits);
  Price price{
      .end = sender(pair.src),
      .busy_worth = static_cast<std::int16_t>(std::max(demand_.worth(state.demand, in_use), kLeastTraffic)),
      .guess_worth = state.guess.worth,
      .busy = best_of(open, lit, std::max(in_use - fixed, 0)),
      .locked = lanes & ~open};
  // A circuit from or to a ToR that is gone yields to any need, but stays until there is one: the ToR may
  // only be unable to report.
  if (gone(pair.src) || gone(pair.dst)) {
    price.busy = open;
    price.busy_worth = kLeastTraffic;
  }
  price.guessed =
      best_of(open & ~price.busy, lit, std::max(state.guess.circuits - std::max(in_use, fixed), 0));
  price.idle = open & ~price.busy & ~price.guessed;
  tor.demanded = (tor.demanded | lanes) & ~price.idle;
  apply(price);
  price.end = receiver(pair.dst);
  return price;
}

inline void Board::apply(const Price& price) {
  if (price.locked != 0) set_costs(price.end, price.locked, kLocked);
  if (price.busy != 0) set_costs(price.end, price.busy, price.busy_worth);
  if (price.guessed != 0) set_costs(price.end, price.guessed, price.guess_worth);
  if (price.idle != 0) set_costs(price.end, price.idle, 0);
}

inline void Board::note_need(TorPair pair, const PairState& state) {
  if (const Worth unmet = demand_.unmet(state); unmet > 0) listener_->on_need({pair, unmet});
}

void Board::reprice(End end, Lane lane) {
  if (const std::optional<Wire> wire = ports_.holder(end, lane)) {
    recount(wire->pair());
  } else {
    price_free_port(end, lane);
  }
}

void Board::price_free_port(End end, Lane lane) {
  const bool stuck =
      holds(ever_stuck_, lane) && !sends(end) && holds(tors_[tor_of(end)].stuck_receivers, lane);
  set_costs(end, only(lane), usable(lane) && !stuck ? 0 : kLocked);
}

inline void Board::set_costs(End end, LaneSet lanes, Worth cost) {
  const Worth lowest = ports_.set_costs(end, lanes, cost);
  if (stale(tor_of(end))) return;
  if (cost <= std::exchange(floors_[end], static_cast<std::int16_t>(lowest))) listener_->on_eased(end);
}

}  // namespace heliostat::planning
