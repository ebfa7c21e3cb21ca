// The state that every policy plans on: the draft wiring, priced by the demand it serves.
#pragma once

#include <boost/container/flat_set.hpp>
#include <span>
#include <vector>

#include "control/planner/bars.h"
#include "control/planner/demand_book.h"
#include "control/planner/effort.h"
#include "control/planner/emptied_ports.h"
#include "control/planner/planner.h"
#include "control/planner/port_table.h"
#include "control/planner/stage_log.h"

namespace heliostat::planning {

// Hears what may call for a move. It is called in the middle of an update, so it may only take notes. Calls
// about senders of different shards may come at once, and likewise about receivers.
class BoardListener {
 public:
  virtual ~BoardListener() = default;

  // A pair wants another circuit, or may have a better case for it than before.
  virtual void on_need(Need /*need*/) {}
  // A pair of `src` wants fewer circuits, this long after it came to want more.
  virtual void on_need_ended(TorId /*src*/, Duration /*lasted*/) {}
  // A port of this end has become cheaper.
  virtual void on_eased(End /*end*/) {}
  // The demand of a pair with circuits on `lanes` has changed; `idle` if one of them now carries nothing.
  virtual void on_use_changed(Time /*now*/, TorPair /*pair*/, LaneSet /*lanes*/, bool /*idle*/) {}
};

// How long ago a ToR last reported. One that is gone has been stale for a lease, and is taken to be dead.
enum class Freshness : std::uint8_t { kFresh, kStale, kGone };

// Both ports of a circuit cost what its pair would lose with one circuit fewer, or kLocked. A circuit that
// its pair has no use for costs nothing, and taking it changes no account.
class Board {
 public:
  Board(const Fabric& fabric, const Wiring& wiring, Time now, ParallelFor parallel);

  // The listener must outlive every later change.
  void listen(BoardListener& listener) { listener_ = &listener; }

  [[nodiscard]] const Fabric& fabric() const { return fabric_; }
  [[nodiscard]] Lane lanes() const { return static_cast<Lane>(fabric_.demand_aware.spines); }
  [[nodiscard]] const Shards& shards() const { return shards_; }
  [[nodiscard]] const DemandBook& demand() const { return demand_; }
  [[nodiscard]] const Bars& bars() const { return bars_; }
  [[nodiscard]] const StageLog& log() const { return log_; }
  [[nodiscard]] const PortTable& ports() const { return ports_; }
  [[nodiscard]] PortTable& ports_for_trial() { return ports_; }

  // The cost of an end's cheapest port; kLocked at a stale ToR.
  [[nodiscard]] Worth floor(End end) const { return floors_[end]; }
  [[nodiscard]] Worth floor(TorPair pair) const {
    return floor(sender(pair.src)) + floor(receiver(pair.dst));
  }
  // The ports of an end that have held no circuit for a while.
  [[nodiscard]] LaneSet empty(End end) const { return ports_.empty(end) & ~emptied_.at(end); }
  [[nodiscard]] bool stale(TorId tor) const { return freshness_[tor] != Freshness::kFresh; }
  [[nodiscard]] bool gone(TorId tor) const { return freshness_[tor] == Freshness::kGone; }
  // Whether ports may move there.
  [[nodiscard]] bool usable(Lane lane) const { return !holds(down_ | stalled_, lane); }
  [[nodiscard]] bool down(Lane lane) const { return holds(down_, lane); }
  [[nodiscard]] Lane usable_lanes() const { return usable_lanes_; }
  [[nodiscard]] bool lit(Wire wire) const { return holds(log_.lit(wire.src), wire.lane); }
  [[nodiscard]] bool pinned(Wire wire) const { return holds(tors_[wire.src].pinned, wire.lane); }
  [[nodiscard]] bool stuck(Wire wire) const { return holds(tors_[wire.dst].stuck_receivers, wire.lane); }
  [[nodiscard]] bool failed(Wire wire) const {
    return holds(failed_[sender(wire.src)] | failed_[receiver(wire.dst)], wire.lane);
  }
  // The traffic that would have to go another way if a circuit of the draft went dark.
  [[nodiscard]] Rate load(Wire wire) const {
    return holds(tors_[wire.src].demanded, wire.lane) ? load_of_demanded(wire) : Rate();
  }
  // From a stage until its circuits should be lit.
  [[nodiscard]] Duration flight_time() const { return flight_time_; }

  // These start to load what a change will touch, so that cache misses overlap.
  void prefetch_ports(TorId src) const {
    ports_.prefetch(sender(src));
    prefetch_line(tors_[src]);
  }
  void prefetch_sender(TorId src) const {
    prefetch_ports(src);
    demand_.prefetch_row(src);
    demand_.prefetch_sums(sender(src));
    log_.prefetch(src);
  }
  void prefetch_receiver(TorId dst) const {
    ports_.prefetch(receiver(dst));
    demand_.prefetch_sums(receiver(dst));
    log_.prefetch_receiver(dst);
  }
  void prefetch_pair(TorPair pair) const {
    prefetch_sender(pair.src);
    prefetch_receiver(pair.dst);
    emptied_.prefetch(sender(pair.src));
    emptied_.prefetch(receiver(pair.dst));
  }
  // For displacing what holds a port. Reads the ports of `end`.
  void prefetch_holder(End end, Lane lane) const {
    const TorId peer = ports_.peer(end, lane);
    if (sends(end)) log_.prefetch(tor_of(end), lane);
    if (peer == kNoTor) return;
    ports_.prefetch(facing(end, peer));
    if (sends(end)) return;
    log_.prefetch(peer);
    log_.prefetch(peer, lane);
    prefetch_line(tors_[peer]);
  }
  void prefetch_holders(Wire wire) const {
    prefetch_holder(sender(wire.src), wire.lane);
    prefetch_holder(receiver(wire.dst), wire.lane);
  }

  // For shifting what keeps a pair from the ports that one of its ends has free.
  void prefetch_blockers(TorPair pair) const {
    for (const End end : {sender(pair.src), receiver(pair.dst)}) {
      const End other = sends(end) ? receiver(pair.dst) : sender(pair.src);
      for_each_lane(ports_.cheaper_than(other, 1), [&](Lane lane) { prefetch_holder(end, lane); });
    }
  }

  // These three return their work.
  std::int64_t set_demand(Time now, std::span<const RowView> rows);
  std::int64_t set_expected(Time now, std::span<const Expectation> guesses);
  std::int64_t confirm(std::span<const Wire> lit);
  // Call before each plan. Returns the work.
  std::int64_t pass_time(Effort& effort);
  void park(Need need) { demand_.park(need); }
  // Brings the bars up to date, and what pairs want with them, a little at a time. Until the first call every
  // bar is at the threshold. Returns false if there was nothing to do yet.
  bool review_bars(Effort& effort);
  // A ToR that goes loses its demand.
  void set_freshness(Time now, TorId tor, Freshness freshness);
  void set_usable(Lane lane, bool usable);
  void set_stalled(Lane lane, bool stalled);
  void set_stuck(TorId dst, Lane lane, bool stuck);
  // A circuit on a failed port counts for nothing, and no other is put there.
  void set_failed(Port port, bool failed);
  // Disconnects those circuits, which frees their other ports. An operator's stay, and wait for the repair.
  void clear_failed_ports();
  // Both lock a circuit of the draft: a pinned one for good, and one that an operator ordered until it is
  // lit.
  void set_pinned(Wire wire, bool pinned);
  void set_ordered(Wire wire);

  // Changes the draft, whatever the ports cost.
  void connect(Wire wire);
  // The usual move, in a fraction of the time: gives a pair another circuit, on a lane where both ports cost
  // nothing. Tells the listener of no need. It is for `part` of a round, which must own both ends; the other
  // ends of the idle circuits in the way are left for finish_connecting(), which must come before anything
  // else.
  void connect_over_idle(Place place, Lane lane, std::size_t part, std::size_t parts);
  // These three return their work. The first takes in wires that were staged without the board, on ports that
  // were idle; the draft must be flushed.
  std::int64_t adopt(Time staged_at, std::span<const Wire> wires);
  std::int64_t finish_connecting(std::size_t parts);
  std::int64_t flush(Time now, LaneSet lanes, Stage& stage) {
    return log_.flush(now, lanes, ports_, stage.changes);
  }

 private:
  struct alignas(32) TorState {
    LaneSet pinned = 0;   // Transmit ports.
    LaneSet ordered = 0;  // Transmit ports with an operator's circuit that is not lit yet.
    LaneSet stuck_receivers = 0;
    LaneSet demanded = 0;  // Transmit ports whose pair has a use for them. Saves looking the others up.
  };

  // What the ports of one pair cost at one of its ends.
  struct Price {
    std::int16_t busy_worth = 0;
    std::int16_t guess_worth = 0;
    LaneSet busy = 0;
    LaneSet guessed = 0;
    LaneSet idle = 0;
    LaneSet locked = 0;
  };

  // What a change at a pair's sender leaves to do at its receiver.
  struct ReceiverUpdate {
    DemandBook::ReceiverChange change;
    Price price;
  };

  // A port whose circuit has lost its other end.
  struct Displaced {
    Port port;
    TorId peer;
  };

  std::int64_t for_senders(const auto& items, std::int64_t work_each, auto&& load, auto&& visit);
  [[nodiscard]] Rate load_of_demanded(Wire wire) const;
  void mark_lane(LaneSet& marked, Lane lane, bool mark);
  [[nodiscard]] LaneSet barred(End end) const;
  [[nodiscard]] LaneSet working(TorPair pair, LaneSet lanes) const;
  [[nodiscard]] int wanted(TorPair pair, Demand demand) const;
  [[nodiscard]] ReceiverUpdate change_demand(Time now, Place place, Demand demand);
  void take_ports(Wire wire);
  void clear_port(Port port);
  void vacate(End freed, Wire old);
  [[nodiscard]] PairState counted(Place place, LaneSet lanes) const;
  void recount(TorPair pair) { recount(pair, ports_.lanes_of(pair)); }
  void recount(TorPair pair, LaneSet lanes);
  [[nodiscard]] ReceiverUpdate update_sender(Place place, const PairState& state, LaneSet lanes);
  void update_receiver(const ReceiverUpdate& update);
  [[nodiscard]] Price price_of(TorPair pair, const PairState& state, LaneSet lanes) const;
  void apply(End end, const Price& price);
  void note_need(TorPair pair, const PairState& state);
  void reprice(End end, Lane lane);
  void price_free_port(End end, Lane lane);
  void set_costs(End end, LaneSet lanes, Worth cost);

  const Fabric& fabric_;
  Duration flight_time_;
  Time settles_at_;  // Until then, circuits that an earlier planner staged may still be dark.
  bool settled_ = true;
  BoardListener nobody_;
  BoardListener* listener_ = &nobody_;
  Shards shards_;
  DemandBook demand_;
  Bars bars_;
  bool load_changed_ = false;  // Since the bars were last brought up to date.
  Time bars_due_ = kLongAgo;
  std::vector<TorId> to_review_;
  PortTable ports_;
  StageLog log_;
  EmptiedPorts emptied_;
  IdVector<TorId, TorState> tors_;
  IdVector<TorId, Freshness> freshness_;
  Exchange<ReceiverUpdate> updates_;
  Exchange<Displaced> displaced_;
  Exchange<Wire> adopting_;
  PerShard<std::vector<std::uint32_t>> items_;  // Scratch.
  IdVector<End, std::int16_t> floors_;
  IdVector<End, LaneSet> failed_ = IdVector<End, LaneSet>(floors_.size(), 0);
  boost::container::flat_set<End> ends_with_failures_;
  LaneSet down_ = 0;
  LaneSet stalled_ = 0;
  Lane usable_lanes_ = lanes();
  LaneSet ever_barred_ =
      0;  // Lanes that have had a stuck or failed port. Saves looking ports up for the others.
};

}  // namespace heliostat::planning
