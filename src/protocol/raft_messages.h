// What replicas say to each other.
#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/enum_names.h"
#include "base/ids.h"
#include "base/units.h"
#include "protocol/membership.h"

namespace heliostat {

// A payload, or a piece of a large one. Its pieces are consecutive entries of one term.
struct Fragment {
  std::string bytes;
  bool last = true;

  friend bool operator==(const Fragment&, const Fragment&) = default;
};

// Every term opens with a Membership. Another admits a restarted replica, and names its new lineage. Only
// earlier versions wrote empty entries.
struct LogEntry {
  Token term;
  std::variant<std::monostate, Fragment, Membership> content;

  friend bool operator==(const LogEntry&, const LogEntry&) = default;
};

struct Snapshot {
  LogPosition last;
  Membership members;
  std::string state;
};

// How far a replica's word counts.
enum class Standing : std::uint8_t {
  kRestarted,  // Its disk may be old, so it counts only in a unanimous election.
  kDamaged,    // The same, and it knows that its disk has lost something.
  kTrusted,    // Its memo vouches for its disk, or a leader has admitted it.
  kEmpty,      // It holds nothing of the log.
};
constexpr auto enum_names(Standing) {
  return std::to_array<std::string_view>({"restarted", "damaged", "trusted", "empty"});
}

struct EntryDigest {
  LogPosition position;
  std::uint64_t digest = 0;
};

// Which history a replica's log belongs to. Terms and indexes cannot say, as every log starts at the same.
struct Ancestry {
  LogPosition last;
  LogId log;
  bool settled = false;  // The entry that gave the log that identity is known to have committed.
  // Where the part that 0.4.0 or earlier wrote ends, once a later release has led.
  std::optional<LogPosition> upgraded_after;
  std::uint64_t voter_changes = 0;
  bool voters_changing = false;  // The last of those may not have committed.
  Time resumed_at;
  Resume resume;
  Branches branches;
  LogIndex branches_committed = 0;  // Those that start by this entry are known to have committed.
  // Until it is settled, these stand in for an identity.
  LogPosition base;
  std::vector<EntryDigest> samples;
};

struct VoteRequest {
  bool trial = false;  // A pre-vote: asks about the term after the sender's, and changes nothing.
  LogPosition last;
  bool invited = false;  // The leader has resigned in the sender's favour, so no voter need wait for it.
};

enum class Verdict : std::uint8_t { kGranted, kHasLeader, kLogBehind, kTermTaken, kDiskStalled };
constexpr auto enum_names(Verdict) {
  return std::to_array<std::string_view>(
      {"granted", "has_leader", "log_behind", "term_taken", "disk_stalled"});
}

// An operator's leave to hold a unanimous election without some replicas.
struct Override {
  bool given = false;
  ReplicaSet gone;
  Time at;  // For Membership::resumed_at.
  Resume resume;
};

// How long a voter has made no progress.
struct Absence {
  ReplicaId voter;
  Duration span{};
};

struct VoteReply {
  bool trial = false;
  Token asked_in;  // The term of the request.
  Verdict verdict = Verdict::kGranted;
  Override operator_override;
  bool bars_founding = false;     // The voter has reason to think that the cluster is not new.
  std::vector<Absence> absences;  // As its last leader counted them.
};

// With no entries, a heartbeat.
struct Append {
  LogPosition previous;
  std::vector<LogEntry> entries;
  LogIndex commit = 0;
  LogIndex trust_at = 0;      // Unless 0: the addressed incarnation is trusted once it has stored this entry.
  std::uint64_t round = 0;    // A new round is answered at once, without waiting for the disk.
  std::uint64_t attempt = 0;  // Rises when the leader backs up, so that it can ignore older rejections.
  Duration grace{};           // How much longer than usual the leader may be silent.
  Duration wary_for{};        // How much longer followers should bear the whole election timeout.
  bool take_over = false;     // The leader has resigned, and asks the receiver to stand at once.
  LogIndex lineage = 0;       // Which the receiver takes when it reaches `trust_at`.
  std::vector<Absence> absences;
};

struct AppendReply {
  LogIndex stored = 0;  // The sender's disk matches the leader's log up to here.
  std::uint64_t round = 0;
  std::uint64_t attempt = 0;
  bool rejected = false;
  LogIndex retry_after = 0;    // If rejected: the `previous` to try next.
  std::uint32_t settings = 0;  // A checksum of those that the sender read at its start.
};

// Pieces come in order, and one that is lost starts the snapshot over.
struct SnapshotPiece {
  Snapshot snapshot;  // With only the part of its state from `offset` on.
  std::uint64_t offset = 0;
  bool more = false;
};

struct RaftMessage {
  using Body = std::variant<VoteRequest, VoteReply, Append, AppendReply, SnapshotPiece>;

  Token term;  // The sender's.
  Incarnation sender;
  Incarnation receiver;  // The last one heard from, or 0. Replies count only with the one they name.
  Standing standing = Standing::kRestarted;
  Body body;
  LogIndex lineage = 0;  // On which the standing rests.
  Ancestry ancestry;
  bool disk_stalled = false;
  bool just_started =
      false;             // A replica whose disk is full or broken answers for a moment after each restart.
  bool current = false;  // The sender is a voter, and Raft::known_current() holds there.

  [[nodiscard]] bool from_leader() const {
    return std::holds_alternative<Append>(body) || std::holds_alternative<SnapshotPiece>(body);
  }
  [[nodiscard]] bool well_formed() const { return term.value < kMostCount; }
};

}  // namespace heliostat
