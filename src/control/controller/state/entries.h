// What the controller puts in the replicated log. Earlier formats are read by position, so a struct that is
// stored, and Entry itself, may grow only at the end. A new field's default is what earlier entries mean.
#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <variant>

#include "base/result.h"
#include "control/controller/reservations/reservations.h"
#include "control/controller/state/request_trail.h"
#include "control/controller/state/stored_request.h"
#include "control/controller/state/unheld_request.h"
#include "protocol/operator.h"

namespace heliostat {

// The parts of a fabric that give stored circuits their meaning.
struct FabricShape {
  std::uint64_t tors = 0;
  std::uint64_t first_spine = 0;
  std::uint64_t spines = 0;

  friend bool operator==(const FabricShape&, const FabricShape&) = default;
};

// The revision of the committed state against which the leader checked a request. Its entry has no effect on
// any other. Entries of earlier formats name none, and always take effect.
using CheckedAt = std::optional<std::uint64_t>;

struct StepOf {
  RequestId schedule;
  std::uint64_t step = 0;
};

// Becomes the next epoch.
struct StageEntry {
  Time planned_at;
  Time proposed_at;
  Stage stage;
  std::optional<StepOf> step;  // If it is a step of a staged schedule.
};

// Also becomes an epoch: the first that this boot of the switch may be given.
struct AdmitEntry {
  FabricShape shape;
  SpineId spine;
  Incarnation boot;
  Duration lease{};    // That this boot grants.
  Incarnation served;  // An earlier boot that is known to have waited out the leases of those before it.
};

// A step of an unstaged schedule has come due, and joins the intents.
struct TargetEntry {
  StepOf step;
  std::vector<Change> changes;
  // Whether a circuit that a change displaces stays displaced when a later one turns that port elsewhere.
  bool displaces_for_good = false;
};

// Stages have carried all open intents, which are now settled.
struct TargetReachedEntry {};

// Replaces the last schedule, and cancels the intents of it that no stage has carried. It goes on
// from the parts of the same request, if there are any.
struct ScheduleEntry {
  RequestId request;
  Time start;
  bool pause_planning = false;
  Schedule schedule;
  Time proposed_at;  // By the same clock as `start`.
  CheckedAt checked_at;
  bool starts_by_date = false;  // Then `start` is a date, for whoever leads to wait for.
};

// Some steps of a large schedule, ahead of its ScheduleEntry.
struct PartEntry {
  RequestId of;
  std::uint64_t steps_ahead = 0;
  Schedule schedule;
  CheckedAt checked_at;
};

struct SettingEntry {
  RequestId request;
  std::variant<SetPins, SetPaused> change;
  CheckedAt checked_at;
};

struct HaltEntry {
  std::string reason;
};

struct ClearHaltEntry {
  RequestId request;
  Epoch above;
  CheckedAt checked_at;
};

// How far the running schedule has come.
struct ProgressEntry {
  RequestId schedule;
  Duration elapsed{};
  std::uint64_t unused = 0;
};

// Follows the change of members that a request began, and comes again once that is complete.
struct MembersEntry {
  RequestId request;
  bool complete = false;
};

// Goes ahead of a request's own entry.
struct RecordEntry {
  StoredRequest record;
};

struct CredentialEntry {
  RequestId request;
  ChangeCredential change;
  CheckedAt checked_at;
};

// A larger size with which the cluster may be restarted.
struct Growth {
  std::uint64_t tors = 0;
  std::string fabric_file;          // Only if it has matchings of its own, or adds absent ToRs.
  Since<11, std::uint64_t> spines;  // The demand-aware ones. 0 stands for as many as the log has.

  [[nodiscard]] std::uint64_t spines_or(std::uint64_t present) const {
    return *spines != 0 ? *spines : present;
  }
};

// The drains and live settings of a backup.
struct SavedOrders {
  DrainSet drains;
  std::vector<Setting> settings;
};

// Brings back what a backup holds. The wiring comes as a schedule.
struct RestoreEntry {
  ScheduleEntry wiring;
  std::vector<Circuit> pins;
  Keyring keyring;
  std::vector<StoredRequest> history;
  std::optional<SavedOrders> orders;
  RequestArchive requests;
  bool keyring_is_later = false;  // The backup was taken after every change of credentials in this log.
  std::vector<Growth> growths;    // The backup's that this log lacks.
  ReservationBook reservations;
  RequestTrail trail;
  DrainSet awaiting_room;  // Of the drains that it brings back. As in RoomWaits.
  SavedUnheld unheld;

  void apply_to(Keyring& own, Token term) const {
    // Then none of its credentials can be one that `own` has revoked and left off its list.
    if (keyring_is_later) own.changes_traced = own.changes;
    own.merge(term, keyring);
  }
};

struct DrainEntry {
  RequestId request;
  SetDrained change;
  CheckedAt checked_at;
  bool awaits_room = false;  // As in RoomWaits.
};

// Both leave out their last fields while those are empty.
void serialize(Encoder& out, RestoreEntry& entry);
void serialize(Decoder& in, RestoreEntry& entry);
void serialize(Encoder& out, DrainEntry& entry);
void serialize(Decoder& in, DrainEntry& entry);

// No ToR can send on a circuit of this drained part. Later leaders cannot ask a switch that is off.
struct EmptiedEntry {
  Drain part;
  std::uint64_t orders_count = 0;  // It has no effect if the orders have changed since.
};

// The settings that change live. From here on they hold in place of those in any replica's fabric file.
struct FabricEntry {
  RequestId request;
  std::vector<Setting> settings;
  std::uint64_t tors = 0;  // With which the cluster may be restarted.
  CheckedAt checked_at;
  std::vector<Growth> growths;  // All that have been acknowledged, and are still ahead.
};

// What a leader finds that the keyring lacks.
struct KeyringEntry {
  std::optional<Keyring> start;         // Replaces one that is not known to be this cluster's.
  std::vector<Revocation> revocations;  // Those that other processes remember.
  Time forgotten;                       // As in Keyring, for those.
  std::optional<Token> rival_term;      // Of a later keyring that some process has, and this log has lost.

  void apply_to(Keyring& keyring, Token term) const {
    if (start) keyring = *start;
    keyring.revoke(term, revocations, forgotten);
    if (rival_term) keyring.outrank(*rival_term);
  }
};

// Every replica decides alike what the part does. Without one, the entry only tells the time.
struct NoticeEntry {
  Time at;                 // By the clock of the log's notices, as are their starts.
  Duration clock_ahead{};  // Of that clock, over the leader's date.
  std::optional<NoticePart> part;

  [[nodiscard]] bool well_formed() const { return is_plausible(at) && is_clock_lead(clock_ahead); }
};

// The switches have held what a schedule or a pin asked for, so it is done, whatever comes later.
struct HeldEntry {
  RequestId request;
};

// A later request took away what this one asked for before it was held. The wiring may show no trace of that.
struct UndoneEntry {
  RequestId request;
};

// Whether every host has kept clear of this drained part. Later leaders cannot ask a host that has died.
struct ClearedEntry {
  Drain part;
  std::uint64_t orders_count = 0;  // As in EmptiedEntry.
  bool cleared = false;
};

// What a leader has seen fail at one spine while the ToRs ran. Nobody can see that again while one is off.
struct KnownFaults {
  std::vector<TorId> tors;
  std::vector<Circuit> circuits;

  [[nodiscard]] bool well_formed() const { return std::ranges::all_of(tors, is_tor); }
  friend bool operator==(const KnownFaults&, const KnownFaults&) = default;
};

// Replaces what was known of the spine.
struct FaultsEntry {
  SpineId spine;
  KnownFaults faults;
};

// A request's, or with no request the leader's own.
struct ReservationEntry {
  RequestId request;
  ReservationBook change;
  CheckedAt checked_at;
};

// Goes ahead of a leader's first request, and begins its RequestRun.
struct RunEntry {
  RequestId first;
  Time at;
};

// What the leader's own clock and its machine's date said at one moment. Until its term has such an entry,
// the two agree.
struct DateEntry {
  Time clock;
  Time date;

  [[nodiscard]] bool well_formed() const { return is_plausible(clock) && is_plausible(date); }
};

struct RoomEntry {
  RoomVerdict verdict;
  std::uint64_t orders_count = 0;  // As in EmptiedEntry.
};

// Later entries, snapshots and messages are of this version. A replica that cannot read that stops here.
struct VersionEntry {
  RequestId request;  // 0 for the first entry of a new cluster.
  ClusterVersion version = 0;
};

using Entry = std::variant<StageEntry, AdmitEntry, TargetEntry, TargetReachedEntry, ScheduleEntry,
                           SettingEntry, HaltEntry, ClearHaltEntry, ProgressEntry, MembersEntry, PartEntry,
                           RecordEntry, CredentialEntry, RestoreEntry, DrainEntry, FabricEntry, EmptiedEntry,
                           KeyringEntry, NoticeEntry, HeldEntry, ClearedEntry, UndoneEntry, FaultsEntry,
                           ReservationEntry, RunEntry, DateEntry, RoomEntry, VersionEntry>;

// Null for an entry that rests on no such check.
auto* checked_at_of(std::convertible_to<const Entry&> auto& entry) {
  using Field = std::conditional_t<std::is_const_v<std::remove_reference_t<decltype(entry)>>, const CheckedAt,
                                   CheckedAt>;
  return std::visit(
      [](auto& body) -> Field* {
        if constexpr (requires { body.checked_at; }) return &body.checked_at;
        if constexpr (requires { body.wiring.checked_at; }) return &body.wiring.checked_at;
        return nullptr;
      },
      entry);
}

// Where a leader's entries go. Each commits in this term, in order, or the leader is replaced.
class Proposer {
 public:
  virtual ~Proposer() = default;
  virtual void propose(const Entry& entry) = 0;
  // A stage that was proposed now would wait behind them in the log, for a time that no recording shows.
  [[nodiscard]] virtual bool is_writing_notices() const { return false; }
};

}  // namespace heliostat
