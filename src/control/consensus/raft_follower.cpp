// Taking entries and snapshots from a leader, and earning trust.
#include <algorithm>

#include "control/consensus/raft.h"

namespace heliostat {
namespace {

constexpr Duration kMostGrace = 10s;

}  // namespace

// Returns whether the sender is the leader of the current term.
bool Raft::follow(ReplicaId from, const RaftMessage& message, Duration grace) {
  if (message.term < term_) {
    send(from, message.sender, AppendReply{.rejected = true});  // Tells it of the newer term.
    return false;
  }
  if (leader_state_ || (following_ && following_->incarnation != message.sender)) {
    // Only the loss of most disks can give one term two leaders. Neither may go on in it.
    observe_term(term_.next());
    return false;
  }
  if (!following_) {
    following_ = Following{from, message.sender};
    note(fmt::format("following replica {} in term {}", from, term_count(term_)));
  }
  following_->voter_changes = message.ancestry.voter_changes;
  // Past a fork, equal terms and indexes are no sign of equal entries.
  const LogIndex fork = fork_between(ancestry(), message.ancestry);
  const bool forked = fork <= log_.last().index && !has_only_entries_of_sender(message);
  following_->overrules =
      forked || left_behind() || message.ancestry.voter_changes > log_.members().voter_changes;
  if (forked && !overwrite_from(fork)) return false;
  if (message.ancestry.settled) {
    storage_.name_log(message.ancestry.log);
  } else if (log_.last().index == 0) {
    storage_.name_log({});
  }
  // What was in flight when the leader's process died is no sign of life.
  if (following_->resigned || pacer_.now() < following_->disconnected_at + pacer_.heartbeat()) return true;
  following_->lost = false;

  last_leader_ = from;
  election_.reset();
  made_way_ = false;
  override_ = {};
  pacer_.leader_is_working();
  grace = std::clamp(grace, Duration::zero(), kMostGrace);
  pacer_.gauge().await(from, pacer_.now() + grace);
  loyal_until_ = pacer_.now() + std::min(pacer_.loyalty(), pacer_.leader_timeout() * 3 / 4) + grace;
  following_->due_at = pacer_.now() + pacer_.leader_timeout() + grace;
  wait_for_turn(following_->due_at - pacer_.now());
  return true;
}

// Goes on in `term` as if it had booted with an empty disk.
void Raft::start_over(Token term) {
  if (log_.last().index > 0) {
    note(fmt::format("the leader's log has another history, and replaces this replica's, which is kept as {}",
                     kGivenUpLogFile));
  }
  const Membership first_members{.voters = ReplicaSet::first(founders_)};
  storage_.start_over(term_, log_, first_members, out_.disk);
  log_ = RaftLog({}, first_members);
  commit_ = 0;
  applier_.start_over();
  enter_term(term);
  incarnation_ = Incarnation(pacer_.draw() | 1U);  // What the last one acknowledged no longer counts.
  if (standing_ != Standing::kDamaged) standing_ = Standing::kRestarted;
  lineage_ = 0;
  sound_from_.reset();
  vote_ = Vote{self_, incarnation_};
  members_current_ = false;
  flush_storage();
}

void Raft::on_append(ReplicaId from, const RaftMessage& message, Append& append) {
  const bool proposal =
      !append.entries.empty() && std::holds_alternative<Fragment>(append.entries.back().content);
  pacer_.gauge().saw_append(pacer_.now(), proposal, append.wary_for);
  if (!follow(from, message, append.grace)) return;
  following_->round = std::max(following_->round, append.round);
  absences_ = {};
  absences_.add(append.absences);
  if (append.take_over && message.receiver == incarnation_ && !std::exchange(following_->resigned, true))
    campaign_at_ = pacer_.now();
  if (message.receiver == incarnation_ && append.trust_at > following_->trust_at) {
    following_->trust_at = append.trust_at;
    following_->lineage = append.lineage;
  }
  if (!log_.holds(append.previous)) return reject(append);

  LogIndex index = append.previous.index;
  for (LogEntry& entry : append.entries) {
    if (log_.holds({entry.term, ++index})) continue;
    if (!overwrite_from(index)) return;
    log_.append(std::move(entry));
  }
  following_->matched = std::max(following_->matched, index);
  // Entries past `matched` may be left from another term, whatever the leader has committed.
  commit_ = std::max(commit_, std::min(append.commit, following_->matched));
}

void Raft::reject(const Append& append) {
  const LogIndex index = append.previous.index;
  LogIndex retry_after = log_.last().index;
  // Terms only rise along a log, so a later one cannot be among the entries that were compacted.
  if (index < log_.base().index && append.previous.term <= log_.base().term) {
    retry_after = commit_;
  } else if (index <= log_.last().index) {
    // Skips the whole of the conflicting term, to spare round trips.
    const Token conflicting = log_.position(std::max(index, log_.base().index)).term;
    if (!overwrite_from(index)) return;
    for (retry_after = index - 1; retry_after > commit_ && log_.at(retry_after).term == conflicting;)
      --retry_after;
  }
  send(following_->leader, following_->incarnation,
       AppendReply{stored_for_leader(), following_->round, append.attempt, true, retry_after});
}

// Drops the entries from `index` on, which the leader contradicts. Stops the replica if any had committed,
// unless it committed them on a branch or with voters that have been left behind: then it is about to start
// over.
bool Raft::overwrite_from(LogIndex index) {
  if (index <= std::max(commit_, lineage_) && following_->overrules) {
    following_->disowns = true;
    return false;
  }
  if (index <= commit_) {
    fail(
        fmt::format("the leader lacks entry {}, which this replica holds as committed: most disks have gone "
                    "back in time. "
                    "To rejoin, move this replica's data folder away and restart it",
                    index));
    return false;
  }
  if (index <= log_.last().index) {
    log_.truncate_after(index - 1);
    storage_.truncated_after(index - 1);
    following_->matched = std::min(following_->matched, index - 1);
  }
  return true;
}

void Raft::on_snapshot(ReplicaId from, const RaftMessage& message, SnapshotPiece& piece) {
  // The append that follows a snapshot draws the answer.
  if (!follow(from, message, pacer_.patience()) || piece.snapshot.last.index <= commit_) return;
  Snapshot& arriving = following_->arriving;
  if (piece.offset == 0) {
    arriving = std::move(piece.snapshot);
  } else if (piece.snapshot.last == arriving.last && piece.offset == arriving.state.size()) {
    arriving.state += piece.snapshot.state;
  } else {
    return;
  }
  if (piece.more) return;
  Snapshot snapshot = std::exchange(arriving, {});
  const LogPosition last = snapshot.last;
  if (!log_.holds(last)) {
    note(fmt::format("catching up from a snapshot at entry {}", last.index));
    storage_.truncated_after(commit_);
    log_ = RaftLog(last, snapshot.members);
    following_->matched = 0;
    storage_.save(FrozenSnapshot::of(std::move(snapshot)));
  }
  commit_ = last.index;
  following_->matched = std::max(following_->matched, last.index);
}

LogIndex Raft::stored_for_leader() const { return std::min(following_->matched, storage_.durable_index()); }

// Entries are answered once, after their sync. A new round is answered at once, so a slow disk still shows
// life.
void Raft::acknowledge() {
  const AppendReply reply{stored_for_leader(), following_->round};
  const bool waiting = standing_ != Standing::kTrusted || lineage_ < following_->lineage;
  const bool caught_up = waiting && following_->trust_at != 0 && reply.stored >= following_->trust_at;
  if (caught_up) standing_ = Standing::kRestarted;  // Repaired; the next write takes the mark off the disk.
  const bool admitted = caught_up && !storage_.marked_damaged();
  if (admitted) {
    become_trusted(reply.stored, following_->lineage);
    // Its turn was behind those of the trusted.
    if (!following_->lost && !following_->resigned) wait_for_turn(following_->due_at - pacer_.now());
  }
  if (!admitted && reply.stored == following_->reported.stored && reply.round == following_->reported.round)
    return;
  following_->reported = reply;
  send(following_->leader, following_->incarnation, reply);
}

void Raft::become_trusted(LogIndex once_stored, LogIndex lineage) {
  lineage_ = lineage;
  if (!sound_from_) sound_from_ = once_stored;
  standing_ = Standing::kTrusted;
  note(fmt::format("trusted from term {}", term_count(term_)));
}

}  // namespace heliostat
