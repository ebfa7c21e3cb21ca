// The entries that a replica holds in memory.
#pragma once

#include <deque>
#include <map>
#include <vector>

#include "protocol/raft_messages.h"

namespace heliostat {

// A follower says nothing while a message arrives, and its leader gives up on one that is silent. So payloads
// are cut into entries of this size, and a message carries about this much.
constexpr std::size_t kFragmentBytes = 32 << 10;

// Holds the entries after base(). An index passed to it must be from base() to last(), both included.
class RaftLog {
 public:
  RaftLog(LogPosition base, Membership members) : base_(base), memberships_{{base.index, members}} {}

  [[nodiscard]] LogPosition base() const { return base_; }
  [[nodiscard]] LogPosition last() const { return position(base_.index + slots_.size()); }
  [[nodiscard]] LogPosition position(LogIndex index) const;
  // Takes any position. The base counts as held.
  [[nodiscard]] bool holds(LogPosition wanted) const;
  // Requires an index after the base.
  [[nodiscard]] const LogEntry& at(LogIndex index) const { return slot(index).entry; }

  // Roughly the encoded size of the entries after `after`, up to `through`.
  [[nodiscard]] std::size_t bytes_between(LogIndex after, LogIndex through) const;
  // The first index from `after` on at which the entries reach `bytes`, or else the last.
  [[nodiscard]] LogIndex reach(LogIndex after, std::size_t bytes) const;
  [[nodiscard]] std::vector<LogEntry> copy(LogIndex after, LogIndex through) const;

  // A membership is in force as soon as it is appended.
  [[nodiscard]] const Membership& members() const { return memberships_.rbegin()->second; }
  [[nodiscard]] LogIndex members_index() const { return memberships_.rbegin()->first; }
  [[nodiscard]] Membership members_at(LogIndex index) const;
  // The electorate of the membership in force at `index`, and of every later one.
  [[nodiscard]] ReplicaSet voters_from(LogIndex index) const;

  // Whether it holds no more than the entries that open terms, so that nobody can have relied on it.
  [[nodiscard]] bool unused() const;
  // A leader proposes nothing before its term's first entry has committed. So every entry that opens a term,
  // up to this index, has.
  [[nodiscard]] LogIndex last_proposal() const;
  // 0.3.0 let one voter grow to many, and a copy from before then looks just like a cluster that never did.
  [[nodiscard]] bool lone_voter_may_have_grown() const {
    return last().index > 0 && members().fewest == 0 && members().proven_voters().size() == 1;
  }

  LogIndex append(LogEntry entry);
  void truncate_after(LogIndex index);
  // Makes `index` the base.
  void compact(LogIndex index);

 private:
  struct Slot {
    LogEntry entry;
    std::uint64_t end_bytes = 0;  // A running total that includes this entry.
  };

  [[nodiscard]] const Slot& slot(LogIndex index) const;
  [[nodiscard]] std::uint64_t end_bytes(LogIndex index) const;

  LogPosition base_;
  std::uint64_t base_bytes_ = 0;
  std::deque<Slot> slots_;
  std::map<LogIndex, Membership> memberships_;  // The first is at or before the base.
};

}  // namespace heliostat
