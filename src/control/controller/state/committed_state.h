#pragma once

#include <set>
#include <span>

#include "control/controller/notices/notice_ledger.h"
#include "control/controller/state/entries.h"
#include "control/controller/state/intents.h"
#include "control/controller/state/lasting_facts.h"
#include "control/controller/state/ports_used.h"
#include "control/controller/state/request_history.h"
#include "control/controller/state/step_list.h"
#include "control/controller/state/unheld_request.h"
#include "fabric/cabling.h"
#include "fabric/wiring.h"
#include "protocol/final_ports.h"
#include "protocol/switch_control.h"

namespace heliostat {

struct SpineState {
  Incarnation boot;  // The admitted boot of its switch, or 0.
  EpochStamp last;   // The last epoch that concerned it,
  Epoch previous;    // and the one before.
  Duration lease{};  // That the admitted boot grants.
  Duration
      earlier_lease{};  // The longest that an earlier boot granted, and that may not have been waited out.
};

struct StoredSchedule {
  bool staged = false;
  StepList steps;
};

// The parts so far of a large schedule. Another schedule drops them, as does a pin or a drain that they clash
// with.
struct PartialSchedule {
  RequestId request;
  StepList steps;
};

struct RunningSchedule {
  RequestId request;
  StoredSchedule schedule;
  Duration elapsed{};  // When the last entry about it was proposed. Negative before its start.
  std::uint64_t next_step = 0;
  std::uint64_t unused = 0;
  std::optional<Time> start_date;  // It holds in place of `elapsed`, until the first step.

  [[nodiscard]] bool well_formed() const { return next_step < schedule.steps.size(); }
};

// All of the committed state but the wiring and the tail, in the form that a snapshot stores.
struct CommittedFacts {
  FabricShape shape;
  Epoch epoch;
  std::vector<SpineState> spines;
  std::vector<EpochStamp> term_starts;  // The first epoch of each recent term.
  std::vector<RememberedRequest> requests;
  std::optional<RunningSchedule> schedule;  // Until its last step has come due.
  RequestId last_schedule;
  std::vector<Circuit> pins;  // Sorted.
  bool paused = false;
  std::string halted;  // Why, or empty.
  PartialSchedule partial;
  Keyring keyring;
  RequestHistory history;
  DrainSet drains;
  std::vector<Setting> settings;  // Of the last FabricEntry.
  RequestId orders_id;            // These two are as in HostOrders.
  std::uint64_t orders_count = 0;
  std::uint64_t tors_admitted = 0;  // By the last AdmitEntry, or 0.
  std::uint64_t tors_applied = 0;   // By the last FabricEntry, or 0.
  DrainSet emptied;                 // The drains that have had their EmptiedEntry.
  std::uint64_t revision = 0;       // Counts the entries that named one, and took effect.
  RequestArchive older_requests;
  std::vector<Growth> growths;  // Of the last FabricEntry, and of restores since.
  DrainSet cleared;             // By their last ClearedEntry.
  // What the last schedule asks for until it is held, if it brings back an earlier wiring and pauses
  // planning.
  std::optional<KeptPorts> restated;
};

// The last DateEntry.
struct TermsDate {
  Token term;
  DateEntry entry;
};

// What a snapshot holds besides, as in tagged_codec.h.
struct CommittedTail {
  std::vector<Intent> intents;
  std::vector<FaultsEntry> faults;
  std::vector<UnheldRequest> followed;
  std::vector<StoredRequest> member_changes;
  ReservationBook reservations;
  RequestTrail trail;
  LastingFacts lasting;
  TermsDate date;
  RoomWaits room_waits;
};

// What the committed entries add up to. The same on every replica.
class CommittedState {
 public:
  explicit CommittedState(const Fabric& fabric);
  CommittedState(const CommittedState&) = delete;
  CommittedState& operator=(const CommittedState&) = delete;

  // False if it was checked against another revision. Applying it then changes nothing.
  [[nodiscard]] bool admits(const Entry& entry) const;
  // Both fail if what was stored belongs to another fabric.
  Result<> apply(Token term, const Entry& entry);
  Result<> restore(CommittedFacts facts, std::span<const Circuit> circuits, CommittedTail tail);
  Result<> restore_notices(StoredNotices notices) { return notices_.restore(std::move(notices)); }
  void restore_version(ClusterVersion version) { version_ = std::max(version, oldest_version()); }

  // The one in which to write entries, snapshots and backups.
  [[nodiscard]] ClusterVersion version() const { return version_; }
  // The fabric file's, with the settings that the log holds.
  [[nodiscard]] const Fabric& fabric() const { return fabric_; }
  [[nodiscard]] const CommittedFacts& facts() const { return facts_; }
  [[nodiscard]] const Wiring& wiring() const { return wiring_; }
  [[nodiscard]] const Cabling& cabling() const { return cabling_; }
  [[nodiscard]] std::size_t circuits_on(const Drain& part) const;
  [[nodiscard]] const RoomWaits& room_waits() const { return room_waits_; }
  // Those that the hosts are told of.
  [[nodiscard]] DrainSet ordered_drains() const { return facts_.drains.without(room_waits_.awaited); }
  [[nodiscard]] const Reservations& reservations() const { return reservations_; }
  // The circuits that neither planning nor a schedule may move: those pinned, and those reserved. Sorted.
  [[nodiscard]] const std::vector<Circuit>& locked() const { return locked_; }
  [[nodiscard]] bool is_pinned(const Circuit& circuit) const {
    return std::ranges::binary_search(facts_.pins, circuit);
  }
  [[nodiscard]] bool is_locked(const Circuit& circuit) const {
    return !locked_.empty() && (reservations_.holder_of(circuit) != nullptr || is_pinned(circuit));
  }
  // Those of CommittedFacts::last_schedule.
  [[nodiscard]] const Intents& intents() const { return intents_; }
  // The last of each spine that has any.
  [[nodiscard]] const std::vector<FaultsEntry>& faults() const { return faults_; }
  [[nodiscard]] const RequestTrail& trail() const { return trail_; }
  [[nodiscard]] const LastingFacts& lasting() const { return lasting_; }
  [[nodiscard]] const TermsDate& date() const { return date_; }
  // How far the date is ahead of the clock of that term's leader, as of the last entry.
  [[nodiscard]] Duration date_ahead(Token term) const {
    return term == date_.term ? date_.entry.date - date_.entry.clock : Duration::zero();
  }
  [[nodiscard]] const NoticeLedger& notices() const { return notices_; }
  // The last of CommittedFacts::unheld, oldest first.
  [[nodiscard]] const std::vector<UnheldRequest>& followed() const { return followed_; }
  // The changes of members that nobody has seen complete, and that no opposite one has followed. They are
  // kept apart, as the history may drop their records first.
  [[nodiscard]] const std::vector<StoredRequest>& member_changes() const { return member_changes_; }
  [[nodiscard]] const SpineState& spine(SpineId id) const {
    return facts_.spines[id.value - facts_.shape.first_spine];
  }
  // Whether it has steps to come, or intents that are open.
  [[nodiscard]] bool schedule_runs() const { return facts_.schedule || intents_.open_count() > 0; }
  // Whether a drain, a pin, a reservation or a step that is due has yet to get its way.
  [[nodiscard]] bool has_waiting_changes() const;
  [[nodiscard]] bool drain_awaits_planner() const;
  // Whether the last schedule still waits for its first step.
  [[nodiscard]] bool schedule_waits() const { return facts_.schedule && facts_.schedule->next_step == 0; }
  [[nodiscard]] const RememberedRequest* find_request(RequestId id) const;
  [[nodiscard]] bool remembers(RequestId id) const { return find_request(id) != nullptr; }
  // Whether the request has committed, and is not known to have been cut short.
  [[nodiscard]] bool stands(RequestId id) const {
    const RememberedRequest* known = find_request(id);
    return known != nullptr && !known->unfinished();
  }
  // Whether the log has yet to record how it ended.
  [[nodiscard]] bool is_open(RequestId id) const {
    const RememberedRequest* known = find_request(id);
    return known != nullptr && known->end == RequestEnd::kOpen;
  }
  [[nodiscard]] bool is_restore(RequestId id) const;
  [[nodiscard]] std::uint64_t steps_held(RequestId id) const {
    return facts_.partial.request == id ? facts_.partial.steps.size() : 0;
  }
  [[nodiscard]] const PortsUsed& partial_ports() const { return partial_ports_; }
  [[nodiscard]] const FinalPorts& partial_ends() const { return partial_ends_; }
  // Growth cannot be undone, so a leader's fabric may be larger than the log's only if an operator applied
  // it. Requires that every committed entry has been applied.
  [[nodiscard]] Result<> check_growth() const;
  // Whether the log holds this epoch from this term, or is too new to tell.
  [[nodiscard]] bool contains(EpochStamp stamp) const;
  // Whether the fabric is larger than that of the last AdmitEntry.
  [[nodiscard]] bool has_just_grown() const {
    return facts_.tors_admitted != 0 &&
           (facts_.shape.tors > facts_.tors_admitted || facts_.shape.spines > lasting_.spines_admitted);
  }
  // Whether a growth has added this demand-aware spine.
  [[nodiscard]] bool was_added(SpineId id) const {
    return lasting_.first_spines != 0 && id.value - facts_.shape.first_spine >= lasting_.first_spines;
  }
  [[nodiscard]] bool steers(SpineId id) const {
    return id.value - facts_.shape.first_spine < facts_.shape.spines;
  }

 private:
  Result<> take(Token term, const StageEntry& entry);
  Result<> take(Token term, const AdmitEntry& entry);
  Result<> take(Token term, const TargetEntry& entry);
  Result<> take(Token term, const TargetReachedEntry& entry);
  Result<> take(Token term, const ScheduleEntry& entry);
  Result<> take(Token term, const SettingEntry& entry);
  Result<> take(Token term, const HaltEntry& entry);
  Result<> take(Token term, const ClearHaltEntry& entry);
  Result<> take(Token term, const ProgressEntry& entry);
  Result<> take(Token term, const MembersEntry& entry);
  Result<> take(Token term, const PartEntry& entry);
  Result<> take(Token term, const NoticeEntry& entry);
  Result<> take(Token term, const RecordEntry& entry);
  Result<> take(Token term, const CredentialEntry& entry);
  Result<> take(Token term, const RestoreEntry& entry);
  Result<> take(Token term, const DrainEntry& entry);
  Result<> take(Token term, const FabricEntry& entry);
  Result<> take(Token term, const EmptiedEntry& entry);
  Result<> take(Token term, const HeldEntry& entry);
  Result<> take(Token term, const UndoneEntry& entry);
  Result<> take(Token term, const ClearedEntry& entry);
  Result<> take(Token term, const KeyringEntry& entry);
  Result<> take(Token term, const FaultsEntry& entry);
  Result<> take(Token term, const DateEntry& entry);
  Result<> take(Token term, const ReservationEntry& entry);
  Result<> take(Token term, const RunEntry& entry);
  Result<> take(Token term, const RoomEntry& entry);
  Result<> take(Token term, const VersionEntry& entry);

  Result<> begin_schedule(const ScheduleEntry& entry, bool restores);
  Result<> await_schedule(const ScheduleEntry& entry, bool restates);
  Result<> replace_reservations(ReservationBook book);
  void renew_locked();
  void forget_undrained();
  void next_epoch(Token term);
  void stamp(SpineId id, Token term);
  void note_staged_step(const StepOf& step);
  void finish_step(const StepOf& step);
  void renew_rollback_point();
  void note_moves(const StageEntry& entry);
  void keep_restated(const ScheduleEntry& entry);
  void end_schedule();
  void drop_partial();
  Result<> note_partial_ports(const ScheduleStep& step);
  void change_orders(RequestId request);
  void await_holding(UnheldRequest request);
  Result<> follow_saved(const RestoreEntry& entry);
  void close(RequestId id, RequestEnd end);
  void remember(RequestId id, RequestEnd end = RequestEnd::kDone);
  void remember_reserving(RequestId id);
  Result<> restore_tail(CommittedTail tail);
  [[nodiscard]] Result<> check_spine(SpineId id) const;

  const Fabric& file_;
  const Cabling cabling_{file_};
  Fabric fabric_;
  ClusterVersion version_ = oldest_version();
  CommittedFacts facts_;
  RequestTrail trail_;
  NoticeLedger notices_;
  Wiring wiring_;
  Intents intents_;
  Reservations reservations_{file_};
  std::vector<Circuit> locked_;
  std::vector<FaultsEntry> faults_;
  LastingFacts lasting_;
  TermsDate date_;
  RoomWaits room_waits_;
  PortsUsed partial_ports_;
  FinalPorts partial_ends_;
  std::vector<UnheldRequest> followed_;
  std::vector<StoredRequest> member_changes_;
  // The last request and the waiting schedule, when the history last heard of a move that was no schedule's.
  // Telling it again would change nothing.
  std::pair<RequestId, RequestId> moves_noted_;
  std::vector<StepList> to_free_;  // A part with each entry.
};

Result<> check_shape(std::string_view what, const FabricShape& stored, const FabricShape& ours);

// With those that the cluster has reached since.
std::vector<Growth> acknowledged_growths(const CommittedFacts& facts);

// Fails, and so stops a replica, if this program cannot read a log of that version.
Result<> check_log_version(ClusterVersion version);

// What an operator is told while the controller is halted for `reason`.
std::string halt_refusal(const std::string& reason);

// For a schedule that 0.5.0 stored: it kept only how long was left to wait, and the date in the history.
void recover_start_date(CommittedFacts& facts);

// Keeps CommittedState::member_changes() as one more request begins.
void add_member_change(std::vector<StoredRequest>& open, const StoredRequest& record);

// The pins after a change, sorted.
std::vector<Circuit> pins_after(const std::vector<Circuit>& pins, const SetPins& change);

}  // namespace heliostat
