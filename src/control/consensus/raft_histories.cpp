// What a replica does about a peer whose log has another history.
#include <utility>

#include "control/consensus/raft.h"

namespace heliostat {
namespace {

std::string why_strangers(ReplicaId self, ReplicaSet strangers) {
  return fmt::format(
      "the log of replica {} and that of {} have different histories: one is from another cluster, from "
      "before every disk was lost or put back from a copy, or from an upgrade that was later undone. Move "
      "away the data folder that is in the "
      "wrong place, and restart its "
      "replica",
      self, name_replicas(strangers));
}

std::string why_replaced(ReplicaId holder) {
  return fmt::format(
      "replica {} holds a log that a forced resume has replaced, so the logs have different histories. Stop "
      "every replica that holds that log, voters or not, as their leader would copy it back. Then move their "
      "data folders away, and start them",
      holder);
}

bool holds_no_log(const RaftMessage& message) {
  return message.standing == Standing::kEmpty ||
         (message.standing == Standing::kDamaged && message.ancestry.last.index == 0);
}

}  // namespace

// Such a log is the start of the leader's, which their ancestries may not show: while a replica catches up,
// its log can end before every branch that the leader still lists.
bool Raft::has_only_entries_of_sender(const RaftMessage& message) const {
  return following_ && message.from_leader() && message.sender == following_->incarnation &&
         message.term == term_ && following_->matched >= log_.last().index;
}

Kinship Raft::kinship_with(ReplicaId from, const RaftMessage& message) const {
  if (following_ && following_->disowns && message.from_leader() && message.sender == following_->incarnation)
    return Kinship::kGivesWay;
  if (resume_is_void() && generation_of(message.term) < generation_of(term_)) return Kinship::kGivesWay;
  const bool outranks = generation_of(message.term) > generation_of(term_);
  if (outranks && is_void(message.ancestry.resume, revoked_)) return Kinship::kStrangers;
  if (has_only_entries_of_sender(message)) return Kinship::kSame;
  const Kinship kin = kinship(log_, log_id(), message.ancestry, commit_);
  // A resume that missed ours has a say here only if it counts this replica as a member.
  const bool asks = message.from_leader() || std::holds_alternative<VoteRequest>(message.body);
  if (kin == Kinship::kSame && outranks && !asks &&
      message.ancestry.resume.missed(generation_of(log_.last().term)))
    return Kinship::kStrangers;
  return kin == Kinship::kForked ? settle_fork(from, message) : kin;
}

// Every voter stored the start of the later branch, so most of them still have it, and any leader does.
Kinship Raft::settle_fork(ReplicaId from, const RaftMessage& message) const {
  if (leader()) return Kinship::kPrevails;
  if (message.from_leader()) return Kinship::kGivesWay;
  const Ancestry own = ancestry();
  ReplicaSet ours = ReplicaSet::of(self_);
  ReplicaSet theirs = ReplicaSet::of(from);
  for (const ReplicaId id : (log_.members().electorate() - ours - theirs).ids()) {
    const Peer& voter = peers_[id.value];
    if (std::max(voter.heard_at, voter.contradicted_at) < pacer_.recently()) continue;
    const auto has_left = [&](const Ancestry& one, const Ancestry& other) {
      return has_branched_from(voter.ancestry, one) || shows_as_start(voter.ancestry, one, other);
    };
    const bool left_ours = has_left(own, message.ancestry);
    if (left_ours != has_left(message.ancestry, own)) (left_ours ? theirs : ours).add(id);
  }
  if (log_.members().has_majority(ours)) return Kinship::kPrevails;
  return log_.members().has_majority(theirs) ? Kinship::kGivesWay : Kinship::kForked;
}

// Makes a message from another history safe to take. Returns false if it must be ignored.
bool Raft::reconcile(Kinship kin, ReplicaId from, RaftMessage& message) {
  auto* request = std::get_if<VoteRequest>(&message.body);
  const bool leads = message.from_leader();
  // The generations of another log say nothing about this one's, and must not stop its leaders.
  const Generation ours = generation_of(term_);
  const Generation theirs = generation_of(message.term);
  switch (kin) {
    case Kinship::kSame:
      // An empty replica's generation may be that of a replaced log. So it passes it on to no replica that
      // has a log, and gives it up for theirs once no leader or candidate is counting on it.
      if (theirs > ours && holds_no_log(message) && log_.last().index > 0) {
        if (request != nullptr)
          send(from, message.sender, VoteReply{request->trial, message.term, Verdict::kLogBehind});
        return false;
      }
      if (ours > theirs && log_.last().index == 0 && message.ancestry.last.index > 0 && !override_.given &&
          !leader() && pacer_.now() >= loyal_until_) {
        if (!storage_.idle()) return false;
        start_over(message.term);
      }
      return true;
    case Kinship::kUnproven:
      message.standing = Standing::kEmpty;
      return true;
    case Kinship::kPrevails:
      // A leader that counts this replica as a member has had its vote, or the switches' leave to add it.
      if (leads && message.ancestry.log == log_id() &&
          generation_of(message.ancestry.last.term) > generation_of(log_.last().term))
        return true;
      if (theirs > ours) break;
      message.standing = Standing::kEmpty;
      if (request != nullptr) request->last = {};
      return !leads || message.term < term_;
    case Kinship::kGivesWay:
      if (ours > theirs && !leads) break;
      if (request != nullptr) request->last = std::max(request->last, log_.last());
      if (!leads || (ours == theirs && message.term < term_)) return true;
      if (leader_state_) step_down("another log has replaced this one");
      if (!storage_.idle()) return false;
      start_over(message.term);
      return true;
    case Kinship::kForked:
      peers_[from.value].ancestry = message.ancestry;
      break;
    case Kinship::kStrangers:
      break;
  }
  // So that the candidate can say what stands in its way.
  if (request != nullptr)
    send(from, message.sender, VoteReply{request->trial, message.term, Verdict::kLogBehind});
  peers_[from.value].kinship = kin;
  if (std::exchange(peers_[from.value].contradicted_at, pacer_.now()) == kLongAgo &&
      kin == Kinship::kStrangers)
    note(why_strangers(self_, ReplicaSet::of(from)));
  return false;
}

std::string Raft::why_histories_differ() const {
  // The log that replaced this one may have other members.
  const auto replaces_ours = [&](const Peer& each) {
    return each.kinship == Kinship::kGivesWay && each.contradicted_at >= pacer_.recently();
  };
  if (std::ranges::any_of(peers_, replaces_ours)) return why_replaced(self_);
  ReplicaSet strangers;
  ReplicaSet unproven;
  for (const ReplicaId id : log_.members().all().ids()) {
    if (peer(id).contradicted_at >= pacer_.recently()) strangers.add(id);
    if (peer(id).kinship == Kinship::kUnproven) unproven.add(id);
    if (strangers.has(id) && peer(id).kinship == Kinship::kPrevails) return why_replaced(id);
  }
  if (log_.members().has_majority(unproven) && !override_.given) strangers = strangers | unproven;
  return strangers.empty() ? "" : why_strangers(self_, strangers);
}

}  // namespace heliostat
