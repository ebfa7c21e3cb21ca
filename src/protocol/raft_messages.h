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

// Terms and indexes never get near this, so counting on from one that was decoded cannot overflow.
inline constexpr std::uint64_t kMostCount = std::uint64_t{1} << 62;

// Ordered by how up to date a log that ends here is.
struct LogPosition {
  Token term;
  LogIndex index = 0;

  [[nodiscard]] bool well_formed() const { return term.value < kMostCount && index < kMostCount; }
  friend auto operator<=>(const LogPosition&, const LogPosition&) = default;
};

// A payload, or a piece of a large one. Its pieces are consecutive entries of one term.
struct Fragment {
  std::string bytes;
  bool last = true;

  friend bool operator==(const Fragment&, const Fragment&) = default;
};

// Every term opens with a Membership. A restarted replica is admitted by an empty entry, or if it needs a
// new lineage, by a Membership.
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
  kVouched,    // The same as the first, but its memo will let it trust itself if it finds no leader.
  kTrusted,
};
constexpr auto enum_names(Standing) {
  return std::to_array<std::string_view>({"restarted", "damaged", "vouched", "trusted"});
}

constexpr bool has_memo(Standing standing) { return standing >= Standing::kVouched; }

struct VoteRequest {
  bool trial = false;  // A pre-vote: asks about the term after the sender's, and changes nothing.
  LogPosition last;
  bool invited = false;  // The leader has resigned in the sender's favour, so no voter need wait for it.
};

enum class Verdict : std::uint8_t { kGranted, kHasLeader, kLogBehind, kTermTaken };
constexpr auto enum_names(Verdict) {
  return std::to_array<std::string_view>({"granted", "has_leader", "log_behind", "term_taken"});
}

// An operator's leave to hold a unanimous election without some replicas.
struct Waiver {
  bool given = false;
  ReplicaSet gone;
};

struct VoteReply {
  bool trial = false;
  Token asked_in;  // The term of the request.
  Verdict verdict = Verdict::kGranted;
  Waiver waiver;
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
};

struct AppendReply {
  LogIndex stored = 0;  // The sender's disk matches the leader's log up to here.
  std::uint64_t round = 0;
  std::uint64_t attempt = 0;
  bool rejected = false;
  LogIndex retry_after = 0;  // If rejected: the `previous` to try next.
};

struct RaftMessage {
  using Body = std::variant<VoteRequest, VoteReply, Append, AppendReply, Snapshot>;

  Token term;  // The sender's.
  Incarnation sender;
  Incarnation receiver;  // The last one heard from, or 0. Replies count only with the one they name.
  Standing standing = Standing::kRestarted;
  Body body;
  LogIndex lineage = 0;  // On which the standing rests.

  [[nodiscard]] bool well_formed() const { return term.value < kMostCount; }
};

}  // namespace heliostat
