// Decides whether circuits that carry traffic may go dark yet.
#pragma once

#include <map>
#include <span>
#include <vector>

#include "control/planner/board/bars.h"
#include "control/planner/board/circuit_faults.h"
#include "control/planner/room/outlook.h"
#include "control/planner/room/peak_rows.h"
#include "control/planner/room/permits.h"
#include "control/planner/room/room.h"
#include "control/planner/room/trials.h"

namespace heliostat::planning {

// What is known of the request behind an operator's move.
struct Order {
  Time asked_at = kLongAgo;
  // It takes back circuits of the same schedule, whose author knows when their traffic pauses.
  bool follows_own_step = false;
  // One of their pairs has lately come back from a pause, so the present one may not be its last.
  bool has_resumed = false;
  // A circuit that it displaces leaves a port which neither another change nor the policy will fill.
  bool empties_a_port = false;
};

// Circuits that have lately carried nothing always may. Under `load_aware`, a loaded one may while its
// traffic fits elsewhere and its ToRs' allowances of dark ports last. Under `fixed_waves`, a fixed number may
// in each flight time. The other modes take whole spines dark, and admit everything.
class Staging {
 public:
  // The arguments outlive this.
  Staging(const Board& board, const Ledger& ledger, PeakRows& peaks, const CircuitFaults& faults,
          Trials& trials, Permits& permits);
  // For a new judge.
  void take_over(const Staging& planners);

  // Whether a move that has been wanted `since` may be made now. If so, the caller must make it.
  bool admit(Time now, std::span<const CrossConnect> move, Time since, Mover mover, Order order = {});
  // The same for an operator's move whose room is not in question: only the allowance of dark ports counts.
  bool admit_with_room(Time now, std::span<const CrossConnect> move);
  // Gives back the allowance of dark ports that earlier moves no longer use. admit() does so itself.
  void refill(Time now);
  // For the placer, which is ahead of the board: whether a loaded circuit may move to another spine. It has
  // taken so many others dark, at that one's two sides and in all. Each is noted once the board hears of it.
  struct Shifted {
    std::int64_t at_sender = 0;
    std::int64_t at_receiver = 0;
    std::int64_t in_all = 0;
  };
  bool admits_shift(TorPair victim, const Room::Bounds& bounds, Shifted earlier);
  void note_shift(Time now, const std::array<CrossConnect, 2>& move);
  void prefetch(TorPair victim) const { for_now_.prefetch(victim); }
  // Whether a circuit on a drained port may go for good. The ledger already counts it as gone.
  bool admit_drained(CrossConnect circuit);
  // The last step for circuits on drained ports that the estimate lets go. Ask until they have passed.
  bool passes_trial(std::span<const CrossConnect> circuits, Time asked_at);
  void end_trial(std::span<const CrossConnect> circuits) { trials_.give_back(circuits); }
  // Whether all that a ToR sends fits as things stand, or all the traffic of one circuit's pair.
  bool carries(TorId src, std::span<const TorPair> crowded);
  bool carries(CrossConnect circuit, std::span<const TorPair> crowded);
  bool carries_peak(TorPair pair);
  // Those of which that does not hold, among the pairs that the policy would give another circuit.
  std::vector<TorPair> pairs_short_at_peak();
  void note_drain(Time now) { drained_at_ = now; }
  // Call as a drained circuit goes unforced. Its trial saw the fabric without the replacement that was
  // refused meanwhile, so that stays refused while it has no room, and the fabric and the pair's peak are as
  // now.
  void note_spared(Time now, CrossConnect circuit);
  [[nodiscard]] bool was_spared(TorPair pair) const { return !spared_.empty() && spared_.contains(pair); }
  [[nodiscard]] const PeakRows& peaks() const { return peaks_; }
  [[nodiscard]] Permits& permits() { return permits_; }
  [[nodiscard]] Outlook& outlook() { return outlook_; }
  // Why the last move that was refused has to wait.
  [[nodiscard]] Wait refusal() const { return refusal_; }
  // An operator's move counts these as carrying nothing.
  void set_forced(std::span<const CrossConnect> circuits);
  [[nodiscard]] bool forced(CrossConnect circuit) const {
    return std::ranges::binary_search(forced_, circuit);
  }
  // Whether other pairs' traffic, which it may be relaying, could not do without the circuit.
  bool is_needed_as_relay(CrossConnect circuit, bool replaced = false);
  bool loses_traffic(TorPair pair) { return for_now().loses_traffic(pair); }
  [[nodiscard]] bool may_be_crowded() { return for_now().may_be_crowded(); }
  std::vector<TorPair> crowded_pairs() { return for_good().crowded_pairs(); }
  Room::Survey begin_survey() { return for_now().begin_survey(); }
  void survey_next(Room::Survey& survey) { for_now().survey_next(survey); }
  // How many loaded circuits may be dark at once, in the whole fabric.
  [[nodiscard]] std::int64_t most_dark() const { return fabric_cap_; }
  std::int64_t take_work() {
    return for_now_.take_work() + for_good_.take_work() + peaks_.take_work() + outlook_.take_work();
  }
  // How soon a refused move is worth offering again.
  [[nodiscard]] Duration retry_after() const { return board_.flight_time() / 12; }

 private:
  // A loaded circuit that is dark until another is lit.
  struct Hold {
    CrossConnect awaited;
    TorPair pair;
    Time expires;
  };

  struct Spared {
    Time since;
    Spine spine = 0;
    Rate peak;
  };

  // The room for a move that the policy can undo, and for one that nothing will.
  Room& for_now();
  Room& for_good();
  bool refuse(Wait wait);
  [[nodiscard]] bool has_judge() const { return permits_.role() == Role::kPlanner; }
  bool is_permitted(Duration waited, std::span<const CrossConnect> move, Mover mover);
  bool judge(Time now, std::span<const CrossConnect> move, Time since, Mover mover, Order order);
  bool may_replace_spared(std::span<const CrossConnect> move, Mover mover);
  void note_refused(Time now, std::span<const CrossConnect> move);
  bool misses_demand();
  bool is_worth_a_trial(CrossConnect circuit, bool surely);
  [[nodiscard]] bool adds_to_drained(CrossConnect made) const;
  [[nodiscard]] bool only_replaces_drained(std::span<const CrossConnect> move) const;
  bool any_relays();
  bool may_try(const Room::Claim& claim);
  bool has_room(Room& room, const Room::Claim& claim);
  [[nodiscard]] bool rests(CrossConnect circuit) const {
    return holds(board_.resting(circuit.src), circuit.spine);
  }
  bool try_without(std::vector<CrossConnect> circuits, const Trials::Request& request);
  bool try_move(std::span<const CrossConnect> move, const Room::Claim& claim, Order order);
  bool has_room_for_good(Duration waited, std::span<const CrossConnect> move, const Room::Claim& present,
                         Order order);
  [[nodiscard]] bool is_at_stake(CrossConnect old, Time asked_at) const;
  [[nodiscard]] bool takes_unwatched(std::span<const CrossConnect> move, Time asked_at) const;
  std::vector<Victim> find_victims_at_peak(std::span<const CrossConnect> move, Time asked_at);
  [[nodiscard]] bool is_overdue(Duration waited, std::span<const Victim> victims) const;
  void find_victims(std::span<const CrossConnect> move, Mover mover);
  bool takes_needed_relay(std::span<const CrossConnect> move);
  [[nodiscard]] std::vector<Victim> find_relays(std::span<const CrossConnect> move);
  bool admit_victims(Time now, std::span<const CrossConnect> move, Time since, Mover mover, Order order);
  void hold_dark(Time now, CrossConnect last, std::span<const Victim> victims);
  bool join_wave(Time now, std::int64_t count);
  [[nodiscard]] bool within_allowance(std::span<const Victim> victims, std::int64_t per_side) const;
  [[nodiscard]] std::optional<TorPair> gainer(std::span<const CrossConnect> move,
                                              std::span<const Victim> victims, Mover mover) const;
  [[nodiscard]] bool is_brief(std::span<const CrossConnect> move, std::span<const Victim> victims) const;
  [[nodiscard]] bool serves(CrossConnect circuit, TorPair pair) const;
  [[nodiscard]] bool is_victim(TorPair pair) const;

  const Board& board_;
  const PlannerSettings& settings_;
  const Bars& bars_;
  PeakRows& peaks_;
  const CircuitFaults& faults_;
  Trials& trials_;
  Permits& permits_;
  Topology topology_;
  Room for_now_;
  Room for_good_;
  Outlook outlook_{board_, peaks_, faults_, topology_};
  std::int64_t fabric_cap_;

  std::vector<Victim> victims_;   // Of the move in hand.
  Mover mover_ = Mover::kPolicy;  // Likewise.
  Wait refusal_ = Wait::kTurn;
  std::vector<CrossConnect> forced_;  // Sorted.
  std::vector<Hold> holds_;
  std::map<TorPair, Time> refused_at_;  // Of the replacements of drained circuits.
  Time pruned_at_ = kLongAgo;
  std::map<TorPair, Spared> spared_;
  Time drained_at_ = kLongAgo;
  Time unheard_at_ = kLongAgo;
  Time refill_at_ = kLongAgo;
  IdVector<Side, std::int16_t> dark_ports_;
  std::int64_t in_wave_ = 0;
  Time wave_ends_ = Time::min();
};

}  // namespace heliostat::planning
