// An operator's targets and pins, on their way into the draft.
#pragma once

#include <map>
#include <set>
#include <span>
#include <vector>

#include "control/planner/claims/pending_changes.h"
#include "control/planner/room/staging.h"
#include "control/planner/terms/effort.h"

namespace heliostat::planning {

// However staging orders them, steps end in the wiring that applying them in turn would give, except that a
// step never displaces a pin. Whichever half of a duplex link has its turn first drafts the link.
class Targets {
 public:
  Targets(Board& board, Ledger& ledger, Staging& staging, const CircuitFaults& faults)
      : board_(board), ledger_(ledger), staging_(staging), faults_(faults) {}

  // Takes the locks and steps of a new table.
  void take(const Claims& before, const Claims& claims);
  // Call just before the board takes the rows.
  void note_pauses(Time now, std::span<const RowView> rows);
  // Drafts what staging admits.
  void advance(Effort& effort, bool paused);
  void look_again() { next_pass_ = turns_left_ > 0 ? next_pass_ : Time::min(); }
  void flushed(SpineSet spines);

  // A planner tells its judge which changes it has drafted, since the policy may soon move their ports again.
  std::vector<CrossConnect> take_drafted() { return std::exchange(unreported_, {}); }
  void note_drafted(std::span<const CrossConnect> circuits);
  // For a new judge.
  void take_over(const Targets& planners);
  [[nodiscard]] bool is_in_pass() const { return waits() && turns_left_ > 0; }

  // As in Carried.
  [[nodiscard]] std::size_t left() const { return pending_.size() + all_drafted_; }
  [[nodiscard]] std::size_t steps_left() const { return pending_.steps() + all_drafted_; }
  // Those on which the draft holds such a change.
  [[nodiscard]] SpineSet drafted_spines() const;
  [[nodiscard]] bool awaits(TorPair pair) const;
  // Whether a change that waits takes one of the circuit's ports.
  [[nodiscard]] bool displaces(CrossConnect old) const { return pending_.displaces(old); }
  [[nodiscard]] bool swaps_out(CrossConnect old) const {
    return std::ranges::any_of(swaps_,
                               [&](const Swap& swap) { return std::ranges::binary_search(swap.old, old); });
  }
  [[nodiscard]] bool waits() const { return pending_.size() > 0; }
  // No later than when the oldest of those that wait was asked for, or kNever.
  [[nodiscard]] Time oldest_wait() const { return pending_.oldest_wait(); }
  void list(std::vector<HeldChange>& held) const;

 private:
  using Obstacle = PendingChanges::Obstacle;
  using Pending = PendingChanges::Pending;

  // As PinSwap.
  struct Swap {
    std::vector<CrossConnect> old;
    std::vector<CrossConnect> fresh;
  };

  // Of a pair, since the schedule last gave it a circuit.
  struct Pauses {
    Rate most;
    bool paused = false;
    Time resumed_at = kLongAgo;
  };

  void begin_schedule(std::span<const CrossConnect> earlier);
  void take_locks(const Claims& claims);
  [[nodiscard]] bool has_resumed(Time now, TorPair pair) const;
  [[nodiscard]] bool is_pin(CrossConnect circuit) const { return pending_.is_pin(circuit); }
  [[nodiscard]] bool is_scheduled(CrossConnect circuit) const;
  [[nodiscard]] bool touches_stale(const Move& made, const Move& displaced) const;
  [[nodiscard]] bool awaits_replacement(CrossConnect old) const;
  [[nodiscard]] bool leaves_a_port_empty(CrossConnect old) const;
  // Null if it is not the new circuit of one.
  [[nodiscard]] const Swap* swap_of(CrossConnect circuit) const;
  [[nodiscard]] bool is_unmade(CrossConnect circuit) const;
  // These take the circuits of one move, and one half of each link.
  [[nodiscard]] std::optional<Move> evictions_for(const Move& made) const;
  [[nodiscard]] Move displaced_by(const Move& made) const;
  [[nodiscard]] bool is_drained(CrossConnect circuit) const;
  [[nodiscard]] bool may_carry_unheard(CrossConnect old) const;
  [[nodiscard]] bool is_replaced(CrossConnect old) const;
  void note_taken(CrossConnect old);
  void note_obstacles(const Move& made, const Move& evicted, Pending& pending);
  const std::vector<TorPair>& short_pairs(Effort& effort);
  void guess_obstacles(Effort& effort, CrossConnect circuit, Pending& pending);
  bool owes_a_circuit(Time now, Pending& pending);
  [[nodiscard]] bool awaits_its_return(CrossConnect old) const;
  [[nodiscard]] Duration policys_turn() const {
    return board_.fabric().planner.stage_deadline + (8 * board_.flight_time());
  }
  Move admit(Effort& effort, const Move& made, Pending& pending);
  Move admit_by_permit(Effort& effort, const Move& made);
  bool draft(Effort& effort, CrossConnect circuit, Pending& pending);
  bool try_draft(Effort& effort, CrossConnect circuit, Pending& pending);
  void note_made(CrossConnect circuit);
  [[nodiscard]] Role role() const { return staging_.permits().role(); }

  Board& board_;
  Ledger& ledger_;
  Staging& staging_;
  const CircuitFaults& faults_;
  bool paused_ = true;
  std::vector<CrossConnect> pins_;
  std::vector<Swap> swaps_;
  std::map<CrossConnect, std::size_t> swap_of_;       // By new circuit, a place among those.
  boost::unordered_flat_map<Port, TorId> scheduled_;  // By transmit port: what the schedule has made.
  PendingChanges pending_{board_};
  std::size_t turns_left_ = 0;  // In this pass over those.
  std::map<TorPair, Pauses> pauses_;
  std::set<CrossConnect> obstacles_;  // Of all pending changes, but for those that a change has displaced.
  std::multiset<TorPair> taken_unheard_;             // Once for each circuit, since the pair last got one.
  std::optional<std::vector<TorPair>> short_pairs_;  // As of this pass.
  Time next_pass_ = Time::min();
  Time pass_began_;
  std::size_t queued_before_pass_ = 0;
  std::array<std::size_t, kSpinesInSet> drafted_{};
  std::size_t all_drafted_ = 0;
  std::vector<CrossConnect> unreported_;
};

}  // namespace heliostat::planning
