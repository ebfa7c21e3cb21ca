// What a leader knows of its followers during one term, and what it sends them.
#pragma once

#include <array>
#include <optional>

#include "control/consensus/ballot.h"
#include "control/consensus/log.h"
#include "control/consensus/pacer.h"
#include "control/consensus/state_machine.h"

namespace heliostat {

class LeaderState {
 public:
  // The last entry of `log` opens the term. After a unanimous election, no trusted majority exists to commit
  // it. It commits once all the `founders` have stored it, and admits them.
  LeaderState(ReplicaId self, const RaftLog& log, const Incarnations& founders, Time now);

  // May append an entry to admit the sender.
  void hear(Time now, ReplicaId from, const RaftMessage& message, const AppendReply& reply, RaftLog& log);

  // What `to` needs before its next append, if it has fallen off the log. Its refusal of that append asks for
  // the next piece, so it sets the pace. Pieces grow while it asks promptly.
  std::optional<SnapshotPiece> next_piece(ReplicaId to, const FrozenSnapshot& newest, const RaftLog& log,
                                          const Pacer& pacer);
  // Empty if there is nothing new to say. Call it until then. Without `entries_due`, only a heartbeat.
  std::optional<Append> next_append(ReplicaId to, const RaftLog& log, LogIndex commit, bool entries_due);
  // The next append to every follower will be answered at once.
  std::uint64_t start_round() { return ++round_; }

  // The last index that this term has committed, or 0.
  [[nodiscard]] LogIndex committed(Membership members, LogIndex own_durable);
  [[nodiscard]] std::uint64_t confirmed_round(Membership members) const;
  // The replicas that have answered this round or a later one, and the leader.
  [[nodiscard]] ReplicaSet answered(std::uint64_t round) const;
  // Whether a majority and every awaited founder have answered since then, or the term is younger.
  [[nodiscard]] bool has_quorum(Membership members, Time since) const;
  // Whether a follower that has answered in this term is being sent a snapshot, or messages of full size.
  [[nodiscard]] bool is_sending_backlog(const RaftLog& log) const;
  // The trusted replicas that have answered since then and whose disks work, and the leader.
  [[nodiscard]] ReplicaSet sound(Time since) const;
  // The replicas that have stored this entry, trusted or not.
  [[nodiscard]] ReplicaSet holders(LogIndex index, LogIndex own_durable) const;
  [[nodiscard]] LogIndex stored(ReplicaId id, LogIndex own_durable) const {
    return id == self_ ? own_durable : followers_[id.value].boot.stored;
  }
  // The trusted one among these, other than the leader, that answered the latest round and has stored the
  // most.
  [[nodiscard]] std::optional<ReplicaId> best_follower(ReplicaSet among, Time since) const;
  [[nodiscard]] bool caught_up(ReplicaId id, const RaftLog& log) const;
  // Whether it has answered since then, trusted or not, and its disk has not stalled.
  [[nodiscard]] bool answers(ReplicaId id, Time since) const;
  // The same, and it has been running for a while.
  [[nodiscard]] bool is_steady(ReplicaId id, Time since) const;
  // Whether it answers, and is still in the first moments of its first boot since it made progress.
  [[nodiscard]] bool has_just_returned(ReplicaId id, Time since) const;
  // The steady followers that hold all that has committed, or have taken more since the last call.
  ReplicaSet take_progress(LogIndex commit, Time since);

  [[nodiscard]] LogIndex first_index() const { return first_; }
  [[nodiscard]] Incarnation incarnation(ReplicaId id) const { return followers_[id.value].boot.incarnation; }
  [[nodiscard]] std::uint32_t settings(ReplicaId id) const { return followers_[id.value].boot.settings; }

 private:
  // What holds for one incarnation only.
  struct Boot {
    Incarnation incarnation;
    bool trusted = false;
    bool founder = false;
    bool disk_stalled = false;
    bool just_started = false;
    LogIndex admitted_by = 0;  // An entry appended after this incarnation was first heard.
    LogIndex lineage = 0;      // As of that entry.
    LogIndex stored = 0;
    std::uint64_t round = 0;
    Time heard_at = kLongAgo;
    std::uint32_t settings = 0;
  };
  struct Follower {
    Boot boot;
    LogIndex sent = 0;
    LogIndex resumed_after = 0;  // Where the current attempt began.
    std::uint64_t attempt = 0;
    std::uint64_t sent_round = 0;
    bool needs_snapshot = false;
    std::optional<FrozenSnapshot> snapshot;  // Partly sent.
    std::size_t snapshot_bytes_sent = 0;
    std::size_t piece_bytes = 0;
    Time piece_sent_at = kLongAgo;
    std::pair<LogIndex, std::size_t> progress;  // Its entries and bytes of a snapshot, at take_progress().
    std::uint64_t idle_boots = 0;               // Those heard since it last made progress.
    bool starting = false;  // No take_progress() has found this boot past its first moments.

    void resume_after(LogIndex index);
  };

  static LogIndex append_admission(ReplicaId id, const RaftMessage& message, RaftLog& log);
  // The highest value that a majority has reached, counting only trusted followers.
  [[nodiscard]] std::uint64_t agreed(Membership members, std::uint64_t own,
                                     std::uint64_t Boot::* field) const;
  [[nodiscard]] std::uint64_t agreed(ReplicaSet voters, std::uint64_t own, std::uint64_t Boot::* field) const;

  ReplicaId self_;
  LogIndex first_;
  bool unanimous_ = false;
  ReplicaSet awaited_;  // Founders that have yet to store the first entry.
  Time elected_at_;
  std::uint64_t round_ = 1;
  std::array<Follower, kMaxReplicas> followers_;
};

}  // namespace heliostat
