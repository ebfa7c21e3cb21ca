#include "control/controller/requests/backup_requests.h"

#include <fmt/format.h>

#include "control/controller/requests/backup_format.h"
#include "control/controller/requests/request_checks.h"
#include "control/controller/requests/restore_plan.h"

namespace heliostat {

BackupOrigin BackupRequests::origin() const {
  return {raft_.cluster(), raft_.log_id(), generation_of(raft_.term())};
}

bool BackupRequests::takes_long(const OperatorRequest& request) const {
  constexpr std::size_t kManyBytes = 256 << 10;
  const auto* restore = std::get_if<Restore>(&request.body);
  if (restore == nullptr && !std::holds_alternative<TakeBackup>(request.body)) return false;
  const std::size_t given = restore != nullptr ? restore->backup.size() : 0;
  return given + state_.facts().older_requests.size() * sizeof(RequestId) > kManyBytes;
}

OperatorReply BackupRequests::take_backup() const {
  const CommittedFacts& facts = state_.facts();
  if (!facts.halted.empty()) {
    return {.outcome = Outcome::kRefused,
            .text = "a backup would lack what the log has lost: " + halt_refusal(facts.halted)};
  }
  const Backup backup = back_up(state_, origin());
  return {.text = std::string(backup.running != RequestId() ? kLacksSteps : ""),
          .backup = encode_backup(backup)};
}

Checked<Entry> BackupRequests::entry_for(Time now, RequestId id, const Restore& restore, PathCounts& counts,
                                         std::string& note) const {
  RestorePlan plan = HELIO_TRY(plan_restore(site_, counts, state_, origin(), now, id, restore));
  note = fmt::format("{}", fmt::join(plan.notes, "; "));
  return std::move(plan.entry);
}

Checked<Entry> BackupRequests::entry_for(Time now, RequestId id, const RollBack& back,
                                         std::string& note) const {
  const CommittedFacts& facts = state_.facts();
  const RequestHistory& history = facts.history;
  if (const StoredRequest* earlier = back.before ? nullptr : history.rollback_since_last_schedule()) {
    // A repeat must not be done before the rollback that it repeats is, so it takes that one's place.
    if (facts.restated && history.is_rollback(facts.last_schedule))
      return schedule_entry(state_, now, id, {schedule_for(facts.restated->table(), state_.fabric())});
    note = fmt::format("nothing was changed, as request {} was a rollback, and no schedule has run since",
                       earlier->number);
    // The log must still remember it, or a late repeat would undo a schedule that came after it.
    return SettingEntry{id, SetPins{}};
  }
  const RollbackPoint* point = HELIO_TRY(history.point_before(back.before));
  const bool not_begun = state_.schedule_waits() && point == &history.points.back();
  const PortTable ports = not_begun ? port_table(state_.wiring()) : point->ports.table();
  return schedule_entry(state_, now, id, {schedule_for(ports, state_.fabric())});
}

}  // namespace heliostat
