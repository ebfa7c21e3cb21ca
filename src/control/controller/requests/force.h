// What --force does: who may force a change, when, and what that takes dark.
#pragma once

#include "control/controller/requests/open_requests.h"
#include "control/controller/requests/removal_gate.h"
#include "control/controller/requests/staged_steps.h"

namespace heliostat {

inline bool is_blocked(Time now, const HeldChange& held) {
  return !ends_by_itself(held.wait) && now >= held.since + kBlockedAfter;
}

// A request with `force` is forced from its commit, and for as long as its client waits. A job always forces
// the circuits that it was granted. Only changes that are blocked are forced, so a request that can go
// through without loss still does. None of this is in the log.
class Force {
 public:
  // `state` outlives this.
  explicit Force(const CommittedState& state) : state_(state) {}

  // Call in each turn, with all of the leader's requests.
  void follow(const OpenRequests& requests);
  void schedule_began() { asked_.schedule = false; }
  void planner_changed();
  // Looks at what the planner holds back, if it is time to. Returns whether let_go() has changed.
  bool advance(Time now, const Planner& planner, const StagedSteps& fibres);

  [[nodiscard]] bool of_schedule() const { return asked_.schedule; }  // The last one.
  [[nodiscard]] const DrainSet& of_drains() const { return asked_.drains; }
  // As in Claims. Sorted.
  [[nodiscard]] const std::vector<Circuit>& let_go() const { return let_go_; }

 private:
  // What the clients who gave --force are waiting for.
  struct Asked {
    bool schedule = false;
    std::vector<Circuit> pins;
    DrainSet drains;

    friend bool operator==(const Asked&, const Asked&) = default;
  };

  [[nodiscard]] bool is_forced(const HeldChange& held) const;
  [[nodiscard]] bool is_forced_for(const Reservation& job, const Circuit& circuit) const;
  [[nodiscard]] bool has_waited_enough(Time now, const HeldChange& held) const;

  const CommittedState& state_;
  Asked asked_;
  Time asked_at_ = kLongAgo;     // When that last changed.
  std::vector<Change> forcing_;  // Those that have waited enough. Sorted.
  std::vector<Circuit> let_go_;
  Time look_at_ = kLongAgo;
};

}  // namespace heliostat
