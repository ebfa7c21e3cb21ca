// Work that would keep a leader silent for more than a few milliseconds, so that its followers must be told.
#pragma once

#include "control/controller/state/committed_state.h"
#include "protocol/request_kinds.h"

namespace heliostat {

inline constexpr Duration kLongJobPause = 500ms;
inline constexpr std::size_t kManyChanges = 100'000;
inline constexpr std::size_t kManyLocked = 16'384;

// To check and log. A rollback or a restore names every port.
inline bool is_long_job(const CommittedState& state, const OperatorRequest& request) {
  const bool reads_all_locked =
      restates_wiring(request) || asks_for<TakeBackup>(request) || asks_for<ShowSituation>(request);
  if (reads_all_locked && state.locked().size() > kManyLocked) return true;
  if (restates_wiring(request)) return state.facts().shape.tors * state.facts().shape.spines > kManyChanges;
  constexpr std::size_t kManyRequests = 32'768;
  if (asks_for<TakeBackup>(request))
    return state.facts().older_requests.size() + state.trail().renewals.size() > kManyRequests;
  constexpr std::size_t kManyPairs = 16;  // The search for their spines may be long.
  if (const auto* asked = std::get_if<Reserve>(&request.body)) return asked->pairs.size() > kManyPairs;
  if (const auto* part = std::get_if<SchedulePart>(&request.body))
    return part->schedule.size() > kManyChanges;
  const auto* apply = std::get_if<ApplySchedule>(&request.body);
  return apply != nullptr && apply->schedule.size() > kManyChanges;
}

// To propose, to apply, and to act on. `state` has yet to apply it.
inline bool is_long_job(const CommittedState& state, const Entry& entry) {
  if (const auto* step = std::get_if<TargetEntry>(&entry)) return step->changes.size() > kManyChanges;
  // Any change of a reservation gives the planner all locked circuits anew.
  if (const auto* reserved = std::get_if<ReservationEntry>(&entry)) {
    std::size_t circuits = state.locked().size();
    for (const Reservation& job : reserved->change.standing) circuits += job.circuits.size();
    return !reserved->change.empty() && circuits > kManyLocked;
  }
  return std::holds_alternative<TargetReachedEntry>(entry) && state.intents().open_count() > kManyChanges;
}

}  // namespace heliostat
