// Finds room for the drains that hosts route around: those of ToRs, and of static and rotor parts.
#pragma once

#include <map>

#include "control/planner/rests.h"
#include "control/planner/room/drop_watch.h"
#include "control/planner/room/outlook.h"
#include "control/planner/room/queue_growth.h"

namespace heliostat::planning {

// The board counts such a part as gone from the start, so the policy lights the circuits that the traffic
// will need. The part is let go at once if it was dead already, or if twice the peaks would fit without it.
// If the peaks themselves may fit, it is tried: the hosts route around it, and get it back at the first new
// drop. See journal/room-for-rerouting.md.
class ReroutingDrains {
 public:
  // The references outlive this. `window` is as in Trials.
  ReroutingDrains(Board& board, Ledger& ledger, PeakRows& peaks, const CircuitFaults& faults,
                  Outlook& outlook, Duration window)
      : board_(board), ledger_(ledger), peaks_(peaks), faults_(faults), outlook_(outlook), window_(window) {}

  // `asked_at` is of the waits that are new.
  void set(Time now, Time asked_at, const DrainSet& drains, const RoomWaits& waits);
  // For a new judge.
  void take_over(Time now, const DrainSet& drains, const ReroutingDrains& planners);
  // As Trials::hear().
  void hear(Time now, const TrialNews& news, bool weighs_traffic);
  void advance(Effort& effort) {
    if (!waits_.awaited.empty() && verdict_.parts.empty()) look(effort);
  }
  [[nodiscard]] const RoomVerdict& verdict() const { return verdict_; }
  [[nodiscard]] Time oldest_wait() const { return oldest_wait_; }

 private:
  struct Waiting {
    Time since;
    Time asked_at;
    bool was_silent = false;        // Its ToR did not report at `since`.
    std::optional<Rate> failed_at;  // The pressure under which its last trial failed.
  };

  void begin_watch();
  void look(Effort& effort);
  void judge(Time now, const DrainSet& parts, bool all_well);
  [[nodiscard]] bool was_dead_already(Time now, const Drain& part) const;
  [[nodiscard]] bool is_left_out(TorId tor) const;
  bool knows_all_peaks();
  bool fits_twice(const DrainSet& closed);
  bool overflows_once_mended(const DrainSet& closed);
  [[nodiscard]] bool is_near_peak(TorId src) const;
  [[nodiscard]] bool has_seen_peaks(Duration time);
  void fail(Time now);

  Board& board_;
  Ledger& ledger_;
  PeakRows& peaks_;
  const CircuitFaults& faults_;
  Outlook& outlook_;
  Duration window_;
  RoomWaits waits_;
  DrainSet ordered_;  // The drains that the hosts follow.
  std::map<Drain, Waiting> waiting_;
  Time oldest_wait_ = kNever;
  RoomVerdict verdict_;
  Time next_look_ = kLongAgo;
  std::size_t turn_ = 0;  // Says which part is next judged alone.

  DropWatch drops_{window_};
  std::optional<Rate> pressure_;  // The shortfall of twice the peaks, when this planner last began a trial.
  Time heard_at_ = kLongAgo;
  Time proven_at_ = kNever;
  Duration watched_{};                 // In this trial,
  IdVector<TorId, Duration> at_peak_;  // and for how much of that each sender was near its peak.
  QueueGrowth queues_;
  Duration pause_{};  // After the last failure.
  Time next_trial_ = kLongAgo;
};

}  // namespace heliostat::planning
