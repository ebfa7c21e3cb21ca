// The default policy: repairs the wiring in place, visiting only what has changed.
#pragma once

#include "control/planner/chain_search.h"
#include "control/planner/evidence.h"
#include "control/planner/idle_circuits.h"
#include "control/planner/need_queue.h"
#include "control/planner/staging.h"
#include "control/planner/steadiness.h"
#include "control/planner/strategy.h"
#include "control/planner/trade_search.h"

namespace heliostat::planning {

// A pair that cannot have a circuit costs nothing until its demand changes or a port at one of its ends gets
// cheaper. Every move raises the total worth by a margin, so steady demand leads to steady wiring.
class Adaptive final : public Strategy {
 public:
  Adaptive(Board& board, Staging& staging);

  bool draft(Effort& effort) override;
  void set_paused(bool paused) override;
  [[nodiscard]] bool places_at_once(TorId src) const override {
    return !paused_ && evidence_.required(src, 0) == 0s;
  }
  [[nodiscard]] Lane choose_lane(TorPair pair, LaneSet idle, LaneSet from, LaneSet to) const override;
  [[nodiscard]] std::string why_waiting(Time now, TorPair pair) const override;

  void on_need(Need need) override {
    if (!paused_) notes_of(need.pair.src).needs.push_back(need);
  }
  void on_need_ended(TorId src, Duration lasted) override { notes_of(src).ended.emplace_back(src, lasted); }
  void on_eased(End end) override {
    if (parked_[end] != 0) eased_.add(end);
  }
  void on_use_changed(Time now, TorPair pair, LaneSet lanes, bool idle) override {
    if (idle_.cares(idle && !paused_))
      notes_of(pair.src).uses.push_back({now, pair, lanes, idle && !paused_});
  }

 private:
  struct UseChange {
    Time at;
    TorPair pair;
    LaneSet lanes = 0;
    bool idle = false;
  };
  // What the board has said about the senders of one shard.
  struct Notes {
    std::vector<Need> needs;
    std::vector<std::pair<TorId, Duration>> ended;
    std::vector<UseChange> uses;
  };
  // The needs that one part of a sifting could not settle.
  struct Sifted {
    std::vector<Need> blocked;
    std::vector<std::pair<Need, Worth>> competing;
  };

  Notes& notes_of(TorId src) { return notes_[board_.shards().of(src)]; }
  [[nodiscard]] bool hopeful(Need need) const { return board_.floor(need.pair) < search_.budget(need.worth); }
  [[nodiscard]] bool repays_search(Need need) const;
  [[nodiscard]] bool has_new_needs() const;
  void follow_steadiness(Effort& effort);
  void read_notes(Effort& effort);
  void sift_new_needs(Effort& effort, bool in_turn);
  std::int64_t sift(Time now, Need need, bool in_turn, std::size_t part, std::size_t parts);
  [[nodiscard]] Lane best_lane(TorPair pair, LaneSet idle) const {
    return choose_lane(pair, idle, board_.empty(sender(pair.src)), board_.empty(receiver(pair.dst)));
  }
  [[nodiscard]] std::optional<Worth> priority(Need need) const;
  void serve_queued(Effort& effort);
  void serve_blocked(Effort& effort);
  [[nodiscard]] std::optional<Proposal> propose(Time now, Need need, Time since) const;
  std::span<const Need> pick_waiters(End end, auto&& passes);
  void wake(End end, Effort& effort);
  void prefetch_queued() const;
  void prefetch_move(TorPair pair) const;
  void serve(Need need, Effort& effort);
  void watch(TorPair pair) { parked_[sender(pair.src)] = parked_[receiver(pair.dst)] = 1; }
  void keep_waiting(Need need);
  void retry_later(Time now, Need need, Time since);
  void turn_away(Need need);
  void fill_by_trade(End end, Effort& effort);
  [[nodiscard]] Time proven_at(Time now, const Proposal& proposal, TorPair pair, Time since) const;
  bool make(const Proposal& proposal, Need need, Time since, Effort& effort);
  void look_again(Time when, Need need);

  Board& board_;
  Staging& staging_;
  mutable ChainSearch search_;  // Leaves the board as it was, so explanations may use it.
  TradeSearch trades_;
  Evidence evidence_;
  Steadiness steadiness_;
  int margin_percent_ = Steadiness::kUsual;
  Time steadiness_due_ = kLongAgo;
  IdleCircuits idle_;
  bool paused_ = false;

  PerShard<Notes> notes_;
  Exchange<Need> sifting_;  // By sender, then receiver.
  PerShard<Sifted> sifted_;
  NeedLine blocked_;  // Needs whose turn has come, and that found no idle ports.
  NeedQueue needs_;   // Those that compete for ports.
  std::vector<Need> picked_;
  PairTimers timers_;
  IdVector<End, std::uint8_t> parked_;  // Whether some pair may wait at the end without being in `needs_`.
  EndSet eased_;
  EndSet vacant_;  // Ends with a port to spare, where a pair waits because its other end has none.
};

}  // namespace heliostat::planning
