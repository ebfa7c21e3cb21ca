// The accounts that the advisers work from. They follow the board, a little behind it.
#pragma once

#include <vector>

#include "control/planner/board/bars.h"
#include "control/planner/board/board.h"
#include "control/planner/demand/habits.h"

namespace heliostat::planning {

// A pair that lacks a circuit, as seen from one of its sides.
struct Waiter {
  TorId peer;
  std::int16_t worth = 0;
};

// Booking a sender compares its row and circuits with what was booked last. That gives the loads, who waits
// where and since when, and the traffic's habits. No new circuit on spare ports waits for any of it.
class Ledger {
 public:
  explicit Ledger(Board& board);

  [[nodiscard]] const Loads& loads() const { return loads_; }
  [[nodiscard]] Bars& bars() { return bars_; }
  [[nodiscard]] const Bars& bars() const { return bars_; }
  [[nodiscard]] const HoldDown& hold_down() const { return hold_down_; }
  [[nodiscard]] Margins& margins() { return margins_; }
  [[nodiscard]] const Margins& margins() const { return margins_; }
  [[nodiscard]] const Returns& returns() const { return returns_; }

  // By the newest row, booked or not: the worth of a pair's next circuit, or 0 if it wants none. Either half
  // may want a duplex link.
  [[nodiscard]] Worth lack(TorPair pair) const {
    const Worth own = own_lack(pair);
    return own == 0 && board_.ports().duplex() ? own_lack(pair.reversed()) : own;
  }
  // Whether the pair must leave idle circuits at its ends alone.
  [[nodiscard]] bool must_spare_idle(Need need) const;
  // The wait before a move that takes only spare ports. Where those relay traffic, it takes that dark.
  [[nodiscard]] Duration wait_to_connect(TorPair pair) const {
    if (!bars_.is_short(pair)) return hold_down_.to_connect(pair.src);
    // The first is never zero, so the front leaves such a move to the advisers.
    return board_.on_drained_port(pair) || bars_.has_slow_optics() ? hold_down_.to_break(pair.src, 0)
                                                                   : hold_down_.to_take_filler(pair.src);
  }
  // The wait before a move that takes a guess's port. A pair that was guessed itself may start a phase, and
  // the next rows then bring the other guess's traffic.
  [[nodiscard]] Duration wait_to_take_guess(TorPair pair) const {
    const Row& row = board_.row(pair.src);
    return row.guessed && row.find(pair.dst).guessed > 0 ? hold_down_.to_break(pair.src, 0) : 0s;
  }
  // On slow optics: whether the other paths have for a good while had room for all traffic, at the side and
  // in the whole fabric.
  [[nodiscard]] bool needs_no_relays(Side side) const {
    return board_.reviewed_at() >= std::max(all_need_relays_until_, needs_relays_until_[side]);
  }
  // When the pair last came to want more circuits.
  [[nodiscard]] Time since(TorPair pair) const;
  [[nodiscard]] std::span<const Waiter> waiters(Side side) const { return waiters_[side]; }
  // When the pair will have waited long enough to take a port from one that is better off.
  [[nodiscard]] Time proven_to_share(TorPair pair) const;
  // How much more traffic would be beyond the other paths of its ToRs once the move is lit, summed over both
  // ends. Below zero if there would be less.
  [[nodiscard]] Rate added_overflow(std::span<const CrossConnect> move) const;
  // Whether the move gains direct traffic only to lose more at full ToRs. It would undo the balancer's work.
  [[nodiscard]] bool unbalances(std::span<const CrossConnect> move) const {
    return board_.ports().duplex() && margins_.smallest() && added_overflow(move) > board_.fabric().link / 4;
  }
  // Start to load where a sender's accounts and waiters are, and a little later the lists themselves.
  void prefetch_places(TorId src) const {
    prefetch_line(accounts_[src]);
    prefetch_line(waiters_[sender(src)]);
  }
  void prefetch_lists(TorId src) const {
    prefetch(std::span(accounts_[src]));
    prefetch(waiters(sender(src)));
  }

  // Circuits over the threshold that pairs have come to want and did not find lit, since the last call.
  std::int64_t take_new_needs() { return std::exchange(new_needs_, 0); }
  // The auction has dropped the pair, so it must hear of it again if it still waits at its next booking.
  void offer_again(TorPair pair);

  void set_crowded(std::vector<TorPair> pairs);

  // Rises whenever the loads may have changed, which a row that is only repeated does not make them do.
  [[nodiscard]] std::uint64_t bookings() const { return bookings_; }
  // The senders whose loads may have changed. The reader removes them.
  [[nodiscard]] WorkList<TorId>& rebooked() { return rebooked_; }
  // A round books the senders that had changed when it began.
  void begin_round();
  [[nodiscard]] bool in_round() const { return !round_.empty(); }
  // Visits the senders whose loads are behind the reviewed board, some of them twice.
  void for_each_unbooked(const auto& visit) const {
    for (const TorId src : round_) visit(src);
    for (const TorId src : board_.findings().changed.ids()) visit(src);
  }
  // Books until the round or the effort ends.
  void book(Effort& effort);
  // Where the planner is busy, a round can take longer than a need lasts. So senders whose needs only the
  // advisers can meet go ahead, once no round has begun for a flight time. This takes a bounded time, and
  // removes the senders that it is done with.
  void book_ahead(WorkList<TorId>& senders, Effort& effort);
  // Reviews and books all that has changed.
  void catch_up(Effort& effort);
  // The loads must have been booked after the last moves, or they would count traffic that has circuits.
  void update_bars(Effort& effort);
  [[nodiscard]] Time bars_due() const { return loads_.changed.empty() ? bars_.next_timer() : bars_due_; }

 private:
  struct Account {
    Time since;
    Time heavy_since = kNever;  // While it wants a circuit even on an idle fabric.
    PairEntry entry;
    ShortRate mean;             // Follows rises at once, but not noise downward.
    std::int16_t unwanted = 0;  // The worth of the first circuit that it neither has nor wants.
    std::int16_t waiting = 0;   // The worth of the circuit that it waits for.
    SpineCount circuits = 0;
    SpineCount wanted = 0;  // Circuits over its bar.
    std::uint8_t returns = 0;
    bool offered = false;  // The auction has heard of what it waits for.
  };

  [[nodiscard]] Worth own_lack(TorPair pair) const {
    return board_.with_reverse(pair, board_.next_worth(pair, bars_.of(pair)));
  }
  void watch_need_for_relays(Time now);
  void book(TorId src);
  void book(TorId src, const PairEntry& entry, SpineSet spines, Account& account);
  void set_waiting(TorPair pair, Worth before, Worth after);

  Board& board_;
  Rate direct_;
  Loads loads_;
  Bars bars_;
  Time bars_due_ = kLongAgo;
  Time all_need_relays_until_ = kLongAgo;  // Stays so until there is traffic.
  IdVector<Side, Time> needs_relays_until_;
  HoldDown hold_down_;
  Margins margins_;
  Returns returns_;
  IdVector<TorId, std::vector<Account>> accounts_;  // In rising order of `dst`.
  IdVector<TorId, std::uint8_t> booked_;            // Whether any demand of the sender has been.
  IdVector<Side, std::vector<Waiter>> waiters_;
  IdVector<Side, Time> heavy_ended_at_;
  std::vector<TorId> round_;
  Time round_began_ = kLongAgo;
  WorkList<TorId> rebooked_{board_.fabric().tors};
  std::int64_t new_needs_ = 0;
  std::uint64_t bookings_ = 0;
};

// While the other spines carry a light pair without loss, a circuit for it saves nothing yet. An idle circuit
// saves a dark time if its heavy pair returns, and that is when the other spines will be full.
inline bool Ledger::must_spare_idle(Need need) const {
  if (need.worth >= board_.threshold() || is_guess(need.worth)) return false;
  // The overload that a heavy pair caused outlasts it: in the rates until the rest of its job has reported,
  // and in its sender's queues until they have drained and a further report has said so.
  const auto [src, dst] = need.pair;
  const Duration calm =
      board_.reviewed_at() - std::max(heavy_ended_at_[sender(src)], heavy_ended_at_[receiver(dst)]);
  const Duration period = board_.fabric().control.report_period;
  if ((calm >= 3 * period && loads_.senders[src].congested) ||
      (calm >= period && bars_.overloaded(need.pair, loads_)))
    return false;
  const PortTable& ports = board_.ports();
  const auto idle = [&](Side side) { return ports.spare(side) & ~ports.cheaper_than(side, kIdle); };
  return (idle(sender(need.pair.src)) | idle(receiver(need.pair.dst))) != 0;
}

}  // namespace heliostat::planning
