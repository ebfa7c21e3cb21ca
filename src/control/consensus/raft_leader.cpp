// Leading: proposals, commitment and the read barrier.
#include <algorithm>

#include "base/check.h"
#include "control/consensus/raft.h"

namespace heliostat {
namespace {

// Every replica blocks for a while to copy and apply a large payload, so the timeouts stretch with it.
constexpr Duration kGracePerByte = 10ns;
// A heartbeat has more bytes than this. So any link that can carry heartbeats carries a fragment within so
// many.
constexpr std::size_t kLeastHeartbeatBytes = 128;
constexpr int kHeartbeatsPerFragment = kFragmentBytes / kLeastHeartbeatBytes;

}  // namespace

void Raft::take_office(const Ballot& ballot) {
  const bool unanimous = !ballot.won_by_majority();
  if (log_.last().index == 0) storage_.name_log({});  // It may have heard the leader of an earlier log.
  log_.append({term_, ballot.members_after({{term_, log_.last().index + 1}, incarnation_})});
  leader_state_.emplace(self_, log_, unanimous ? ballot.backers() : Incarnations{}, pacer_.now());
  note(fmt::format("elected in term {}{}", term_count(term_), unanimous ? ", unanimously" : ""));
  trial_.reset();
  election_.reset();
  override_ = {};
  set_swap({});
  absences_counted_at_ = pacer_.now();
  last_leader_ = self_;
  pacer_.gauge().forget_leader();
  broadcast_at_ = pacer_.now() + pacer_.heartbeat();
}

void Raft::retire() { retiring_ = true; }

bool Raft::can_step_aside_for(ReplicaId successor) const {
  const ReplicaSet only = log_.members().voters & ReplicaSet::of(successor);
  return leading() && leader_state_->best_follower(only, pacer_.recently()).has_value();
}

void Raft::step_aside_for(ReplicaId successor, std::string_view why) {
  HELIO_CHECK(leading());
  if (can_step_aside_for(successor)) hand_over(why, ReplicaSet::of(successor));
}

// The successor is sent the whole log first, and nothing is appended after that, so no voter has a better
// one.
void Raft::hand_over(std::string_view why, ReplicaSet among) {
  const std::optional<ReplicaId> successor =
      leader_state_->best_follower(log_.members().voters & among, pacer_.recently());
  leader_state_->start_round();
  replicate(successor);
  for (auto& [to, message] : out_.messages | std::views::reverse) {
    auto* append = std::get_if<Append>(&message.body);
    if (append == nullptr || to != successor) continue;
    append->take_over = true;
    break;
  }
  handed_over_ = successor.has_value();
  step_down(successor ? fmt::format("{}, and replica {} takes over", why, *successor) : std::string(why));
}

void Raft::step_down(std::string_view why) {
  note(fmt::format("no longer leading term {}: {}", term_count(term_), why));
  leader_state_.reset();
  wait_for_turn(pacer_.patience());
}

void Raft::lead() {
  const LogIndex stored = holds_only_copy() ? storage_.sealed_index() : storage_.durable_index();
  commit_ = std::max(commit_, leader_state_->committed(log_.members(), stored));
  if (commit_ >= leader_state_->first_index()) {
    storage_.name_log(log_.members().log);
    if (!trusted() && log_.members().electorate().has(self_))
      become_trusted(leader_state_->first_index(), log_.members().lineage[self_.value]);
  }
  // A follower says nothing while a message arrives. A leader that needs it for its first commit serves
  // nobody yet, and a successor would only send the same again.
  const bool is_copying = commit_ < leader_state_->first_index() && leader_state_->is_sending_backlog(log_);
  const Time since = pacer_.recently() - pacer_.heartbeat() * (is_copying ? kHeartbeatsPerFragment : 0);
  if (pacer_.now() >= grace_until_ && !leader_state_->has_quorum(log_.members(), since)) {
    return step_down("a majority of trusted replicas with working disks no longer answers");
  }
  if (commit_ >= log_.members_index() && !log_.members().electorate().has(self_)) {
    return hand_over(log_.members().learners.has(self_) ? "this replica is no voter"
                                                        : "this replica was removed");
  }
  if (resume_is_void()) return step_down("its resume was forced with a key that has been revoked");
  if (disk_stalled()) return hand_over("this replica's disk has stopped answering");
  if (retiring_) return hand_over("this replica is stopping");
  settle_members();
  count_absences();
  if (leading()) {
    pacer_.leader_is_working();
    prove_branches();
    promote_learner();
    swap_voter();
  }
  if (pacer_.now() >= broadcast_at_) {
    leader_state_->start_round();
    broadcast_at_ = pacer_.now() + pacer_.heartbeat();
  }
}

// After a power cut, only a later proposal shows that a branch committed. An idle log would in time list none
// that it knows to have, and could then not tell another history from its own. So it gets a fragment that
// applies nothing.
void Raft::prove_branches() {
  const std::optional<Branch>& previous = log_.members().branches.newest_first[1];
  if (previous && !log_.unused() && log_.last_proposal() < previous->first.index)
    log_.append({term_, Fragment{.bytes = "", .last = false}});
}

void Raft::replicate(std::optional<ReplicaId> unpaced) {
  const LogIndex settled = std::max(applier_.applied(), log_.base().index);
  const auto unapplied_bytes = static_cast<std::int64_t>(log_.bytes_between(settled, log_.last().index));
  const Duration grace = std::max(grace_until_ - pacer_.now(), unapplied_bytes * kGracePerByte);
  // A member hears of its removal, until that has committed. One that a forced resume gave up is left alone.
  const bool same_generation = generation_of(log_.position(commit_).term) == generation_of(term_);
  const Membership committed = same_generation ? log_.members_at(commit_) : log_.members();
  ReplicaSet audience = log_.members().all() | committed.all() | committed.unaware;
  if (swap_) audience.add(swap_->spare);
  const ReplicaSet followers = audience - ReplicaSet::of(self_);
  for (const ReplicaId id : followers.ids()) {
    const auto due = [&] { return id == unpaced || copy_pace_.allows(pacer_.now(), id); };
    const auto charge = [&](std::size_t bytes) {
      copy_pace_.sent(pacer_.now(), id, followers.size(), bytes);
    };
    const Incarnation receiver = leader_state_->incarnation(id);
    if (std::optional<SnapshotPiece> piece =
            due() ? leader_state_->next_piece(id, storage_.durable_snapshot(), log_, pacer_) : std::nullopt) {
      charge(piece->snapshot.state.size());
      send(id, receiver, *std::move(piece));
    }
    while (std::optional<Append> append = leader_state_->next_append(id, log_, commit_, due())) {
      charge(log_.bytes_between(append->previous.index, append->previous.index + append->entries.size()));
      append->grace = grace;
      append->absences = absences_.longer_than(pacer_.heartbeat());
      append->wary_for = pacer_.gauge().wary_for(pacer_.now());
      send(id, receiver, *std::move(append));
    }
  }
}

bool Raft::leading() const { return leader_state_ && applier_.applied() >= leader_state_->first_index(); }

LogIndex Raft::propose(std::string payload) {
  HELIO_CHECK(leading());
  const Duration cost = static_cast<std::int64_t>(payload.size()) * kGracePerByte;
  if (cost > pacer_.heartbeat()) expect_pause(2 * cost);
  return append_payload(term_, std::move(payload), log_);
}

void Raft::expect_pause(Duration pause) {
  // Grace upon grace would keep a leader in office that nobody answers.
  if (!leader_state_ ||
      !leader_state_->has_quorum(log_.members(), std::min(pacer_.recently(), grace_given_at_)))
    return;
  grace_given_at_ = pacer_.now();
  grace_until_ = std::max(grace_until_, pacer_.now() + pause);
  leader_state_->start_round();
}

Raft::Ticket Raft::request_confirmation() {
  HELIO_CHECK(leading());
  return {term_, leader_state_->start_round()};
}

bool Raft::confirmed(Ticket ticket) const {
  return leader_state_ && ticket.term == term_ &&
         leader_state_->confirmed_round(log_.members()) >= ticket.round;
}

bool Raft::held_by_all(LogIndex index) const {
  return leader_state_ && storage_.durable_index() >= index &&
         (leader_state_->sound(pacer_.recently()) - leader_state_->holders(index, index)).empty();
}

bool Raft::confirmed_by_all(Ticket ticket) const {
  return confirmed(ticket) && (log_.members().all() - leader_state_->answered(ticket.round)).empty();
}

}  // namespace heliostat
