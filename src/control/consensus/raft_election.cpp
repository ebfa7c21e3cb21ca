// Choosing a leader. A trial (pre-vote) comes first and changes nothing, so a replica that could not win
// never raises the term. It is repeated every heartbeat until it passes or a leader is heard.
#include "control/consensus/raft.h"

namespace heliostat {

// One that is no voter may yet hold the only log that can win: if it does not know its removal to be
// committed, or a candidate takes it for a voter, or an operator has picked it.
bool Raft::may_campaign() const {
  if (override_.given) return true;
  return !resume_is_void() && (log_.voters_from(commit_).has(self_) || outvoted_at_ >= pacer_.recently());
}

Ballot::Vote Raft::own_vote() const {
  return {disk_stalled() ? Verdict::kDiskStalled : Verdict::kGranted, standing(), incarnation_, override_,
          pacer_.now()};
}

Ballot Raft::new_ballot(bool forced) const {
  Membership members = log_.members();
  // The first leader sets it. Voters that 0.3.0 let outgrow the founders must still be replaceable.
  if (members.fewest == 0) {
    const std::size_t voters = members.proven_voters().size();
    members.fewest = static_cast<std::uint8_t>(std::max(std::min(founders_, voters), (voters + 1) / 2));
  }
  if (!members.upgraded_after) members.upgraded_after = log_.last();
  // The incarnation is random.
  if (members.log == LogId())
    members.log = log_id() != LogId() ? log_id() : LogId((incarnation_.value + 2 * term_.value) | 1U);
  if (forced && (members.electorate() - override_.gone).empty())
    members = members.with_voters(members.voters | ReplicaSet::of(self_));
  // No majority of its members counts any more: only an operator's leave can elect it.
  Ballot ballot(members, left_behind() ? Standing::kRestarted : standing(), objection_to_unanimity());
  ballot.allow_founding(may_found_ && unfounded());
  return ballot;
}

// Candidates take turns, the trusted ones first, so that votes rarely split.
void Raft::wait_for_turn(Duration delay) {
  const ReplicaSet rivals =
      log_.members().electorate() - (last_leader_ ? ReplicaSet::of(*last_leader_) : ReplicaSet());
  std::size_t turn = last_leader_ == self_ ? rivals.size() : (rivals & stands_after_).size();
  if (!trusted()) turn += rivals.size();
  campaign_at_ = pacer_.now() + delay + pacer_.stagger() * static_cast<int>(turn) + pacer_.jitter();
  trial_.reset();
}

void Raft::campaign() {
  if (vote_ && vote_->owed && storage_.durable_term() == term_) cast_vote();
  if (leader_state_) return;
  if (!trial_ && pacer_.now() >= campaign_at_) {
    if (following_ && !std::exchange(following_->lost, true)) following_->lost_at = pacer_.now();
    if (may_campaign() && !retiring_ && storage_.durable_term() == term_) {
      trial_ = new_ballot(override_.given);
      broadcast_at_ = pacer_.now();
      stand_by_ = kNever;
    } else {
      wait_for_turn(pacer_.heartbeat());
    }
  }
  if (trial_) {
    trial_->forget_before(pacer_.recently());
    trial_->allow_founding(may_found_ && unfounded());
    trial_->record(self_, own_vote());
    count_votes();
  }
  if ((trial_ || election_) && pacer_.now() >= broadcast_at_) ask_for_votes();
}

void Raft::ask_for_votes() {
  const bool invited = following_ && following_->resigned;
  for (const ReplicaId id : (log_.members().electorate() - ReplicaSet::of(self_)).ids())
    send(id, peers_[id.value].incarnation, VoteRequest{trial_.has_value(), log_.last(), invited});
  // A dying process closes its connections one by one, and voters' timeouts differ. So one that still has a
  // leader soon will not.
  const bool just_lost = following_ && pacer_.now() < following_->lost_at + pacer_.heartbeat();
  broadcast_at_ = pacer_.now() + pacer_.heartbeat() / (just_lost ? 8 : 1);
}

Verdict Raft::judge(ReplicaId from, Token term, const VoteRequest& request) const {
  if (term < term_) return Verdict::kTermTaken;
  if (disk_stalled()) return Verdict::kDiskStalled;
  if (request.trial) {
    const bool loyal = !request.invited && pacer_.now() < loyal_until_;
    if (leader_state_ || (leader() && loyal)) return Verdict::kHasLeader;
    if (vote_ && (vote_->owed || loyal)) return Verdict::kTermTaken;
  } else if (following_ || (vote_ && vote_->candidate != from)) {
    // Knowing a term's leader stands in for any vote in it that an earlier incarnation cast.
    return Verdict::kTermTaken;
  }
  return request.last < log_.last() ? Verdict::kLogBehind : Verdict::kGranted;
}

// An empty replica belongs to no log yet, and would carry one log's generation to the voters of another. So
// it takes none from a trial, and answers in the candidate's term.
bool Raft::stays_out_of_trial(ReplicaId from, const RaftMessage& message) {
  if (log_.last().index > 0 || generation_of(message.term) <= generation_of(term_)) return false;
  const auto* request = std::get_if<VoteRequest>(&message.body);
  if (request == nullptr || !request->trial) return std::holds_alternative<VoteReply>(message.body);
  send(from, message.sender,
       VoteReply{true, message.term, judge(from, message.term, *request), override_, bars_founding_});
  out_.messages.back().message.term = message.term;
  return true;
}

void Raft::on_vote_request(ReplicaId from, const RaftMessage& message, const VoteRequest& request) {
  // A leader that lacks a committed change of voters has been replaced, and must not keep a true voter loyal.
  const Ancestry& theirs = message.ancestry;
  if (message.term == term_ && theirs.log == log_id() &&
      generation_of(theirs.last.term) == generation_of(term_)) {
    const std::uint64_t committed =
        theirs.voter_changes - (theirs.voters_changing && theirs.voter_changes > 0 ? 1 : 0);
    if (leader_state_ && committed > log_.members().voter_changes) step_down("its voters have been replaced");
    if (following_ && committed > following_->voter_changes) loyal_until_ = kLongAgo;
  }
  const Verdict verdict = judge(from, message.term, request);
  if (verdict == Verdict::kLogBehind && request.last.index > 0) outvoted_at_ = pacer_.now();
  if (verdict == Verdict::kGranted && !request.trial) {
    vote_ = Vote{from, message.sender, true};
    wait_for_turn(pacer_.patience());
    return;
  }
  if (verdict == Verdict::kGranted && request.invited) pacer_.gauge().forget_leader();
  if (verdict == Verdict::kGranted && !message.disk_stalled)
    make_way_for(from, message.standing, request.last);
  send(from, message.sender, VoteReply{request.trial, message.term, verdict, override_, bars_founding_});
}

// Only once for each lost leader or term, or a rival that can send but not hear would hold everyone back.
void Raft::make_way_for(ReplicaId rival, Standing standing, LogPosition last) {
  const bool rival_trusted = standing == Standing::kTrusted;
  const bool outranks =
      rival_trusted != trusted() ? rival_trusted : !trial_ || last > log_.last() || rival < self_;
  if (outranks) rival_heard_at_ = pacer_.now();
  if (made_way_ || !outranks) return;
  made_way_ = true;
  const Time planned = campaign_at_;
  wait_for_turn(pacer_.loyalty());
  campaign_at_ = std::max(campaign_at_, planned);
}

// Two trials that waited on the same voter pass together, and a unanimous election cannot survive a split
// vote. So a rival that outranks us, and is still asking, gets a short start.
bool Raft::lets_rival_stand_first() {
  const Duration start = 2 * pacer_.heartbeat();
  if (trial_->won_by_majority() || pacer_.now() >= rival_heard_at_ + start) return false;
  stand_by_ = std::min(stand_by_, pacer_.now() + start);
  return pacer_.now() < stand_by_;
}

// The wait for the result starts here, so a slow sync does not use it up.
void Raft::cast_vote() {
  vote_->owed = false;
  loyal_until_ = pacer_.now() + pacer_.loyalty();
  if (election_) {
    wait_for_turn(pacer_.loyalty());
    election_->record(self_, own_vote());
    count_votes();
  } else if (vote_->candidate != self_ && !following_) {
    wait_for_turn(pacer_.patience());
    send(vote_->candidate, vote_->incarnation,
         VoteReply{false, term_, Verdict::kGranted, override_, bars_founding_,
                   absences_.longer_than(pacer_.heartbeat())});
  }
}

void Raft::on_vote_reply(ReplicaId from, const RaftMessage& message, const VoteReply& reply) {
  std::optional<Ballot>& ballot = reply.trial ? trial_ : election_;
  if (!ballot || reply.asked_in != term_) return;
  absences_.add(reply.absences);

  // An untrusted voter must have been up since before the election began. Otherwise an earlier incarnation
  // could have voted in a later term, after the other voters answered, and nobody would report that term.
  const bool up_throughout = message.sender == electorate_[from.value];
  if (!reply.trial && message.standing != Standing::kTrusted && !up_throughout) {
    ballot->rule_out(from);
  } else {
    ballot->record(from, {reply.verdict, message.standing, message.sender, reply.operator_override,
                          pacer_.now(), reply.bars_founding});
  }
  count_votes();
}

void Raft::count_votes() {
  if (election_ && election_->won()) return take_office(Ballot(*election_));
  if (election_ && !trial_ && !vote_->owed && broadcast_at_ != kNever && election_->lost()) {
    // Asking on would keep the voters loyal, and hold back everyone who could win. A late vote still counts.
    broadcast_at_ = kNever;
    loyal_until_ = kLongAgo;
    return wait_for_turn(pacer_.heartbeat());
  }
  if (!trial_ || !trial_->won() || disk_stalled() || lets_rival_stand_first()) return;
  electorate_ = trial_->backers();
  const bool forced = trial_->forced();
  if (forced && forced_resumes(term_) == kMostForcedResumes) return;
  enter_term(forced ? start_generation(term_, self_, pacer_.draw()) : term_.next());
  if (forced) note_current();
  vote_ = Vote{self_, incarnation_, true};
  election_ = new_ballot(forced);
  if (!forced) election_->disregard_overrides();
  wait_for_turn(pacer_.loyalty());
  ask_for_votes();
}

Result<> Raft::force_resume(const std::vector<ReplicaId>& gone, Token above, Time after,
                            const Resume& resume) {
  if (leader() && generation_of(above) <= generation_of(term_))
    return failed("replica {} is leading, so nothing needs forcing: remove the member instead", *leader());
  if (forced_resumes(std::max(term_, above)) >= kMostForcedResumes)
    return failed("a cluster can be forced to resume at most {} times", kMostForcedResumes);
  Override operator_override{.given = true, .at = after, .resume = resume};
  for (const Token known : {log_.last().term, term_, above})
    operator_override.resume.hear_of(generation_of(known));
  for (const ReplicaId id : gone) {
    if (!IdLimits::allows(id)) return bad_input("replica ids are below {}", kMaxReplicas);
    if (peer(id).heard_at >= pacer_.recently()) {
      return failed("replica {} is not gone: it has just been heard from", id);
    }
    operator_override.gone.add(id);
  }
  observe_term(above);
  override_ = operator_override;
  if (trial_) trial_ = new_ballot(true);
  note("an operator forced a resume" +
       (gone.empty() ? "" : " without " + name_replicas(operator_override.gone)));
  return {};
}

void Raft::confirm_resume() {
  if (!log_.members().resume.pending || resume_is_void()) return;
  Membership members = log_.members();
  members.resume = {members.resume.heard_of};
  log_.append({term_, members});
}

void Raft::set_revoked(ReplicaSet keys) {
  revoked_ = keys;
  if (override_.resume.key && keys.has(*override_.resume.key)) override_ = {};
}

}  // namespace heliostat
