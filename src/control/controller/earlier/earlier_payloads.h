// The entries and snapshots that earlier releases stored. None of these structs may ever change.
#pragma once

#include "base/widen.h"
#include "control/controller/earlier/earlier_records.h"
#include "control/controller/state/committed_state.h"

// What 0.6.0 wrote, where it differs from today's. Its records are those of version 2.
namespace heliostat::version3 {

inline constexpr char kVersion = 3;

struct State {
  CommittedFacts facts;
  std::vector<Circuit> circuits;
  std::vector<Change> target;
  StoredNotices notices;
};

// The waiting changes of a schedule that had ended, and the circuits that they counted on.
struct Footing {
  std::vector<Change> changes;
  std::vector<Circuit> circuits;
};
// Followed the state, if there was any of it.
struct Tail {
  std::vector<Footing> footings;
  std::vector<FaultsEntry> faults;
  std::vector<UnheldRequest> followed;
};

}  // namespace heliostat::version3

// What 0.5.0 wrote, where it differs from today's. Today's types of the same names begin with the same fields
// and alternatives.
namespace heliostat::version2 {

inline constexpr char kVersion = 2;

struct Keyring {
  std::vector<NamedCredential> credentials;
  Token term;
  std::uint64_t changes = 0;
};

struct ScheduleStep {
  Duration at{};
  Stage stage;

  [[nodiscard]] bool well_formed() const { return heliostat::ScheduleStep{at}.well_formed(); }
};
struct Schedule {
  bool staged = false;
  std::vector<ScheduleStep> steps;

  [[nodiscard]] bool well_formed() const { return std::ranges::is_sorted(steps, {}, &ScheduleStep::at); }
};
struct StepList {
  std::vector<ScheduleStep> steps;

  [[nodiscard]] std::size_t size() const { return steps.size(); }
  [[nodiscard]] bool well_formed() const { return std::ranges::is_sorted(steps, {}, &ScheduleStep::at); }
  friend void widen(StepList& old, heliostat::StepList& now) {
    now = heliostat::StepList(widened<std::vector<heliostat::ScheduleStep>>(std::move(old.steps)));
  }
};

struct TargetEntry {
  StepOf step;
  std::vector<Change> changes;
};
struct ScheduleEntry {
  RequestId request;
  Time start;
  bool pause_planning = false;
  Schedule schedule;
  Time proposed_at;
};
struct SettingEntry {
  RequestId request;
  std::variant<SetPins, SetPaused> change;
};
struct ClearHaltEntry {
  RequestId request;
  Epoch above;
};
struct PartEntry {
  RequestId of;
  std::uint64_t steps_ahead = 0;
  Schedule schedule;
};
struct RecordEntry {
  RequestRecord record;
};
struct CredentialEntry {
  RequestId request;
  ChangeCredential change;
};
struct RestoreEntry {
  ScheduleEntry wiring;
  std::vector<Circuit> pins;
  Keyring keyring;
  std::vector<RequestRecord> history;
  std::optional<SavedOrders> orders;
};
struct DrainEntry {
  RequestId request;
  SetDrained change;
};
struct FabricEntry {
  RequestId request;
  std::vector<Setting> settings;
  std::uint64_t tors = 0;
};
using Entry = std::variant<StageEntry, AdmitEntry, TargetEntry, TargetReachedEntry, ScheduleEntry,
                           SettingEntry, HaltEntry, ClearHaltEntry, ProgressEntry, MembersEntry, PartEntry,
                           RecordEntry, CredentialEntry, RestoreEntry, DrainEntry, FabricEntry, EmptiedEntry>;

struct StoredSchedule {
  bool staged = false;
  StepList steps;
};
struct PartialSchedule {
  RequestId request;
  StepList steps;
};
struct RunningSchedule {
  RequestId request;
  StoredSchedule schedule;
  Duration elapsed{};
  std::uint64_t next_step = 0;
  std::uint64_t unlit_from = 0;

  [[nodiscard]] bool well_formed() const {
    return unlit_from <= next_step && next_step < schedule.steps.size();
  }
};
struct RollbackPoint {
  std::uint64_t before = 0;
  KeptPorts ports;
};
struct RequestHistory {
  std::optional<RequestRecord> announced;
  std::vector<RequestRecord> records;
  std::vector<RollbackPoint> points;
};
struct CommittedFacts {
  FabricShape shape;
  Epoch epoch;
  std::vector<SpineState> spines;
  std::vector<EpochStamp> term_starts;
  std::vector<RememberedRequest> requests;
  std::optional<RunningSchedule> schedule;
  RequestId last_schedule;
  std::vector<Circuit> pins;
  bool paused = false;
  std::string halted;
  PartialSchedule partial;
  Keyring keyring;
  RequestHistory history;
  DrainSet drains;
  std::vector<Setting> settings;
  RequestId orders_id;
  std::uint64_t orders_count = 0;
  std::uint64_t tors_admitted = 0;
  std::uint64_t tors_applied = 0;
  DrainSet emptied;
};
struct State {
  CommittedFacts facts;
  std::vector<Circuit> circuits;
  std::vector<Change> target;
};

}  // namespace heliostat::version2

// What 0.3.0 and 0.4.0 wrote, where it differs from version 2.
namespace heliostat::version1 {

inline constexpr char kVersion = 1;

struct Admit {
  FabricShape shape;
  SpineId spine;
  Incarnation boot;
};
using Entry =
    std::variant<StageEntry, Admit, version2::TargetEntry, TargetReachedEntry, version2::ScheduleEntry,
                 version2::SettingEntry, HaltEntry, version2::ClearHaltEntry>;

struct Spine {
  Incarnation boot;
  EpochStamp last;
  Epoch previous;
};
struct Running {
  RequestId request;
  Time start;
  version2::Schedule schedule;
  Time proposed_at;
  std::uint64_t next_step = 0;

  [[nodiscard]] bool well_formed() const { return next_step < schedule.steps.size(); }
};
struct State {
  FabricShape shape;
  Epoch epoch;
  std::vector<Spine> spines;
  std::vector<EpochStamp> term_starts;
  std::vector<RememberedRequest> requests;
  std::optional<Running> schedule;
  RequestId last_schedule;
  std::vector<Circuit> pins;
  bool paused = false;
  std::string halted;
  std::vector<Circuit> circuits;
  std::vector<Change> target;
};

// Both give version 2.
version2::Entry upgrade(Entry old);
version2::State upgrade(State old);

}  // namespace heliostat::version1
