// A log that is only its committed state, for tests of backups. Until lead() it is as 0.7.0 wrote it.
#pragma once

#include <gtest/gtest.h>

#include "control/controller/requests/backup_format.h"
#include "control/controller/requests/equipment.h"
#include "control/controller/requests/request_text.h"
#include "control/controller/requests/restore_plan.h"
#include "control/controller/state/stored_form.h"
#include "support/driver.h"

namespace heliostat {

inline constexpr Circuit kPin{SpineId(2), TorId(0), TorId(1)};

class SavedLog {
 public:
  explicit SavedLog(int log, int cluster = 1, const Fabric& fabric = tiny_fabric())
      : site_(fabric, {.tors = fabric.tors, .hosts = 2, .collectors = 2}),
        origin_{ClusterId(cluster), LogId(log), Generation()},
        requests_(log * std::uint64_t{10'000'000}) {
    commit(KeyringEntry{.start = Keyring{.cluster = origin_.cluster}});
  }

  [[nodiscard]] const CommittedState& state() const { return state_; }
  [[nodiscard]] const CommittedFacts& facts() const { return state_.facts(); }
  [[nodiscard]] Backup backup() const {
    return decode_backup(encode_backup(back_up(state_, origin_))).value();
  }

  void commit(const Entry& entry) {
    ASSERT_TRUE(state_.apply(Token(1), decode_entry(encode_entry(entry), site_.id_limits()).value()));
  }
  RequestId announce(decltype(OperatorRequest::body) body, RequestId id = {}) {
    ++requests_;
    if (id == RequestId()) id = RequestId(requests_);
    commit(RecordEntry{record_of({id, std::move(body)}, Time(requests_ * 1ms), "")});
    return id;
  }

  // Some time later, so that a copy of this log gives none of the same ids or dates.
  void lead() {
    requests_ += 1'000'000;
    commit(RunEntry{RequestId(requests_ + 1), Time(requests_ * 1ms)});
  }
  RequestId renew() {
    const RequestId id(++requests_);
    EXPECT_TRUE(state_.apply(Token(1), ReservationEntry{id}));
    return id;
  }
  RequestId pause(RequestId id = {}) {
    id = announce(SetPaused{true}, id);
    commit(SettingEntry{id, SetPaused{true}});
    return id;
  }
  void pin() { commit(SettingEntry{announce(SetPins{{kPin}}), SetPins{{kPin}}}); }
  void drain(const Drain& part, bool drained = true) {
    commit(DrainEntry{announce(SetDrained{part, drained}), {part, drained}});
  }
  void set_policy(const std::string& policy) {
    commit(FabricEntry{announce(ApplyFabric{}), {{"planner.policy", policy}}, site_.fabric.tors});
  }
  void change(ChangeCredential::Action action, const std::string& name, std::uint8_t key = 0) {
    const ChangeCredential request{action, name, Credential::kOperator, {key}};
    commit(CredentialEntry{announce(request), request});
  }
  // It waits until finish().
  RequestId schedule(int dst, decltype(OperatorRequest::body) as = ApplySchedule{{.steps = {{}}}}) {
    const RequestId id = announce(std::move(as));
    const Schedule steps{.steps = {{.stage = {{{SpineId(2), TorId(4), TorId(dst)}}}}}};
    commit(ScheduleEntry{.request = id, .pause_planning = true, .schedule = steps});
    return id;
  }
  void finish() {
    commit(StageEntry{.stage = facts().schedule.value().schedule.steps[0].stage,
                      .step = StepOf{facts().last_schedule, 0}});
  }

  Result<std::vector<std::string>> restore(const Backup& backup, bool undo_later = true) {
    const Restore request{.backup = encode_backup(backup), .undo_later = undo_later, .old_tokens = true};
    PathCounts counts(site_);
    const RestorePlan plan =
        HELIO_TRY(plan_restore(site_, counts, state_, origin_, Time(), announce(request), request));
    if (const Result<> fits = check_equipment(site_, state_, plan.entry); !fits)
      return std::unexpected(fits.error());
    commit(plan.entry);
    finish();
    return plan.notes;
  }

 private:
  Site site_;
  CommittedState state_{site_.fabric};
  BackupOrigin origin_;
  std::uint64_t requests_;
};

}  // namespace heliostat
