// How a restore changes the committed state, and what that keeps for a rollback.
#include "control/controller/state/committed_state.h"

namespace heliostat {
namespace {

// Drops the records that a later backup has too, or that are older than all which it has kept. What is left
// belongs after the backup's.
void make_way_for_later(std::vector<StoredRequest>& own, const std::vector<StoredRequest>& saved) {
  if (saved.empty() || is_among(own, saved.back())) return;
  std::erase_if(own, [&](const StoredRequest& record) {
    return is_among(saved, record) || (saved.front().number > 1 && record.at < saved.front().at);
  });
}

}  // namespace

Result<> CommittedState::take(Token term, const RestoreEntry& entry) {
  entry.apply_to(facts_.keyring, term);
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
  if (!entry.orders) return {};
  change_orders(entry.wiring.request);
  fabric_ = HELIO_TRY(with_settings(file_, entry.orders->settings));
  facts_.settings = entry.orders->settings;
  facts_.drains = entry.orders->drains;
  forget_undrained();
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
