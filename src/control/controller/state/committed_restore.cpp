// How a restore changes the committed state, and what that keeps for a rollback.
#include <algorithm>

#include "control/controller/state/committed_state.h"

namespace heliostat {
namespace {

// Whether a history has dropped its records of that time.
bool is_before_all(const StoredRequest& record, const std::vector<StoredRequest>& history) {
  return !history.empty() && history.front().number > 1 && record.at < history.front().at;
}

// Drops the records that a later backup has too, or that are older than all which it has kept. What is left
// belongs after the backup's.
void make_way_for_later(std::vector<StoredRequest>& own, const std::vector<StoredRequest>& saved) {
  if (saved.empty() || is_among(own, saved.back())) return;
  std::erase_if(own, [&](const StoredRequest& record) {
    return is_among(saved, record) || is_before_all(record, saved);
  });
}

// Whether the backup's log had the request with this record of ours. If its history no longer goes back that
// far, the run in which the request was made can tell.
bool has_had(const RestoreEntry& entry, const RequestTrail& own, const StoredRequest& record) {
  if (!is_before_all(record, entry.history)) return is_among(entry.history, record);
  const RequestRun* made_in = nullptr;
  for (const RequestRun& run : own.runs) {
    if (run.at <= record.at && (made_in == nullptr || made_in->at < run.at)) made_in = &run;
  }
  return made_in != nullptr && entry.trail.has_had(*made_in);
}

// Whether the backup speaks of this log's own request, and not of another with its id.
bool has_same_request(const RestoreEntry& entry, const CommittedState& state, RequestId id) {
  const RequestRun* last = state.trail().last_with_requests();
  if (last != nullptr && entry.trail.has_had(*last)) return true;
  bool is_recorded = false;
  for (const StoredRequest& own : state.facts().history.records) {
    if (own.request != id) continue;
    if (!has_had(entry, state.trail(), own)) return false;
    is_recorded = true;
  }
  return is_recorded;
}

// How the backup saw those requests end of which it knows more than this log: any that is still under way
// here, and any that was done there. That goes for no change of members, as a restore makes none. A backup of
// an earlier release has no runs, and calls even open requests done.
std::vector<RememberedRequest> ends_seen_by(const RestoreEntry& entry, const CommittedState& state) {
  std::vector<RememberedRequest> ends;
  if (entry.trail.runs.empty()) return ends;
  for (const auto& [id, end] : state.facts().requests) {
    const bool runs = id == state.facts().last_schedule && state.schedule_runs();
    const RememberedRequest* seen = runs || end != RequestEnd::kDone ? entry.requests.find(id) : nullptr;
    if (seen == nullptr || std::ranges::count(state.member_changes(), id, &StoredRequest::request) > 0)
      continue;
    const bool knows_more =
        runs || seen->end == RequestEnd::kDone || (end == RequestEnd::kOpen && seen->unfinished());
    if (knows_more && has_same_request(entry, state, id)) ends.push_back(*seen);
  }
  return ends;
}

}  // namespace

Result<> CommittedState::take(Token term, const RestoreEntry& entry) {
  entry.apply_to(facts_.keyring, term);
  const std::vector<RememberedRequest> ends = ends_seen_by(entry, *this);  // While our records are whole.
  // A restore from before the first run must give the history that it gave when it was logged.
  if (!trail_.runs.empty() && !entry.requests.batches.empty())
    make_way_for_later(facts_.history.records, entry.history);
  facts_.history.recover(entry.history);
  facts_.older_requests.add(entry.requests);
  trail_.add(entry.trail);
  facts_.growths.insert(facts_.growths.end(), entry.growths.begin(), entry.growths.end());
  lasting_.keep_token_records(facts_.keyring, facts_.history);
  facts_.pins = entry.pins;
  HELIO_TRY(replace_reservations(entry.reservations));
  facts_.paused = false;
  HELIO_TRY(begin_schedule(entry.wiring, true));
  for (const auto& [id, end] : ends) {
    close(id, end);
    remember(id, end);
  }
  HELIO_TRY(follow_saved(entry));
  if (!entry.orders) return {};
  change_orders(entry.wiring.request);
  fabric_ = HELIO_TRY(with_settings(file_, entry.orders->settings));
  facts_.settings = entry.orders->settings;
  facts_.drains = entry.orders->drains;
  for (const Drain& part : entry.awaiting_room.parts) room_waits_.set(part, RoomState::kAwaited);
  forget_undrained();
  return {};
}

bool CommittedState::is_restore(RequestId id) const {
  const auto record = std::ranges::find(facts_.history.records, id, &StoredRequest::request);
  return record != facts_.history.records.end() && record->asked.kind == RequestKind::kRestore;
}

// A restore ends no request that was open in its backup. Each is followed until its own circuits are lit or
// taken away, as in the log that it came from. They count as older than the restore.
Result<> CommittedState::follow_saved(const RestoreEntry& entry) {
  for (const UnheldRequest& request : entry.unheld.requests) {
    for (const Change& port : request.ports) HELIO_TRY(check_spine(port.spine));
    if (!is_open(request.id) || request.id == entry.wiring.request) continue;
    std::erase_if(followed_, [&](const UnheldRequest& own) { return own.id == request.id; });
    followed_.insert(std::ranges::find(followed_, entry.wiring.request, &UnheldRequest::id), request);
    if (followed_.size() > kMostWatchedUnasked) followed_.erase(followed_.begin());
  }
  return {};
}

// Its request does not name the circuits, so a later leader could not tell whether they have been moved.
void CommittedState::keep_restated(const ScheduleEntry& entry) {
  if (!entry.pause_planning || !entry.checked_at) return;
  Wiring wanted(fabric_);
  for (const ScheduleStep& step : entry.schedule.steps) {
    for (const Change& change : step.stage.changes) {
      if (steers(change.spine)) wanted.apply(change);
    }
  }
  facts_.restated.emplace(port_table(wanted));
}

// The planner may go on moving circuits while a schedule waits. Call this before its first step, or before
// another replaces it.
void CommittedState::renew_rollback_point() {
  if (schedule_waits()) facts_.history.renew_last_point(wiring_);
}

// Call this before the stage is applied.
void CommittedState::note_moves(const StageEntry& entry) {
  if (facts_.history.records.empty()) return;
  const std::pair news(facts_.history.records.back().request,
                       schedule_waits() ? facts_.last_schedule : RequestId());
  if (news == moves_noted_) return;
  bool moves = false;
  bool by_schedule = true;
  for (const auto& [spine, src, dst] : entry.stage.changes) {
    if (!steers(spine) || wiring_[spine].dst_of(src) == dst) continue;
    moves = true;
    by_schedule &= entry.step || (intents_.is_open(spine, src) && intents_.asks_for({spine, src, dst})) ||
                   (dst == kNoTor && intents_.displaces({spine, src, wiring_[spine].dst_of(src)}));
  }
  if (!moves) return;
  facts_.history.circuits_moved(by_schedule, news.second);
  if (!by_schedule) moves_noted_ = news;
}

}  // namespace heliostat
