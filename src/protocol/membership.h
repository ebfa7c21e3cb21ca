// Who belongs to the cluster.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <optional>
#include <ranges>
#include <string_view>

#include "base/id_limits.h"
#include "base/units.h"
#include "protocol/branches.h"
#include "protocol/resume.h"

namespace heliostat {

using ClusterId = Id<struct ClusterTag, std::uint64_t>;  // Follows from the credentials. 0 if there are none.

struct ReplicaSet {
  std::uint16_t bits = 0;
  static_assert(kMaxReplicas <= 16);

  static ReplicaSet first(std::size_t count) { return {static_cast<std::uint16_t>((1U << count) - 1)}; }
  static ReplicaSet of(ReplicaId id) { return {static_cast<std::uint16_t>(1U << id.value)}; }

  void add(ReplicaId id) { bits |= of(id).bits; }
  [[nodiscard]] bool has(ReplicaId id) const { return (bits & of(id).bits) != 0; }
  [[nodiscard]] bool empty() const { return bits == 0; }
  [[nodiscard]] std::size_t size() const { return static_cast<std::size_t>(std::popcount(bits)); }
  [[nodiscard]] std::size_t majority() const { return size() / 2 + 1; }
  [[nodiscard]] auto ids() const {
    return id_range<ReplicaId>(0, std::bit_width(bits)) |
           std::views::filter([set = *this](ReplicaId id) { return set.has(id); });
  }

  friend ReplicaSet operator|(ReplicaSet a, ReplicaSet b) {
    return {static_cast<std::uint16_t>(a.bits | b.bits)};
  }
  friend ReplicaSet operator&(ReplicaSet a, ReplicaSet b) {
    return {static_cast<std::uint16_t>(a.bits & b.bits)};
  }
  friend ReplicaSet operator-(ReplicaSet a, ReplicaSet b) {
    return {static_cast<std::uint16_t>(a.bits & ~b.bits)};
  }
  friend bool operator==(ReplicaSet, ReplicaSet) = default;
};

// Whether the members have ever been other than the first voters. Knowledge only rises in this order.
enum class MemberChanges : std::uint8_t { kUnknown, kNone, kSome };
constexpr auto enum_names(MemberChanges /*unused*/) {
  return std::to_array<std::string_view>({"unknown", "none", "some"});
}

// A replica with an old disk believes in an earlier membership, and can be elected by all of its voters. So
// enough of those must have stored something newer that one is left to refuse, whichever disks are lost.
struct Membership {
  // Fewer voters than this are taken for a passing state, as between a removal and its replacement.
  static constexpr std::size_t kFewestLasting = 3;

  ReplicaSet voters;
  ReplicaSet learners;  // Are sent the log, and become voters once they have caught up.
  // The voters before a change, which decide jointly with the new until an entry says that it has committed.
  ReplicaSet former;
  // Voters of earlier memberships that are not known to have stored their end. They are sent the log.
  ReplicaSet unaware;
  std::uint8_t unaware_among = 0;  // The fewest voters of those memberships; 0 if nobody is unaware.
  // The fewest voters that may ever have won a unanimous election. It never rises. 0 until a leader sets it.
  std::uint8_t fewest = 0;
  // By replica: the last entry that admitted it without a current memo. Its memos from before are void.
  std::array<LogIndex, kMaxReplicas> lineage{};
  // The last entry that 0.4.0 or earlier wrote; entry 0 if they wrote none. Empty until a later one has led.
  std::optional<LogPosition> upgraded_after;
  LogId log;  // Drawn by the first leader, or for a log of an earlier release, by the first that finds none.
  std::uint64_t voter_changes = 0;
  // When a resume was last forced, but later than any other that was known of. 0 if none was. It orders two
  // logs, which generations cannot once every disk that knew of the first has been lost.
  Time resumed_at;
  Resume resume;  // The last that was forced.
  Branches branches;

  [[nodiscard]] ReplicaSet electorate() const { return voters | former; }
  // These are known to have been the voters, even if this entry never commits.
  [[nodiscard]] ReplicaSet proven_voters() const { return former.empty() ? voters : former; }
  [[nodiscard]] ReplicaSet all() const { return electorate() | learners; }
  [[nodiscard]] std::size_t majority() const { return voters.majority(); }
  [[nodiscard]] bool has_majority(ReplicaSet set) const {
    return (set & voters).size() >= majority() &&
           (former.empty() || (set & former).size() >= former.majority());
  }

  // One more, and all the voters of an earlier membership could be a minority, with nobody left to refuse.
  [[nodiscard]] std::size_t most_voters() const { return 2 * std::size_t{fewest}; }
  [[nodiscard]] Membership with_voters(ReplicaSet set) const {
    Membership next = *this;
    next.voters = set;
    next.voter_changes += set != voters ? 1 : 0;
    next.learners = learners - set;
    if (set.size() >= kFewestLasting && set.size() < fewest)
      next.fewest = static_cast<std::uint8_t>(set.size());
    return next;
  }

  // More than half of each earlier membership stored its end. A minority of the voters must stay below that.
  [[nodiscard]] bool may_grow() const { return unaware.empty() || voters.size() / 2 <= unaware_among / 2; }
  // What follows this membership once it has committed, and is on the disks of `stored`.
  [[nodiscard]] Membership settled(ReplicaSet stored) const {
    stored = stored - (former - voters);  // One that is being removed still votes under this entry.
    Membership next = *this;
    next.former = {};
    next.unaware = (unaware | former) - stored;
    std::size_t among = (unaware - stored).empty() ? kMaxReplicas : unaware_among;
    if (!(former - stored).empty()) among = std::min(among, (former & voters).size());
    next.unaware_among = static_cast<std::uint8_t>(next.unaware.empty() ? 0 : among);
    return next;
  }

  [[nodiscard]] bool well_formed() const { return !voters.empty() && (voters & learners).empty(); }
  friend bool operator==(const Membership&, const Membership&) = default;
};

}  // namespace heliostat
