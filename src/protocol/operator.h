// Operator commands to the controller, and its answers.
#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/enum_names.h"
#include "fabric/demand_peaks.h"
#include "fabric/drain.h"
#include "fabric/joint_settings.h"
#include "fabric/link_fault.h"
#include "fabric/reservation.h"
#include "fabric/schedule.h"
#include "fabric/setting_list.h"
#include "protocol/access.h"
#include "protocol/generation.h"
#include "protocol/host_orders.h"
#include "protocol/membership.h"
#include "protocol/notices.h"
#include "protocol/rejection.h"
#include "protocol/release.h"
#include "protocol/switch_control.h"

namespace heliostat {

// Replaces any schedule that is still running. Done once the switches hold its last step.
struct ApplySchedule {
  Schedule schedule;
  std::optional<Time> start;   // A date. Empty means now.
  bool pause_planning = true;  // Stops the planner from undoing it, until planning is resumed.
  // If the first steps went ahead in parts: how many, and the final_ports() of the whole schedule.
  std::uint64_t steps_ahead = 0;
  std::vector<Change> ends_with;
  bool by_leaders_clock =
      false;  // `start` is then no date, and stays in step with a trace if the date is set.
  bool whole_wiring =
      false;  // Its file named only circuits, and its disconnects fill the fabric's other ports.
  std::uint64_t checksum = 0;  // Of all its steps. 0 if not known.
};
// Some steps of a large schedule, which have no effect until its ApplySchedule follows. Each part is checked
// and logged in a turn of its own, so that none holds up the stages.
struct SchedulePart {
  RequestId of;
  std::uint64_t steps_ahead = 0;
  Schedule schedule;
};
struct SetPins {
  std::vector<Circuit> pin;
  std::vector<Circuit> unpin;
};
struct SetPaused {
  bool paused = false;
};
struct ChangeMembers {
  ReplicaId replica;
  bool add = false;
  bool destroyed = false;  // It has been removed and revoked, and its data folder will never run again.
};
// Lets the named replica's peers resume without the replicas that are gone for good. May lose schedules.
struct ForceResume {
  std::vector<ReplicaId> gone;
  Token above;  // The highest that a switch or another replica holds.
  Time after;   // Likewise, the last forced resume that any knows of.
  // Forces nothing, but lets a new cluster found its log (controller/founding.h). Done once it has one.
  bool only_if_new = false;
  Resume resume;  // The generations that any of them knows of. The receiver's transport sets the key.
};
// Accepts that the log has lost epochs which a switch holds, and goes on from above them.
struct ClearHalt {};
struct ShowStatus {
  RequestId about;                    // See OperatorReply::remembered.
  std::vector<RequestId> former_ids;  // See OperatorReply::former_id.
  bool tries_disks = false;  // A leader first logs an entry that changes nothing. See ReplicaView::stored.
  std::optional<std::uint64_t> orders_after;  // See ControllerStatus::earlier_orders.

  static constexpr std::size_t kMostFormerIds = 8;
  [[nodiscard]] bool well_formed() const { return former_ids.size() <= kMostFormerIds; }
};
struct ShowWiring {};
struct Explain {
  TorId src;
  TorId dst;
  std::optional<Time> at;  // A date in the past. Empty means now.

  [[nodiscard]] bool well_formed() const { return is_tor(src) && is_tor(dst) && (!at || is_plausible(*at)); }
};

// The credentials and the history of requests.
struct ShowAccess {};
// Applies, as a schedule, the wiring from just before an earlier one.
struct RollBack {
  std::optional<std::uint64_t> before;  // A number in the history. Empty means the last schedule.
};
struct TakeBackup {};
struct Restore {
  std::string backup;
  bool undo_later = false;     // Goes ahead even if the log has requests that the backup lacks.
  bool other_cluster = false;  // Takes another cluster's backup, without its credentials.
  bool old_tokens = false;  // Takes the tokens of a backup of 0.5.0, though that may have revoked them later.
};
// A drain is done once the part carries nothing, and so may be switched off.
struct SetDrained {
  Drain part;
  bool drained = false;
  std::optional<TorId> last_tor;  // The same goes for each ToR after that of `part`, up to this one.

  [[nodiscard]] DrainSet parts() const {
    DrainSet all{{part}};
    for (TorId tor = part.tor.value_or(kNoTor); tor < last_tor;)
      all.parts.push_back({part.spine, tor = tor.next()});
    return all;
  }
  [[nodiscard]] bool well_formed() const {
    return !last_tor || (is_tor(*last_tor) && part.tor && part.tor < last_tor);
  }
};

// For base/codec.h. A second bit beside `drained` announces `last_tor`, so a change of one part has the bytes
// that earlier releases stored, and from which they made the ids of requests.
template <class Archive>
void serialize(Archive& archive, SetDrained& change) {
  std::uint8_t flags = (change.drained ? 1U : 0U) | (change.last_tor ? 2U : 0U);
  archive(change.part, flags);
  if constexpr (Archive::is_loading::value) {
    Archive::require(flags < 4, "a drain has unknown flags");
    change.drained = (flags & 1U) != 0;
    if ((flags & 2U) != 0) archive(change.last_tor.emplace());
    check_decoded(change, archive.limits());
  } else if (change.last_tor) {
    archive(*change.last_tor);
  }
}
// All the settings of a fabric file. Those that cannot change live must be as the leader has them.
struct ApplyFabric {
  std::vector<Setting> settings;
  std::string
      fabric_file;  // Only for a growth with matchings or absent ToRs, which the settings do not spell out.
  bool keeps_size = false;  // Its file left `tors` out, so the settings have the cluster's.

  struct Absence {
    std::uint32_t tor = 0;  // It may be one that a growth adds.
    bool absent = false;

    [[nodiscard]] bool well_formed() const { return tor < kMaxTors; }
  };
  std::vector<Absence> absences;  // How its `absent_tors` differs from that of the file which it replaces.
  bool cancels_growths = false;   // The log is then ready for no larger size that was applied before.
};

// Asks whether the fabric can spare a switch for a restart, and has the leader work towards that. Done if it
// can; else refused, with the reason. It is in no log, and lapses soon unless the client repeats it.
struct SpareSwitch {
  SpineId spine;
};

// All that a dry run starts from.
struct ShowSituation {};

struct ShowReservations {};

// Raises the cluster's version for good. Its sender has checked that every process can read that one.
struct Finalize {
  ClusterVersion version = 0;
};

struct OperatorRequest {
  RequestId id;
  std::variant<ShowStatus, ShowWiring, Explain, ApplySchedule, SetPins, SetPaused, ChangeMembers, ForceResume,
               ClearHalt, NoticeRequest, SchedulePart, ShowAccess, ChangeCredential, RollBack, TakeBackup,
               Restore, SetDrained, ApplyFabric, SpareSwitch, ShowSituation, Reserve, ShowReservations,
               Finalize>
      body;
  // The receiver's transport sets it, unless a replica asks for one of its HTTP clients.
  std::optional<Requester> by;
  // For as long as its client waits, its circuits go whether or not their traffic has another way. This is no
  // part of the request's identity, so a repeat can force one that is blocked.
  bool force = false;
  // Only with a Reserve, which then changes nothing. If it would be done, the reply's reservations are the
  // job's as it would be, and then those that it would end.
  bool dry_run = false;

  [[nodiscard]] bool well_formed() const { return !dry_run || std::holds_alternative<Reserve>(body); }
};

enum class Outcome : std::uint8_t {
  kDone,
  kCommitted,  // Durable on a majority. kDone follows when the switches hold it.
  kNotLeader,  // Nothing was done; ask `leader`, or another replica.
  kRefused,    // Nothing was done, and asking again will not help until `text` is dealt with.
  kInvalid,    // Nothing was done: the request is wrong.
  kUnknown,    // The leader lost its majority after proposing it. Safe to repeat.
  kReplaced,   // It committed, and a later request replaced or undid it before it had finished.
};
constexpr auto enum_names(Outcome) {
  return std::to_array<std::string_view>(
      {"done", "committed", "not_leader", "refused", "invalid", "unknown", "replaced"});
}

struct ReplicaView {
  ReplicaId id;
  bool voter = false;
  bool trusted = false;
  bool heard = false;   // Recently.
  LogIndex stored = 0;  // How much of the log is on its disk. Only a leader knows.
};

struct SwitchView {
  SpineId spine;
  bool serving = false;
  Epoch committed;
  Epoch settled;
  std::uint32_t moving = 0;
  std::uint32_t stuck = 0;
  std::vector<SwitchPort> failed;
  std::vector<DeviceId> lost_devices;
  std::vector<FailedFibres> failed_fibres;
  std::vector<TorId> closed;  // They take nothing from a circuit, or their interface to this spine is down.
};

struct DrainView {
  Drain part;
  std::string waits;  // Why the drain is not done yet. Empty if it is.
  // Of a ToR: what its own servers still send or receive, which no drain can move. Empty if nothing.
  std::string own_traffic;

  [[nodiscard]] bool safe() const { return waits.empty() && own_traffic.empty(); }
};

// A change that a schedule or a pin asks for, and that has waited for longer than a rollout explains.
struct BlockedChange {
  Change change;
  std::string why;
};

struct ReservationView {
  std::string job;
  std::string owner;  // The name of the credential that made it.
  std::uint32_t priority = 0;
  Duration left{};
  std::uint64_t circuits = 0;
  std::uint64_t dark = 0;  // Those of them that should be lit by now, and are not.
  std::string ended;       // Why, or empty if it stands.
  // These two are left out of a status.
  std::vector<ReservedPair> pairs;
  std::vector<Circuit> placed;
};

// Any replica gives one. Only the leader's covers the switches.
// What a request left in force. `count` is as in HostOrders.
struct EarlierOrders {
  std::uint64_t count = 0;
  std::vector<Drain> drains;
  std::vector<Setting> settings;
};

struct ControllerStatus {
  ReplicaId replica;
  Token term;
  bool leading = false;
  std::string refusal;        // Why new schedules are refused, and what would fix it. Empty if they are not.
  std::string learner_waits;  // The same for a learner that may not become a voter.
  std::string resume_risk;    // The same for a restart that the voters would not come through by themselves.
  Epoch epoch;
  bool paused = false;
  std::uint64_t pins = 0;
  std::uint64_t schedule_steps_left = 0;
  std::uint64_t target_changes_left = 0;
  std::uint64_t voters_wanted = 0;
  std::vector<ReplicaView> replicas;
  std::vector<SwitchView> switches;
  std::vector<HostId> missing_hosts;  // Never heard from.
  std::vector<HostId> stale_hosts;
  std::vector<HostId> slow_hosts;  // Not stale, but their rows are older than three periods.
  std::vector<std::uint32_t> silent_collectors;
  std::vector<Setting> settings;  // Those that this replica runs with.
  std::string schedule_waits;     // Why a step that is due has not started.
  bool disk_stalled = false;      // Its own disk has a write that is long overdue.
  std::vector<DrainView> drains;
  LogPosition last_entry;
  Origin origin;                 // By the last entry of its log, committed or not.
  bool voters_changing = false;  // The last change of voters may not have committed.
  MemberChanges member_changes = MemberChanges::kUnknown;  // By its share, when it started.
  ReplicaSet spares_called;  // By a leader, to replace a voter. Their supervisors start them.
  std::string swap_waits;    // Why no spare replaces a voter that has long made no progress.
  ReplicaSet replaced;       // Voters that this leader has replaced, and that are still silent.
  std::uint64_t changes_blocked = 0;
  std::vector<BlockedChange> blocked;  // The first of them.
  // What a leader's links add to each retarget, if that has long been too much.
  std::optional<Duration> slow_links;
  bool overloaded = false;                      // Demand has long changed faster than a leader can plan.
  std::vector<Credential> ignored_token_files;  // As in Record.
  std::optional<JointSettings> joint;           // Likewise.
  std::vector<ReservationView> reservations;    // Those that stand.
  std::string revocation_waits;                 // Why the last revocation is not done.
  ReplicaSet on_its_machine;                    // As in Record.
  std::vector<std::string> replica_machines;    // Where its cluster file now places each controller.
  bool misfit = false;                          // Its fabric file does not fit the log, as `refusal` says.
  ReplicaSet revoked;                           // The replicas whose keys it refuses.
  std::uint64_t orders_count = 0;
  // Those after ShowStatus::orders_after, oldest first, for an observer who must miss no brief drain or
  // setting.
  std::vector<EarlierOrders> earlier_orders;
  ClusterVersion log_version = 0;
  std::optional<Release> release;  // As in Record.
};

// From a leader that has confirmed its majority since the request arrived.
struct WiringView {
  Epoch epoch;
  std::vector<Circuit> committed;
  std::vector<Circuit> pins;
  std::vector<Change> target;  // Committed as a target, but in no stage yet.
};

// What a leader plans by.
struct Situation {
  std::string state;  // A snapshot, without what has no bearing on circuits.
  DemandRows rows;
  std::vector<HostId> stale_hosts;     // Sorted.
  std::vector<HostId> gone_hosts;      // Likewise.
  std::vector<SwitchStatus> switches;  // Of each demand-aware spine. One that is not heard does not serve.
  LinkFaults faults;
  std::vector<OrderProgress> progress;  // The last word of each host.
  std::vector<Setting> settings;
  std::vector<DemandPeaks::OfSender> peaks;  // By sender.
  std::vector<HostId> without_collector;     // They report straight to the leader, and get no orders. Sorted.
};

struct PairCircuit {
  SpineId spine;
  std::optional<bool> lit;  // These two are known only of the present.
  std::optional<bool> pinned;
  std::optional<Time> since;  // These dates are given only of the past, and as far as the history goes.
  std::optional<Time> until;
};

// The numbers behind an answer to Explain.
struct PairFacts {
  std::optional<Rate> demand;  // Its mean. Empty for the past, and for a ToR that is taken for dead.
  std::optional<std::uint32_t> circuits_wanted;
  std::optional<Rate> threshold;  // That earns a circuit now.
  std::vector<PairCircuit> circuits;
  std::optional<Time> history_since;  // A date, in an answer about the past.
};

// How far a log had committed.
struct LogMark {
  LogId log;
  LogPosition position;

  friend bool operator==(const LogMark&, const LogMark&) = default;
};

struct OperatorReply {
  RequestId id;
  Outcome outcome = Outcome::kDone;
  std::optional<ReplicaId> leader;
  std::string text;
  std::optional<ControllerStatus> status;
  std::optional<WiringView> wiring;
  std::optional<NoticeReceipt> receipt;
  // Answers a SchedulePart, or an ApplySchedule whose parts are missing: the step to go on from.
  std::optional<std::uint64_t> steps_held;
  std::optional<AccessView> access;
  std::string backup;
  bool remembered = false;             // With a status: the request that it was asked about has committed.
  std::optional<RequestId> former_id;  // With a status: the log has it under this id of an earlier release.
  std::vector<SpineId>
      witnesses;  // With `remembered`: the switches that can tell whether its log still stands.
  // With a leader's refusal or status: too few switches accept it, so another leader may be the true one.
  bool fenced = false;
  bool log_in_doubt = false;       // With that: a switch obeys another log, which may hold the request.
  Reason reason = Reason::kOther;  // If it was refused, or is invalid.
  std::optional<Situation> situation;
  std::vector<ReservationView> reservations;  // All for ShowReservations, and its own for a Reserve.
  std::optional<PairFacts> pair;
  LogMark committed;  // With a change that is done, or a leader's status: no request came later.
};

// A client reads back from a demand-aware switch what its optics hold.
struct ReadOptics {};
struct OpticsView {
  Epoch applied;
  std::vector<Circuit> lit;
  std::vector<Circuit> blocked;  // Mirrors that a prepare has turned.
};

}  // namespace heliostat
