// Tries a removal before it is made, since the estimate of room can err.
#pragma once

#include <functional>
#include <map>

#include "control/planner/board/circuit_faults.h"
#include "control/planner/rests.h"
#include "control/planner/room/drop_watch.h"
#include "control/planner/room/peak_rows.h"
#include "control/planner/room/queue_growth.h"

namespace heliostat::planning {

// A circuit that the estimate would let go for good first *rests*: it stays lit, but carries nothing, and the
// board counts it as gone. It passes once it has rested for a window with no new drops in the fabric. Each
// has its own clock, as what passed beside other resting circuits is safe without those too.
//
// At the first new drop all are given back, and half as many may rest next. After three failures the changes
// that wait are *held*, or the trials themselves would drop for ever. They are tried again when the load has
// fallen or the fabric has changed. See journal/try-before-removing.md.
class Trials {
 public:
  struct Request {
    Time asked_at = kLongAgo;
    // If the policy wants the ports for this pair. It never asks for a resting circuit, so one that passes is
    // given back for it to take.
    std::optional<TorPair> for_pair;
  };
  using Wanted = std::function<bool(CrossConnect)>;

  // The arguments outlive this.
  Trials(Board& board, PeakRows& peaks, const CircuitFaults& faults);

  // Until then nobody would rest a circuit, and all pass untried.
  void enable(bool sees_all_drops) {
    enabled_ = true;
    sees_all_drops_ = sees_all_drops;
  }
  // Gives every circuit back, and forgets what the trials so far have shown.
  void stop();
  // For a new judge, whose planner has done that.
  void take_over(const Trials& planners);
  [[nodiscard]] bool is_enabled() const { return enabled_; }
  [[nodiscard]] bool sees_all_drops() const { return sees_all_drops_; }
  // Empty if the circuits may go now. Otherwise it rests them if it can, and the caller must ask again.
  std::optional<Wait> ask(std::span<const CrossConnect> circuits, const Request& request);
  void excuse(Time now, std::span<const CrossConnect> circuits);  // As the planner's skip_trial().
  // The estimate does not vouch for the circuit's peak, so its trial must see that.
  void doubt(CrossConnect circuit) { doubted_[circuit] = now_; }
  // Whether the load is so near the room that a trial without it would prove nothing.
  bool needs_traffic();
  void give_back(std::span<const CrossConnect> circuits);
  [[nodiscard]] bool is_held(Time asked_at) const { return hold_ && asked_at <= hold_->since; }
  // Since no change last waited.
  [[nodiscard]] bool has_failed() const { return has_failed_; }
  [[nodiscard]] Duration window() const { return window_; }
  [[nodiscard]] bool any_passed() const { return resting_.size() > unproven_; }
  // Whether a trial has failed in this wait.
  [[nodiscard]] bool is_wary() const { return failures_ > 0 || shortest_hold_ > 0s; }
  [[nodiscard]] bool drops_anyway() const { return drops_.drops_anyway(); }

  // To tell whether the fabric has its traffic takes a pass over the peaks, which a judge that has fallen
  // behind cannot afford for each report. Without that, the time counts as quiet, but as a lull.
  void hear(Time now, const TrialNews& news, bool weighs_traffic);
  // `oldest_wait` is as in PeakRows. `wanted` says whether some change that waits would remove a circuit.
  // `swapped` says whether one is pinned only until a swap takes its place.
  void advance(Time now, Time oldest_wait, const Wanted& wanted, const Wanted& swapped);
  // Call at the end of each plan.
  void publish();
  [[nodiscard]] const Rests& rests() const { return published_; }

 private:
  static constexpr std::size_t kNoLimit = std::numeric_limits<std::size_t>::max() / 2;

  struct Rest {
    std::uint64_t number = 0;  // Of the first list that has it.
    Time since;
    std::optional<TorPair> for_pair;
    Time asked_at = since;    // Last.
    Time watched_at = since;  // When it last was in force, with every host reporting.
    Duration quiet{};
    Duration busy{};    // The part of that in which the fabric had its traffic,
    Duration loaded{};  // and the part of that in which the circuit's pair had too.
    QueueGrowth queues;
    Time proven_at = kNever;
    bool passed = false;
  };
  struct Hold {
    Time since;
    Time look_at;
    std::uint64_t version = 0;    // Of what works.
    IdVector<TorId, Rate> loads;  // By sender. Empty until the circuits are back.
  };

  bool fits_on_one_link(std::span<const CrossConnect> going);
  [[nodiscard]] bool may_begin(CrossConnect circuit, const Request& request) const;
  void begin(CrossConnect circuit, const Request& request);
  void end_where(const std::function<bool(CrossConnect, const Rest&)>& ends);
  void begin_again(std::span<const SpineId> spines);
  void count_quiet(Duration time, const TrialNews& news, bool weighs_traffic);
  [[nodiscard]] bool has_paused(TorPair pair) const;
  [[nodiscard]] bool starves_a_sender() const;
  void fail();
  void forgive();
  void stop_watching();
  void review_hold();
  [[nodiscard]] IdVector<TorId, Rate> peak_loads();

  Board& board_;
  PeakRows& peaks_;
  const CircuitFaults& faults_;
  Duration window_;
  DropWatch drops_{window_};
  bool enabled_ = false;
  bool sees_all_drops_ = false;
  bool watching_ = false;  // From the first rest until no change waits.
  Time now_ = kLongAgo;
  Time heard_at_ = kLongAgo;
  bool counts_late_ = false;  // Whether some ToR's count was then over a lease old.
  Time planned_at_ = kLongAgo;
  std::map<CrossConnect, Rest> resting_;
  std::size_t unproven_ = 0;  // Those of them that have yet to pass.
  std::size_t limit_ = kNoLimit;
  std::map<CrossConnect, Time> passed_;  // Those that may go without resting, and since when.
  std::map<CrossConnect, Time> doubted_;
  // These have been removed at that time. They rest a little longer, while their stages commit.
  std::map<CrossConnect, Time> removed_;
  bool has_failed_ = false;
  int failures_ = 0;
  Time failed_at_ = kLongAgo;
  std::vector<CrossConnect> suspects_;  // Those that rested then. Sorted.
  Time turn_ended_at_ = kLongAgo;       // When no more circuits could last begin to rest.
  std::optional<Hold> hold_;
  Duration shortest_hold_{};
  bool changed_ = false;
  std::uint64_t number_ = 0;
  Rests published_;
};

}  // namespace heliostat::planning
