#include "control/planner/board.h"

#include "base/prefetch.h"

namespace heliostat::planning {
namespace {

// The bars are brought up to date this often, or less on a fabric so large that it would take a fiftieth of
// the time.
constexpr Duration kBarsPeriod = 1ms;
constexpr Duration kBarsPeriodPerTor = 250ns;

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

Board::Board(const Fabric& fabric, const Wiring& wiring, Time now, ParallelFor parallel)
    : fabric_(fabric),
      flight_time_(fabric.flight_time()),
      settles_at_(now + 2 * flight_time_),
      shards_(fabric, std::move(parallel)),
      demand_(fabric, shards_),
      bars_(fabric),
      ports_(fabric.tors, lanes()),
      log_(fabric, shards_, wiring, now),
      emptied_(fabric.tors, flight_time_ * 3 / 8),
      tors_(fabric.tors),
      freshness_(fabric.tors),
      updates_(shards_),
      displaced_(shards_),
      adopting_(shards_),
      items_(shards_),
      floors_(2 * fabric.tors, lanes() > 0 ? 0 : kLocked) {
  for (const TorId tor : tors_.ids()) {
    for (Lane lane = 0; lane < lanes(); ++lane) {
      const Matching& matching = wiring[log_.spine_of(lane)];
      ports_.set(sender(tor), lane, matching.dst_of(tor), 0);
      ports_.set(receiver(tor), lane, matching.src_of(tor), 0);
      settled_ = settled_ && matching.dst_of(tor) == kNoTor;
    }
  }
}

std::int64_t Board::pass_time(Effort& effort) {
  if (!settled_ && effort.now < settles_at_) effort.resume_at(settles_at_);
  if (effort.now >= settles_at_ && !std::exchange(settled_, true)) {
    for (const TorId src : tors_.ids()) {
      for_each_lane(
          ports_.cheaper_than(sender(src), kLeastTraffic + 1) & ~ports_.cheaper_than(sender(src), 1),
          [&](Lane lane) { reprice(sender(src), lane); });
    }
  }
  return emptied_.forget_old(effort.now) / (4 * kNotesPerWork);
}

Rate Board::load_of_demanded(Wire wire) const {
  if (!lit(wire) || down(wire.lane) || gone(wire.dst)) return {};
  if (is_guess(ports_.cost(sender(wire.src), wire.lane))) return {};
  const PairState state = demand_.state(wire.pair());
  const int in_use = state.demand.circuits_wanted(fabric_.link, Rate(1));
  return state.demand.carried(fabric_.link, std::max(std::min(state.lit, in_use), 1));
}

// Calls `visit(item, pass_on)` for items that each concern the sender `item.src`, and then brings about what
// it has passed on at the receivers. An item takes little computing but several cache misses, so `load` is
// called some items ahead. `visit` returns any work beyond `work_each`.
inline std::int64_t Board::for_senders(const auto& items, std::int64_t work_each, auto&& load, auto&& visit) {
  const std::size_t parts =
      shards_.parts_for((work_each + kWorkPerChangedPair + kWorkPerReceiver) * std::ssize(items), 2);
  for (std::uint32_t at = 0; at < items.size(); ++at)
    items_[shards_.part_of(items[at].src, parts)].push_back(at);
  const auto at_senders = [&](std::size_t part) HELIO_INNER_LAMBDA {
    const auto pass_on = [&](const ReceiverUpdate& update) {
      updates_.list(part, shards_.part_of(update.change.pair.dst, parts)).push_back(update);
    };
    std::int64_t work = work_each * std::ssize(items_[part]);
    for_each_ahead<4>(
        items_[part], [&](std::uint32_t at) { load(items[at]); },
        [&](std::uint32_t at) { work += visit(items[at], pass_on); });
    items_[part].clear();
    return work;
  };
  const auto at_receivers = [&](std::size_t part) HELIO_INNER_LAMBDA {
    return kWorkPerReceiver * updates_.deliver(parts, part, [&](std::span<const ReceiverUpdate> updates) {
      for_each_ahead<8>(
          updates, [&](const ReceiverUpdate& update) { prefetch_receiver(update.change.pair.dst); },
          [&](const ReceiverUpdate& update) { update_receiver(update); });
    });
  };
  const std::int64_t work =
      shards_.run(parts, at_senders) + (parts > 1 ? std::ssize(items) / kNotesPerWork : 0);
  return work + shards_.run(parts, at_receivers);
}

std::int64_t Board::set_demand(Time now, std::span<const RowView> rows) {
  load_changed_ |= !rows.empty();
  const auto load = [&](const RowView& row) {
    prefetch_sender(row.src);
    prefetch(row.pairs);
  };
  return for_senders(rows, kWorkPerRow, load, [&](const RowView& row, const auto& pass_on) {
    std::int64_t work = 0;
    demand_.set_row(row, [&](Place place, Demand demand) {
      pass_on(change_demand(now, place, demand));
      work += kWorkPerChangedPair;
    });
    return work;
  });
}

std::int64_t Board::set_expected(Time now, std::span<const Expectation> guesses) {
  for (const Expectation& each : guesses) bars_.expect_traffic({each.src, each.dst});
  const auto load = [&](const Expectation& each) { prefetch_sender(each.src); };
  return for_senders(guesses, kWorkPerLit, load, [&](const Expectation& each, const auto& pass_on) {
    if (each.src == each.dst) return 0;
    const Worth worth = worth_of_guess(std::min<int>(each.confidence, 100));
    demand_.set_guess({each.src, each.dst}, {each.circuits, static_cast<std::uint8_t>(worth)},
                      [&](Place place, Demand demand) { pass_on(change_demand(now, place, demand)); });
    return 0;
  });
}

std::int64_t Board::confirm(std::span<const Wire> lit) {
  const auto load = [&](Wire wire) {
    prefetch_sender(wire.src);
    log_.prefetch(wire.src, wire.lane);
  };
  return for_senders(lit, kWorkPerLit, load, [&](Wire wire, const auto& pass_on) {
    if (!log_.awaited(wire)) return 0;
    log_.confirm(wire);
    const Place place = demand_.find(wire.pair());
    const LaneSet lanes = ports_.lanes_of(wire.pair());
    const PairState state = counted(place, lanes);
    if (LaneSet& ordered = tors_[wire.src].ordered;
        holds(ordered, wire.lane) || stalled_ != 0 || count(lanes) > 1) {
      ordered &= ~log_.lit(wire.src);
      pass_on(update_sender(place, state, lanes));
    } else {
      pass_on(ReceiverUpdate{demand_.store_at_sender(place, state)});
    }
    return 0;
  });
}

bool Board::review_bars(Effort& effort) {
  if (to_review_.empty()) {
    if (!load_changed_) return false;
    if (effort.now < bars_due_) {
      effort.resume_at(bars_due_);
      return false;
    }
    load_changed_ = false;
    bars_due_ = effort.now + std::max(kBarsPeriod, kBarsPeriodPerTor * std::ssize(tors_));
    effort.work += bars_.update(effort.now, demand_, to_review_);
  }
  struct Sender {
    TorId src;
  };
  constexpr std::size_t kSendersAtOnce = 4096;
  std::vector<Sender> some;
  for (; !to_review_.empty() && some.size() < kSendersAtOnce; to_review_.pop_back())
    some.push_back({to_review_.back()});
  const auto load = [&](Sender each) { prefetch_sender(each.src); };
  effort.work += for_senders(some, kWorkPerRow, load, [&](Sender each, const auto& pass_on) {
    std::int64_t work = 0;
    demand_.review(each.src, [&](Place place, Demand demand) {
      ++work;
      const PairState state = demand_.state(place);
      if (wanted(place.pair, demand) <= state.wanted) return demand_.note_unwanted(each.src, state);
      pass_on(change_demand(effort.now, place, demand));
      work += kWorkPerChangedPair;
    });
    return work;
  });
  return true;
}

inline int Board::wanted(TorPair pair, Demand demand) const {
  return std::min(demand.circuits_wanted(fabric_.link, bars_.of(pair)), int{kMaxDemandAwareSpines} + 1);
}

Board::ReceiverUpdate Board::change_demand(Time now, Place place, Demand demand) {
  const TorPair pair = place.pair;
  const LaneSet lanes = ports_.lanes_of(pair);
  PairState state = counted(place, lanes);
  const bool falls = demand.mean() < std::exchange(state.demand, demand).mean();
  const int wanted_before = std::exchange(state.wanted, wanted(pair, demand));
  // A need that finds its circuit in place calls for no guess, and counts as proven.
  if (state.wanted > wanted_before) state.since = state.wanted > state.circuits ? now : now - 1h;
  if (state.wanted < wanted_before && falls) listener_->on_need_ended(pair.src, now - state.since);
  const ReceiverUpdate update = update_sender(place, state, lanes);
  if (lanes != 0) listener_->on_use_changed(now, pair, lanes, update.price.idle != 0);
  note_need(pair, state);
  return update;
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
  ever_barred_ |= only(lane);
  reprice(receiver(dst), lane);
}

void Board::set_failed(Port port, bool failed) {
  assign(failed_[port.end], port.lane, failed);
  ends_with_failures_.insert(port.end);
  if (failed_[port.end] == 0) ends_with_failures_.erase(port.end);
  ever_barred_ |= only(port.lane);
  reprice(port.end, port.lane);
}

void Board::clear_failed_ports() {
  for (const End end : ends_with_failures_) {
    for_each_lane(failed_[end], [&](Lane lane) {
      const std::optional<Wire> wire = ports_.holder(end, lane);
      if (wire && usable(lane) && !holds(tors_[wire->src].pinned | tors_[wire->src].ordered, lane))
        connect({lane, wire->src, kNoTor});
    });
  }
}

inline LaneSet Board::barred(End end) const {
  return failed_[end] | (sends(end) ? 0 : tors_[tor_of(end)].stuck_receivers);
}

void Board::set_pinned(Wire wire, bool pinned) {
  assign(tors_[wire.src].pinned, wire.lane, pinned);
  recount(wire.pair());
}

void Board::set_ordered(Wire wire) {
  tors_[wire.src].ordered |= only(wire.lane) & ~log_.lit(wire.src);
  recount(wire.pair());
}

// Both change who holds ports, and nothing else.
inline void Board::take_ports(Wire wire) {
  ports_.set_peer(sender(wire.src), wire.lane, wire.dst);
  if (wire.dst != kNoTor) ports_.set_peer(receiver(wire.dst), wire.lane, wire.src);
  log_.draft(wire);
}

inline void Board::clear_port(Port port) {
  ports_.set_peer(port.end, port.lane, kNoTor);
  emptied_.add(port);
  if (sends(port.end)) log_.draft({port.lane, tor_of(port.end), kNoTor});
}

HELIO_INNER_LOOP void Board::connect(Wire wire) {
  const auto [lane, src, dst] = wire;
  const TorId old_dst = ports_.peer(sender(src), lane);
  if (old_dst == dst) return;
  const TorId old_src = dst == kNoTor ? kNoTor : ports_.peer(receiver(dst), lane);
  // A port that is about to be taken keeps its price, so that nobody is woken for it.
  if (old_dst != kNoTor) vacate(receiver(old_dst), {lane, src, old_dst});
  if (old_src != kNoTor) vacate(sender(old_src), {lane, old_src, dst});
  if (dst == kNoTor) emptied_.add({sender(src), lane});
  take_ports(wire);
  dst == kNoTor ? price_free_port(sender(src), lane) : recount(wire.pair());
}

void Board::connect_over_idle(Place place, Lane lane, std::size_t part, std::size_t parts) {
  for (const End end : {sender(place.pair.src), receiver(place.pair.dst)}) {
    if (const TorId peer = ports_.peer(end, lane); peer != kNoTor)
      displaced_.list(part, shards_.part_of(peer, parts)).push_back({{facing(end, peer), lane}, tor_of(end)});
  }
  const LaneSet lanes = ports_.lanes_of(place.pair) | only(lane);
  take_ports({lane, place.pair.src, place.pair.dst});
  PairState state = demand_.state(place);
  ++state.circuits;
  update_receiver(update_sender(place, state, lanes));
}

std::int64_t Board::adopt(Time staged_at, std::span<const Wire> wires) {
  const std::size_t parts = shards_.parts_for(kWorkPerIdleWire * std::ssize(wires), shards_.count() + 1);
  for (const Wire wire : wires)
    adopting_.list(shards_.part_of(wire.src, parts), shards_.part_of(wire.dst, parts)).push_back(wire);
  PerShard<std::vector<Wire>> overtaken(shards_);  // By rows that came later.
  const auto adopt_all = [&](std::size_t part, std::span<const Wire> some) HELIO_INNER_LAMBDA {
    for_each_ahead<4>(
        some, [&](Wire wire) { prefetch_pair(wire.pair()); },
        [&](Wire wire) {
          const Place place = demand_.find(wire.pair());
          if (demand_.unmet(demand_.state(place)) == 0 || !holds(ports_.free_for(place.pair), wire.lane))
            return overtaken[part].push_back(wire);
          connect_over_idle(place, wire.lane, part, parts);
          note_need(place.pair, demand_.state(place));
        });
    return (kWorkPerIdleWire + 1) * std::ssize(some);
  };
  std::int64_t work = adopting_.work_through(shards_, parts, [](std::size_t) {}, adopt_all);
  work += finish_connecting(parts) + (std::ssize(wires) / kNotesPerWork);
  for (const std::vector<Wire>& some : overtaken.all()) {
    for (const Wire wire : some) connect(wire);
    work += kWorkPerWire * std::ssize(some);
  }
  Stage staged;
  work += flush(staged_at, log_.touched_lanes(), staged);
  HELIO_CHECK(staged.changes.size() == wires.size());
  return work;
}

std::int64_t Board::finish_connecting(std::size_t parts) {
  return shards_.run(parts, [&](std::size_t part) {
    return kWorkPerReceiver * displaced_.deliver(parts, part, [&](std::span<const Displaced> ports) {
      for_each_ahead<8>(
          ports, [&](Displaced each) { ports_.prefetch(each.port.end); },
          [&](Displaced each) {
            // The port may have been taken since.
            if (ports_.peer(each.port.end, each.port.lane) == each.peer) clear_port(each.port);
          });
    });
  });
}

LaneSet Board::working(TorPair pair, LaneSet lanes) const {
  if (stalled_ != 0) lanes &= ~stalled_ | log_.lit(pair.src);
  return lanes & ~down_ &
         ~((lanes & ever_barred_) == 0 ? 0 : barred(sender(pair.src)) | barred(receiver(pair.dst)));
}

// Does the accounts of a circuit that is about to be displaced, and empties its port at `freed`.
inline void Board::vacate(End freed, Wire old) {
  TorState& tor = tors_[old.src];
  const bool demanded = holds(tor.demanded, old.lane);
  for (LaneSet* lanes : {&tor.pinned, &tor.ordered, &tor.demanded}) *lanes &= ~only(old.lane);
  if (ports_.cost(freed, old.lane) != 0) price_free_port(freed, old.lane);
  if (demanded) recount(old.pair(), ports_.lanes_of(old.pair()) & ~only(old.lane));
  clear_port({freed, old.lane});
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
  update_receiver(update_sender(place, state, lanes));
  note_need(pair, state);
}

inline Board::ReceiverUpdate Board::update_sender(Place place, const PairState& state, LaneSet lanes) {
  ReceiverUpdate update{demand_.store_at_sender(place, state)};
  if (lanes == 0) return update;
  update.price = price_of(place.pair, state, lanes);
  LaneSet& demanded = tors_[place.pair.src].demanded;
  demanded = (demanded | lanes) & ~update.price.idle;
  apply(sender(place.pair.src), update.price);
  return update;
}

inline void Board::update_receiver(const ReceiverUpdate& update) {
  demand_.store_at_receiver(update.change);
  apply(receiver(update.change.pair.dst), update.price);
}

inline Board::Price Board::price_of(TorPair pair, const PairState& state, LaneSet lanes) const {
  const TorState& tor = tors_[pair.src];
  const LaneSet good = working(pair, lanes);
  const LaneSet lit = log_.lit(pair.src);
  const bool unknown = freshness_[pair.src] == Freshness::kStale;
  const LaneSet open = unknown ? 0 : good & ~stalled_ & ~tor.pinned & ~tor.ordered;
  // The traffic goes first to lit circuits that cannot move anyway.
  const int fixed = count(good & ~open & lit);
  const int in_use = std::min(state.demand.circuits_wanted(fabric_.link, Rate(1)), state.circuits);
  Price price{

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
  // Until the circuits that a pair keeps are known to be lit, any of its others may be carrying the traffic.
  if (in_use > 0 && (!settled_ || count(good & lit) < in_use) && price.busy != open) {
    price.guessed = open & ~price.busy;
    price.guess_worth = kLeastTraffic;
    return price;
  }
  price.guessed =
      best_of(open & ~price.busy, lit, std::max(state.guess.circuits - std::max(in_use, fixed), 0));
  price.idle = open & ~price.busy & ~price.guessed;
  return price;
}

inline void Board::apply(End end, const Price& price) {
  if (price.locked != 0) set_costs(end, price.locked, kLocked);
  if (price.busy != 0) set_costs(end, price.busy, price.busy_worth);
  if (price.guessed != 0) set_costs(end, price.guessed, price.guess_worth);
  if (price.idle != 0) set_costs(end, price.idle, 0);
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
  const bool closed = holds(ever_barred_, lane) && holds(barred(end), lane);
  set_costs(end, only(lane), usable(lane) && !closed ? 0 : kLocked);
}

inline void Board::set_costs(End end, LaneSet lanes, Worth cost) {
  const Worth lowest = ports_.set_costs(end, lanes, cost);
  if (stale(tor_of(end))) return;
  if (cost <= std::exchange(floors_[end], static_cast<std::int16_t>(lowest))) listener_->on_eased(end);
}

}  // namespace heliostat::planning
