#include "control/consensus/leader_state.h"

#include <algorithm>
#include <functional>

namespace heliostat {
namespace {

// Sent to one follower but not yet on its disk. Bounds what a slow or dead one costs, and how long a
// heartbeat queues behind entries.
constexpr std::size_t kWindowBytes = 2 << 20;
constexpr std::size_t kMostPieceBytes = 256 << 10;

}  // namespace

LeaderState::LeaderState(ReplicaId self, const RaftLog& log, const Incarnations& founders, Time now)
    : self_(self), first_(log.last().index), elected_at_(now) {
  for (Follower& follower : followers_) follower.resume_after(first_ - 1);
  const Membership members = log.members();
  for (const ReplicaId id : members.electorate().ids()) {
    if (founders[id.value] == Incarnation()) continue;
    followers_[id.value].boot = {.incarnation = founders[id.value],
                                 .founder = true,
                                 .admitted_by = first_,
                                 .lineage = members.lineage[id.value]};
    awaited_.add(id);
    unanimous_ = true;
  }
}

LogIndex LeaderState::append_admission(ReplicaId id, const RaftMessage& message, RaftLog& log) {
  Membership members = log.members();
  members.lineage[id.value] = log.last().index + 1;
  return log.append({message.term, members});
}

void LeaderState::Follower::resume_after(LogIndex index) {
  sent = resumed_after = index;
  ++attempt;
}

void LeaderState::hear(Time now, ReplicaId from, const RaftMessage& message, const AppendReply& reply,
                       RaftLog& log) {
  if (reply.stored > log.last().index || reply.round > round_) return;
  Follower& follower = followers_[from.value];
  Boot& boot = follower.boot;
  // Incarnations have no order, so a late reply can bring back an old one. That costs only a second
  // admission.
  if (boot.incarnation != message.sender) {
    boot = {.incarnation = message.sender};
    ++follower.idle_boots;
    follower.starting = true;
  }
  boot.trusted = boot.trusted || message.standing == Standing::kTrusted;
  if (!boot.trusted && boot.admitted_by == 0) {
    boot.admitted_by = append_admission(from, message, log);
    boot.lineage = log.members().lineage[from.value];
  }
  // A repeated or overtaken reply may be from a follower that has since died.
  if (reply.stored > boot.stored || reply.round > boot.round) boot.heard_at = now;
  if (reply.round >= boot.round) {
    boot.disk_stalled = message.disk_stalled;
    boot.just_started = message.just_started;
  }
  boot.settings = reply.settings;
  boot.stored = std::max(boot.stored, reply.stored);
  boot.round = std::max(boot.round, reply.round);

  follower.sent = std::max(follower.sent, boot.stored);
  if (reply.rejected && reply.attempt == follower.attempt) {
    follower.resume_after(std::clamp(reply.retry_after, boot.stored, log.last().index));
    follower.needs_snapshot = follower.sent < log.base().index && !boot.disk_stalled;
  }
}

std::optional<SnapshotPiece> LeaderState::next_piece(ReplicaId to, const FrozenSnapshot& newest,
                                                     const RaftLog& log, const Pacer& pacer) {
  Follower& follower = followers_[to.value];
  if (follower.snapshot && follower.snapshot->last.index < log.base().index) follower.snapshot.reset();
  if (!follower.needs_snapshot || newest.last.index < log.base().index) return std::nullopt;
  follower.needs_snapshot = false;
  if (!follower.snapshot) {
    follower.snapshot = newest;
    follower.snapshot_bytes_sent = 0;
  }
  const auto& [last, members, state] = *follower.snapshot;
  const std::size_t offset = follower.snapshot_bytes_sent;
  const bool prompt =
      std::exchange(follower.piece_sent_at, pacer.now()) >= pacer.now() - pacer.patience() / 2;
  follower.piece_bytes = std::clamp(prompt ? follower.piece_bytes * 2 : follower.piece_bytes / 2,
                                    kFragmentBytes, kMostPieceBytes);
  follower.snapshot_bytes_sent += follower.piece_bytes;
  SnapshotPiece piece{{last, members, state.encode().substr(offset, follower.piece_bytes)},
                      offset,
                      follower.snapshot_bytes_sent < state.encode().size()};
  follower.resume_after(piece.more ? follower.sent : last.index);
  if (!piece.more) follower.snapshot.reset();
  return piece;
}

std::optional<Append> LeaderState::next_append(ReplicaId to, const RaftLog& log, LogIndex commit,
                                               bool entries_due) {
  Follower& follower = followers_[to.value];
  const Boot& boot = follower.boot;
  // One that has fallen off the log gets heartbeats, and a snapshot only when it answers them.
  const LogIndex after = std::max(follower.sent, log.base().index);
  const LogIndex window_start = std::max(boot.stored, follower.resumed_after);
  if (entries_due && window_start >= log.base().index) {
    const LogIndex window_end = std::max(after, log.reach(window_start, kWindowBytes));
    follower.sent = std::min(window_end, log.reach(after, kFragmentBytes));
  }
  if (follower.sent <= after && follower.sent_round == round_) return std::nullopt;
  follower.sent_round = round_;
  return Append{.previous = log.position(after),
                .entries = log.copy(after, follower.sent),
                .commit = commit,
                .trust_at = boot.admitted_by <= commit ? boot.admitted_by : 0,
                .round = round_,
                .attempt = follower.attempt,
                .lineage = boot.lineage};
}

std::uint64_t LeaderState::agreed(Membership members, std::uint64_t own, std::uint64_t Boot::* field) const {
  const std::uint64_t value = agreed(members.voters, own, field);
  return members.former.empty() ? value : std::min(value, agreed(members.former, own, field));
}

std::uint64_t LeaderState::agreed(ReplicaSet voters, std::uint64_t own, std::uint64_t Boot::* field) const {
  std::array<std::uint64_t, kMaxReplicas> values{};
  for (const ReplicaId id : voters.ids()) {
    const Boot& boot = followers_[id.value].boot;
    if (id == self_) {
      values[id.value] = own;
    } else if (boot.trusted) {
      values[id.value] = boot.*field;
    }
  }
  std::ranges::sort(values, std::greater());
  return values[voters.majority() - 1];
}

LogIndex LeaderState::committed(Membership members, LogIndex own_durable) {
  for (const ReplicaId id : awaited_.ids()) {
    // Only the boot that voted will do. A later one may have forgotten a later term.
    const Boot& boot = followers_[id.value].boot;
    if (id == self_ ? own_durable >= first_ : boot.founder && boot.stored >= first_)
      awaited_ = awaited_ - ReplicaSet::of(id);
  }
  if (!awaited_.empty()) return 0;
  // An entry of an earlier term can still be overwritten, however many replicas hold it.
  const LogIndex stored = agreed(members, own_durable, &Boot::stored);
  if (unanimous_) return std::max(stored, first_);
  return stored >= first_ ? stored : 0;
}

std::uint64_t LeaderState::confirmed_round(Membership members) const {
  return agreed(members, round_, &Boot::round);
}

ReplicaSet LeaderState::answered(std::uint64_t round) const {
  ReplicaSet set = ReplicaSet::of(self_);
  for (const ReplicaId id : id_range<ReplicaId>(0, kMaxReplicas)) {
    if (followers_[id.value].boot.trusted && followers_[id.value].boot.round >= round) set.add(id);
  }
  return set;
}

ReplicaSet LeaderState::sound(Time since) const {
  ReplicaSet set = ReplicaSet::of(self_);
  for (const ReplicaId id : id_range<ReplicaId>(0, kMaxReplicas)) {
    const Boot& boot = followers_[id.value].boot;
    if ((boot.trusted || boot.founder) && answers(id, since)) set.add(id);
  }
  return set;
}

ReplicaSet LeaderState::holders(LogIndex index, LogIndex own_durable) const {
  ReplicaSet set;
  for (const ReplicaId id : id_range<ReplicaId>(0, kMaxReplicas)) {
    if (stored(id, own_durable) >= index) set.add(id);
  }
  return set;
}

bool LeaderState::has_quorum(Membership members, Time since) const {
  const ReplicaSet heard = sound(since);
  // Once an awaited voter has booted again, nothing can commit in this term.
  const auto may_yet_store = [&](ReplicaId id) {
    return id == self_ || (followers_[id.value].boot.founder && heard.has(id));
  };
  return elected_at_ >= since ||
         (members.has_majority(heard) && std::ranges::all_of(awaited_.ids(), may_yet_store));
}

bool LeaderState::is_sending_backlog(const RaftLog& log) const {
  return std::ranges::any_of(followers_, [&](const Follower& follower) {
    if (follower.boot.heard_at == kLongAgo) return false;
    if (follower.piece_bytes > 0 && follower.boot.stored < first_) return true;
    const LogIndex held = std::max({follower.boot.stored, follower.resumed_after, log.base().index});
    return held < follower.sent && log.bytes_between(held, follower.sent) >= kFragmentBytes;
  });
}

std::optional<ReplicaId> LeaderState::best_follower(ReplicaSet among, Time since) const {
  const auto rank = [&](ReplicaId id) {
    const Boot& boot = followers_[id.value].boot;
    return std::pair(boot.round, boot.stored);
  };
  std::optional<ReplicaId> best;
  for (const ReplicaId id : ((among & sound(since)) - ReplicaSet::of(self_)).ids()) {
    if (followers_[id.value].boot.trusted && (!best || rank(id) > rank(*best))) best = id;
  }
  return best;
}

bool LeaderState::caught_up(ReplicaId id, const RaftLog& log) const {
  const Boot& boot = followers_[id.value].boot;
  return boot.trusted && boot.stored >= std::max(log.base().index, log.members_index()) &&
         log.bytes_between(boot.stored, log.last().index) <= kWindowBytes;
}

bool LeaderState::answers(ReplicaId id, Time since) const {
  const Boot& boot = followers_[id.value].boot;
  return boot.heard_at >= since && !boot.disk_stalled;
}

bool LeaderState::is_steady(ReplicaId id, Time since) const {
  return answers(id, since) && !followers_[id.value].boot.just_started;
}

bool LeaderState::has_just_returned(ReplicaId id, Time since) const {
  const Follower& follower = followers_[id.value];
  return answers(id, since) && follower.starting && follower.idle_boots <= 1;
}

ReplicaSet LeaderState::take_progress(LogIndex commit, Time since) {
  ReplicaSet working;
  for (const ReplicaId id : id_range<ReplicaId>(0, kMaxReplicas)) {
    Follower& follower = followers_[id.value];
    const std::pair progress(follower.boot.stored, follower.snapshot_bytes_sent);
    const bool advanced = std::exchange(follower.progress, progress) < progress;
    follower.starting = follower.boot.just_started;
    if (!is_steady(id, since) || (!advanced && follower.boot.stored < commit)) continue;
    working.add(id);
    follower.idle_boots = 0;
  }
  return working;
}

}  // namespace heliostat
