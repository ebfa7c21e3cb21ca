// Whether the traffic of circuits that go dark fits on the rotors and static spines.
#pragma once

#include <span>

#include "control/planner/board/ledger.h"
#include "control/planner/paths/packet_paths.h"
#include "control/planner/paths/rotor_bound.h"
#include "control/planner/paths/rotor_loads.h"
#include "control/planner/room/relay_room.h"

namespace heliostat::planning {

// A loaded circuit that a move would take dark.
struct Victim {
  CrossConnect circuit;
  Rate load;
};

// The traffic must fit in the fabric as a whole, at each of its two ToRs, and on its pair's own routes. The
// loads at a ToR are worked out from the newest rows, as the ledger may be a burst behind. What an operator
// moves there for good must also fit on every static link and at every relay, beside all other pairs'
// traffic.
class Room {
 public:
  // The share of the spare capacity that a move may take. The rest is for traffic that starts during the dark
  // time, and for paths that are less evenly loaded than the mean.
  static constexpr std::int64_t kUsualPercent = 75;
  static constexpr std::int64_t kFullPercent = 90;

  struct Claim {
    std::span<const Victim> victims;
    bool overdue = false;  // It may fill the paths.
    bool brief = false;    // The move lights every victim's pair again, so buffers count too.
    // A pair whose traffic the move takes off these paths for good. Waiting would not help paths that are
    // overfull without the move, so those do not hold it back: the whole fabric's, this pair's ToRs', or any
    // once overdue. If this pair's own paths overflow, waiting is what drops traffic, so an overdue move
    // needs no room for its dark time.
    std::optional<TorPair> gainer;
    bool ordered = false;               // By an operator, or for the sake of a drain.
    bool gainer_loses_traffic = false;  // The caller has found so.
    bool removes = false;               // It is ordered, and leaves the fabric a circuit fewer.
  };

  // What a brief move would leave without circuits at most, for a caller that is ahead of the rows.
  struct Bounds {
    Rate sent;
    Rate received;
    Rate own;                    // Of the victim's pair.
    Rate remainder;              // Of its sender.
    std::int64_t more_dark = 0;  // Circuits that the draft does not know of, and the victim.
  };

  // The arguments outlive this.
  Room(const Board& board, const Offered& offered, const Topology& topology, const WorkingFabric& working)
      : board_(board),
        rows_(offered.rows),
        bound_for_(offered.bound_for),
        loads_(offered.loads),
        paths_(working),
        pairs_(topology, working),
        statics_(loads_, pairs_),
        rotor_bound_(board.fabric(), loads_, pairs_),
        relays_(board, rows_, pairs_) {}

  // Call before any question once what works may have changed.
  void refresh();
  [[nodiscard]] bool admits(const Claim& claim);
  // If this holds, admits() would too, once it had the rows.
  [[nodiscard]] bool admits(TorPair victim, const Bounds& bounds);
  void prefetch(TorPair victim) const { pairs_.prefetch_relays(victim.src, victim.dst); }
  // Whether a move that gains nothing should wait even if it is admitted.
  [[nodiscard]] bool is_in_doubt(const Claim& claim);
  // Whether other pairs' traffic may be crossing the circuit.
  [[nodiscard]] bool may_relay(CrossConnect circuit) const;
  RelayRoom& with_relays() { return relays_; }
  // Whether the pair has traffic beyond its circuits, lit or not, that meets a full link on any of its
  // routes.
  [[nodiscard]] bool loses_traffic(TorPair pair);
  // Quickly, by the ledger: whether the next call could find anything.
  [[nodiscard]] bool may_be_crowded() const;
  // Those of the heaviest pairs without enough circuits whose routes meet a full link. Sorted, with repeats.
  [[nodiscard]] std::vector<TorPair> crowded_pairs();
  // The same in short steps: it reads the rows a slice at a time, and then looks at one receiver at a time.
  struct Survey {
    [[nodiscard]] bool is_done() const { return unread == 0 && receivers.empty(); }

    std::size_t unread = 0;  // The last senders' rows.
    std::vector<StaticLoads::Offer> offers;
    std::vector<TorId> receivers;  // That are left.
    std::vector<TorPair> crowded;
  };
  [[nodiscard]] Survey begin_survey();
  void survey_next(Survey& survey);
  // Whether all that a ToR sends fits as things stand, or all of one pair's traffic. `crowded` is from
  // crowded_pairs().
  [[nodiscard]] bool carries(TorId src, std::span<const TorPair> crowded);
  [[nodiscard]] bool carries(TorPair pair, std::span<const TorPair> crowded);
  // Since the last call.
  std::int64_t take_work() {
    return std::exchange(work_, 0) + pairs_.take_work() + rotor_bound_.take_work() + relays_.take_work();
  }

 private:
  // One way to count the load and the room.
  struct Case {
    std::span<const Victim> victims;
    bool once_lit = false;  // Circuits that are on their way carry their traffic.
    std::int64_t percent = kUsualPercent;
    bool buffers = false;
    std::int64_t more_dark = 0;  // As in Bounds.
  };

  [[nodiscard]] Rate uncarried(TorPair pair, const PairEntry& entry, const Case& terms) const;
  [[nodiscard]] int carrying(TorPair pair, SpineSet spines, const Case& terms) const;
  [[nodiscard]] Rate sent_by(TorId src, const Case& terms) const;
  // Exact if it is above `enough`. Otherwise it may be too high, though never too low.
  [[nodiscard]] Rate received_by(TorId dst, const Case& terms, Rate enough = {}) const;
  [[nodiscard]] Rate mean_spread() const;
  [[nodiscard]] Rate network_between(TorPair pair) const {
    return std::min(pairs_.network_at(pair.src), pairs_.network_at(pair.dst));
  }
  [[nodiscard]] Rate spare_beside(TorId tor, Rate spread, const Case& terms) const;
  [[nodiscard]] bool absorbs(TorId tor, Rate excess, const Case& terms) const;
  [[nodiscard]] bool is_in_doubt(TorPair pair, const Case& terms);
  [[nodiscard]] bool fits_fabric(const Case& terms) const;
  [[nodiscard]] bool fits_sender(TorPair pair, const Case& terms) const;
  [[nodiscard]] bool fits_receiver(TorPair pair, const Case& terms);
  [[nodiscard]] bool fits_receiver_with(Rate received, TorPair pair, const Case& terms);
  [[nodiscard]] bool fits_routes(Rate own, Rate received, TorPair pair, const Case& terms);
  [[nodiscard]] Rate total_uncarried(const Case& terms) const;
  [[nodiscard]] Rate spare_on_rotors(TorId dst) const;
  [[nodiscard]] std::vector<TorId> busy_receivers() const;
  void find_crowded_on_static_links(Survey& survey);
  [[nodiscard]] bool doubts_other_pairs(CrossConnect circuit, const Case& terms);
  [[nodiscard]] bool doubts_relays(TorPair pair, const Case& terms);
  [[nodiscard]] bool doubts_uplinks(TorPair pair, const Case& terms);
  [[nodiscard]] bool doubts_rotors_left(TorPair pair, const Case& terms);
  [[nodiscard]] bool doubts_static_links(TorPair pair, const Case& terms);
  [[nodiscard]] bool overflows(TorPair pair);
  [[nodiscard]] const RotorBound* rotor_bound();
  [[nodiscard]] bool is_busy(TorPair pair, Rate received);
  [[nodiscard]] bool may_fill_relays(TorPair pair, const Case& terms);
  void add_offers(TorId src, const Case& terms, std::vector<StaticLoads::Offer>& offers);
  [[nodiscard]] std::vector<StaticLoads::Offer> offers(const Case& terms);
  [[nodiscard]] RotorLoads rotor_loads(TorPair pair, const Case& terms, RotorLoads::Assumptions assumed);
  [[nodiscard]] bool fits_relays_if(TorPair pair, const Claim& claim, RotorLoads::Assumptions assumed);
  [[nodiscard]] bool surely_fits_relays(TorPair pair, const Claim& claim);
  [[nodiscard]] bool fits_relays(const Claim& claim);
  [[nodiscard]] bool fits_static_links(const Claim& claim, std::int64_t percent);

  const Board& board_;
  const IdVector<TorId, Row>& rows_;
  const IdVector<TorId, Rate>& bound_for_;
  const Loads& loads_;
  PacketPaths paths_;
  PairPaths pairs_;
  StaticLoads statics_;
  RotorBound rotor_bound_;
  RelayRoom relays_;
  mutable std::int64_t work_ = 0;
};

}  // namespace heliostat::planning
