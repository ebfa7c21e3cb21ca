// What a node tells an observer. Observers poll; a node numbers its events, and keeps the recent ones.
#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "fabric/circuit.h"
#include "fabric/joint_settings.h"
#include "fabric/notice.h"
#include "protocol/access.h"
#include "protocol/flow_id.h"
#include "protocol/generation.h"
#include "protocol/ledger.h"
#include "protocol/link.h"
#include "protocol/membership.h"
#include "protocol/pair_notes.h"
#include "protocol/rack_drops.h"
#include "protocol/release.h"
#include "protocol/retarget_histogram.h"
#include "protocol/retarget_step.h"
#include "protocol/switch_control.h"

namespace heliostat {

// All times are by the clock of the node that recorded them.
struct CircuitUp {
  Circuit circuit;
  Epoch epoch;
  Time at;          // When the ToR installed the confirmation.
  Time needed_at;   // When the ToR saw the need that this meets; kNever if it saw none.
  MoveTimes times;  // As in the confirmation.
};
struct CircuitDown {
  Circuit circuit;
  Time at;
};
struct ReportHeard {
  HostId host;
  Time sent_at;  // By the host's clock.
  Time heard_at;
};
// From the leader that proposed it, or any replica that applied it; the times are the proposer's.
struct StageCommitted {
  Epoch epoch;
  Time planned_at;   // When planning began.
  Time proposed_at;  // A staged schedule that proposes it at this time repeats the run.
  Time applied_at;   // By the recording replica's clock.
  Stage stage;
  Token term;  // Of the proposer. After a forced resume, two terms can each have had this epoch.
  bool clears_halt = false;  // The log has lost epochs, and the switches are rewired to what it has.
  // From the proposer only: its last sync, and the reports that have reached it since the stage before.
  Duration sync{};
  std::vector<ReportHeard> reports;
  std::vector<std::uint32_t> guesses;  // From a leader: which of the changes are for traffic yet to come.
  std::vector<Circuit> unneeded;       // Likewise, those that meet no reported need, such as fillers.
};
// From a demand-aware switch: its own part of a stage.
struct StageApplied {
  EpochStamp stamp;
  Time at;             // When the command came, or when a mirror began to turn for it, if that was earlier.
  bool whole = false;  // The switch had missed epochs, and the changes name every one of its ports.
  Stage stage;
};
// From the receiver of a flow with no duration.
struct FlowFinished {
  FlowId flow;
  // When its last byte arrived, by its source's clock and in the model: the batching of frames is not
  // counted.
  Time at;
  std::uint8_t of_parts = 1;  // A flow to all ToRs has such an event for each of its parts.
};
// From a host that missed a deadline by kShortestStall or more, as when its process was stopped.
struct HostStalled {
  Time at;  // When it ran again.
  Duration span{};
};
inline constexpr Duration kShortestStall = 50ms;
// From a host, whenever the list of the static and rotor spines that it cannot use changes.
struct SpinesLost {
  Time at;
  std::vector<SpineId> spines;

  [[nodiscard]] bool well_formed() const { return is_plausible(at); }
};
inline constexpr Bytes kMostBytesMoved{std::int64_t{1} << 60};
// From an emulated host: bytes of its ledger that moved between two times. More may follow for the same
// times.
struct BytesMoved {
  Time from;
  Time at;
  Bytes accepted;
  EnumArray<Path, Bytes> delivered;

  [[nodiscard]] bool well_formed() const {
    bool fits = is_plausible(from) && is_plausible(at) && from < at;
    for (const Bytes bytes : delivered.items) fits &= bytes >= Bytes() && bytes <= kMostBytesMoved;
    return fits && accepted >= Bytes() && accepted <= kMostBytesMoved;
  }
};
using Event = std::variant<CircuitUp, CircuitDown, StageCommitted, FlowFinished, StageApplied, HostStalled,
                           BytesMoved, SpinesLost>;

// Totals since the process started.
struct TorTotals {
  ByteCounter accepted;
  ByteCounter dropped;
  Bytes peak_buffer;                // Since the latest replay began.
  ByteCounter dropped_as_receiver;  // The part of `dropped` that was on its way to this ToR, or through it.
};

// What one boot of a host has had from one replay. A host may know of several: past, playing and waiting.
struct FeedRecord {
  Time trace_start;
  ByteCounter accepted;
  Duration longest_delay{};       // From the end of a batch's steps until it came.
  Duration longest_stall{};       // The most by which that delay grew from one batch to the next.
  bool several_feeders = false;   // Other replays had the same start, and the figures are of all together.
  std::uint64_t rows_digest = 0;  // As its feeder gave it.
};

// What is wrong with a ToR's own end of its link to a spine.
struct UplinkFault {
  SpineId spine;
  TorId tor;
  std::string clause;
};

// What is wrong with one device of a spine that has several.
struct DeviceTrouble {
  DeviceId device;
  std::string clause;
};

struct HostRecord {
  std::optional<FeedRecord> feed;  // The one asked for, once its feeder has named its start.
  std::vector<SpineId> unusable_spines;
  Bytes buffered;        // In the ToRs' buffers now.
  Bytes fullest_buffer;  // Of any one ToR now.
  // Sum over delivered bytes of their modelled queueing delay, in MiB times microseconds.
  std::uint64_t queueing_mib_us = 0;
  ByteCounter guessed;  // Sent by a guess of the links' loads, as the link model gave no answer.
  RetargetHistogram retargets;
  std::vector<TorTotals> tors;             // If details were asked for.
  std::vector<CircuitUp> lit;              // Likewise: every circuit that is installed now.
  std::vector<UplinkFault> uplink_faults;  // As Record::faults, unless the port or spine is drained.
  RetargetStepTotals steps;
  // The racks that dropped anything in the window that was asked for. Empty if the host does not remember it.
  std::optional<std::vector<RackDrops>> drops;
};

// Ages of demand rows, sampled by the leader once a period for every ToR.
struct RowAges {
  std::uint64_t sampled = 0;
  std::uint64_t over_three_periods = 0;
};

// What an observer has had from the replicas, and so does not need from a switch or a follower.
struct KnownStages {
  Token term;
  Epoch first;
  Epoch last;
  Duration patience{};  // For this long after such a node applies a stage, the leader may yet report it.

  [[nodiscard]] bool has(EpochStamp stamp) const {
    return stamp.term == term && first <= stamp.epoch && stamp.epoch <= last;
  }
  [[nodiscard]] bool well_formed() const { return patience >= 0s && patience <= 24h; }
};

struct RecordRequest {
  Incarnation incarnation;  // To which `next_event` refers. For any other, events start at the oldest kept.
  std::uint64_t next_event = 0;
  bool details = false;
  bool circuits = true;  // Whether the details include every lit circuit.
  bool events = true;
  std::optional<KnownStages> known;  // Without it, a switch sends no events.
  std::optional<Time> asked_at;      // By the observer's clock.
  bool skip_history = false;         // If the incarnation is another, events start at the newest.
  std::uint64_t feed = 0;            // The replay that the observer records.
  bool short_reply = false;          // The observer is near, and will soon ask for the rest.
  // If it names any, the runtime answers in place of the node, with nothing but Record::later_logs.
  ReplicaSet logs_of;
  LogPosition logs_after;
  std::optional<std::uint64_t> next_pair_note;  // As `next_event`, if the observer wants Record::pairs.
  // The runtime then answers for the fabric file as it is now: with only its Record::joint, or with a fault
  // if the process could not rejoin with it.
  bool next_start = false;
  bool of_hosts = false;              // A collector then answers with HostRecords.
  std::optional<Duration> drops_ago;  // Asks a host for the drops of the kDropWindow that ended so long ago.

  [[nodiscard]] bool well_formed() const { return !drops_ago || is_plausible(Time(*drops_ago)); }
};

// One consistent snapshot.
struct Record {
  Incarnation incarnation;
  Time as_of;
  bool ready = false;    // Has all its sessions, or its leader, and can do its job.
  bool leading = false;  // Not if the switches refuse it, since its term may be above the true leader's.
  bool planning_paused = false;
  std::uint64_t revision = 0;  // From a replica: rises with each request of an operator that takes effect.
  Token term;
  Epoch applied;  // By a demand-aware switch.
  Ledger ledger;
  // The drops that operators are shown. Unlike the ledger's, they include what was written off with a peer.
  EnumArray<DropCause, ByteCounter> shown_drops;
  RecentBytes recent;
  // What is wrong with the node's device now, a clause each. Any of them makes the cluster unhealthy.
  std::vector<std::string> faults;
  std::vector<DeviceTrouble> device_troubles;  // The same, unless that device is drained.
  std::vector<std::string>
      limits;  // Likewise, why some traffic keeps off its circuits. These are only notes.
  Bytes held;  // Accepted or received, and not yet sent on, delivered or dropped. Counted, not derived.
  std::vector<PeerBytes> peers;
  std::uint64_t reports_taken = 0;  // By a collector: one for each row.
  RowAges row_ages;
  GuessTotals guesses;
  std::optional<HostRecord> host;
  std::vector<SpineId> unconnected;  // The switches that a gateway lacks, or a host is short of routes to.
  std::uint64_t first_event = 0;     // Above `next_event` if the node has forgotten or passed over some.
  std::vector<Event> events;
  bool more_events = false;      // The record is full; ask again.
  std::optional<Time> asked_at;  // Echoed by a node with events: names the request, and relates the clocks.
  ReplicaSet members;            // From a leader: the voters and learners.
  Origin origin;                 // From a demand-aware switch: that of its leader.
  bool blank = false;            // Likewise, as in SwitchStatus.
  bool remembers = false;        // Likewise: the generation of `term` is on its disk.
  bool has_slow_device = false;  // Likewise: one is in contact, and has owed an answer for `quiet_after`.
  bool has_twin = false;         // Likewise: it leaves a device alone, as in DeviceIdentity::twin.
  ReplicaSet on_its_machine;     // The controllers that the cluster file places there.
  ReplicaSet later_logs;         // Those found beside this node's folder. There may be others on its machine.
  std::vector<Credential> ignored_token_files;  // Its runtime sets this: see TokenFileWatch.
  std::optional<JointSettings> joint;           // And this.
  std::optional<Release> release;               // And this, for a client.
  std::optional<PairNotes> pairs;               // From a live host or switch that emulates traffic.
};

// Collector to client: the records of the hosts that report to it, as far as they have answered in time.
struct HostRecords {
  struct Entry {
    HostId host;
    Record record;
  };
  std::vector<Entry> hosts;
};

}  // namespace heliostat
