// Decides among the pairs that wait for ports.
#pragma once

#include "control/planner/advisers/repacker.h"
#include "control/planner/advisers/trade_search.h"
#include "control/planner/demand/need_queue.h"
#include "control/planner/room/staging.h"

namespace heliostat::planning {

// Serves the ledger's waiting pairs in order of net gain: those that the front could not place, light ones
// and guesses. A pair that cannot have a circuit costs nothing until its sender changes or a port at one of
// its sides gets cheaper. Every move raises the total worth, so steady demand leads to steady wiring.
class Auction {
 public:
  // The arguments outlive this.
  Auction(Board& board, Ledger& ledger, Staging& staging, Repacker& repacker);

  // Each of these does one step, if the test before it holds. Offers put waiting pairs in order, for serving.
  [[nodiscard]] bool has_offers(Time now) const {
    return timers_.next() <= now || !board_.findings().waiting.empty() ||
           !board_.findings().guessed.empty() || !board_.findings().to_wake.empty();
  }
  void take_offers(Effort& effort);
  [[nodiscard]] bool has_needs() const { return !queue_.empty() || !guesses_.empty(); }
  void serve_next(Effort& effort);
  [[nodiscard]] bool has_trades() const { return !roomy_.empty() || !guessing_.empty(); }
  void trade_next(Effort& effort);

  [[nodiscard]] Time next_timer() const { return timers_.next(); }
  [[nodiscard]] std::string why_waiting(Time now, TorPair pair) const;

 private:
  [[nodiscard]] bool heavy(Need need) const { return need.worth >= board_.threshold(); }
  [[nodiscard]] bool hopeful(Need need) const;
  [[nodiscard]] bool repays_search(Need need) const;
  [[nodiscard]] int lacks_after(Need need) const;
  void wake(Side side, Effort& effort);
  void offer(Need need);
  void offer_last(std::vector<Need>& needs, Effort& effort);
  bool fit(Need need, Effort& effort);
  void serve(Need need, Effort& effort);
  [[nodiscard]] Time next_search(Time now, Need need, Time since) const;
  [[nodiscard]] std::optional<Proposal> propose(Time now, Need need, Time since) const;
  [[nodiscard]] bool frees_wanted_port(CrossConnect circuit) const;
  [[nodiscard]] bool hurts_needier(const Proposal& proposal, Need need) const;
  [[nodiscard]] Time proven_at(Time now, const Proposal& proposal, Need need, Time since) const;
  bool make(const Proposal& proposal, Need need, Time since, Effort& effort);
  void look_again(Time when, TorPair pair);
  void serve_guesses(TorId src, Effort& effort);
  void turn_away(Need need);

  Board& board_;
  Ledger& ledger_;
  Staging& staging_;
  Repacker& repacker_;
  mutable ChainSearch search_;  // Leaves the board as it was, so explanations may use it.
  TradeSearch trades_;
  SlowMoves slow_moves_{board_, ledger_};
  NeedQueue queue_;
  NeedQueue guesses_;  // That found spare ports. They go first, as they yield those to any traffic.
  WorkList<TorId>
      guessing_;  // Senders of other guesses. Like trades, those wait until all traffic is served.
  PairTimers timers_;
  WorkList<Side> roomy_;  // Sides with a port to spare, where a pair waits because its other side has none.
};

}  // namespace heliostat::planning
