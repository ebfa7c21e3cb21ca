// The default policy: repairs the wiring in place, visiting only what has changed.
#pragma once

#include "control/planner/advisers/auction.h"
#include "control/planner/advisers/balancer.h"
#include "control/planner/advisers/fillers.h"
#include "control/planner/advisers/idle_circuits.h"
#include "control/planner/advisers/link_watch.h"
#include "control/planner/placer/front.h"
#include "control/planner/policy/strategy.h"

namespace heliostat::planning {

// The front goes first at every turn. The advisers work in short slices behind it, and wait out a burst.
class Adaptive final : public Strategy {
 public:
  // The arguments outlive this.
  Adaptive(Board& board, Ledger& ledger, Staging& staging)
      : board_(board),
        ledger_(ledger),
        front_(board, ledger, staging),
        links_(board, ledger, staging),
        repacker_(board, ledger, staging),
        auction_(board, ledger, staging, repacker_),
        balancer_(board, ledger, staging),
        idle_(board, ledger),
        fillers_(board, ledger, staging.peaks()) {
    due_.fill(kNever);
  }

  bool draft(Effort& effort) override;
  [[nodiscard]] std::string why_waiting(Time now, TorPair pair) const override {
    return auction_.why_waiting(now, pair);
  }

 private:
  enum Task : std::uint8_t {
    kBook,
    kPriceIdle,
    kOffer,
    kServe,
    kBars,
    kTrade,
    kBalance,
    kWatch,
    kRepack,
    kFill,
    kTasks
  };

  void advise(Effort& effort);
  [[nodiscard]] bool has_work(Task task, Time now) const;
  // kTasks if none has work.
  [[nodiscard]] Task most_pressing(Time now) const;
  void begin_round(Time now);
  void step(Task task, Effort& effort);

  Board& board_;
  Ledger& ledger_;
  Front front_;
  LinkWatch links_;
  Repacker repacker_;
  Auction auction_;
  Balancer balancer_;
  IdleCircuits idle_;
  Fillers fillers_;
  Time put_off_at_ = kNever;  // When the advisers first gave way to a burst.
  Time round_began_ = kLongAgo;
  Time rested_at_ = kLongAgo;
  std::array<Time, kTasks> due_;  // When each task that is being passed over goes first.
};

}  // namespace heliostat::planning
