// Changes of membership, one at a time. A change of voters takes two entries: under the first the former and
// the new voters decide jointly, and the second, appended once that has committed, leaves it to the new.
#include "base/check.h"
#include "control/consensus/raft.h"

namespace heliostat {
namespace {

std::string why_growth_waits(ReplicaId learner, const Membership& members) {
  return fmt::format(
      "replica {0} cannot vote until {1} stored the last change of members, or the loss of {2} disks could "
      "bring an earlier membership back. Start or reconnect {3}; an empty data folder will do, and a removed "
      "replica can then be stopped again",
      learner, name_replicas(members.unaware) + (members.unaware.size() == 1 ? " has" : " have"),
      members.voters.size() / 2, name_replicas(members.unaware));
}

std::string how_to_clone(std::size_t replicas) {
  return fmt::format("stop the cluster and run `heliostat cluster clone FOLDER --replicas {}`", replicas);
}

std::string why_full(const Membership& members) {
  return fmt::format(
      "this cluster can have at most {} voters. With more, the {} that it once had would be a minority, and "
      "from old disks could take writes that the rest would undo. To replace a replica, remove it first. To "
      "grow, {}, which makes a new cluster with the same state",
      members.most_voters(), members.fewest == 1 ? "one" : std::to_string(members.fewest),
      how_to_clone(members.most_voters() + 1));
}

}  // namespace

Result<> Raft::add_member(ReplicaId id) {
  if (!IdLimits::allows(id)) return bad_input("replica ids are below {}", kMaxReplicas);
  Membership members = log_.members();
  if (members.voters.has(id)) return {};
  if (members.fewest == 1 && members.voters.size() == 1) {
    return failed(
        "a cluster that began with one replica cannot grow: from a backup, that replica would take writes by "
        "itself that the others would undo. To grow, {}, which makes a new cluster with the same state",
        how_to_clone(3));
  }
  if ((members.voters | members.learners | ReplicaSet::of(id)).size() > members.most_voters())
    return failed("{}", why_full(members));
  const bool any_silent = std::ranges::any_of(members.unaware.ids(), [&](ReplicaId each) {
    return each != id && peer(each).heard_at < pacer_.recently();
  });
  if (!members.may_grow() && any_silent) return failed("{}", why_growth_waits(id, members));
  if (members.learners.has(id)) return {};
  members.learners.add(id);
  return change_members(members);
}

Result<> Raft::remove_member(ReplicaId id) {
  Membership members = log_.members();
  if (!IdLimits::allows(id) || !(members.voters | members.learners).has(id)) return {};
  members = members.with_voters(members.voters - ReplicaSet::of(id));
  members.learners = members.learners - ReplicaSet::of(id);
  if (members.voters.empty()) return failed("replica {} is the only voter", id);
  return change_members(members);
}

// See spec/members.pml, THE_REVOKED_NEVER_RUN.
Result<> Raft::forget_member(ReplicaId id) {
  const Membership members = log_.members();
  if (!IdLimits::allows(id) || !(members.unaware - members.all()).has(id)) return {};
  return change_members(members.settled(ReplicaSet::of(id)));
}

void Raft::promote_learner() {
  const Membership members = log_.members();
  if (!members.may_grow() || members.voters.size() >= members.most_voters()) return;
  for (const ReplicaId id : members.learners.ids()) {
    const Membership grown = members.with_voters(members.voters | ReplicaSet::of(id));
    if (leader_state_->caught_up(id, log_) && change_members(grown)) return;
  }
}

void Raft::count_absences() {
  const Duration elapsed = pacer_.now() - absences_counted_at_;
  if (elapsed < pacer_.heartbeat()) return;
  absences_counted_at_ = pacer_.now();
  ReplicaSet working = leader_state_->take_progress(commit_, pacer_.recently());
  if (!just_started()) working.add(self_);
  absences_.count(log_.members().voters - working, elapsed);
}

bool Raft::is_overdue(ReplicaId id) const {
  return leader_state_ && id != self_ && absences_.of(id) >= replace_after_ &&
         !leader_state_->has_just_returned(id, pacer_.recently());
}

void Raft::set_swap(std::optional<Swap> swap) {
  if (std::exchange(swap_, swap) != swap) spare_tested_ = false;
}

bool Raft::has_other_settings(ReplicaId id) const {
  return is_followed_by(id) && leader_state_->settings(id) != settings_ &&
         leader_state_->settings(id) != next_settings_;
}

// The number of voters stays the same, so the rules on growth have nothing to say (spec/members.pml, SWAPS).
void Raft::swap_voter() {
  if (!swap_) return;
  const auto [silent, spare] = *swap_;
  const Membership members = log_.members();
  if (!members.voters.has(silent) || !is_overdue(silent) || members.all().has(spare) ||
      members.voters.size() < Membership::kFewestLasting || has_other_settings(spare) ||
      !leader_state_->is_steady(spare, pacer_.recently()))
    return;
  // A former voter may have the whole log, and a disk that has failed since. So it must store a new entry.
  if (!std::exchange(spare_tested_, true)) log_.append({term_, members});
  if (!leader_state_->caught_up(spare, log_) ||
      !change_members(members.with_voters((members.voters - ReplicaSet::of(silent)) | ReplicaSet::of(spare))))
    return;
  note(fmt::format("spare {} takes the place of replica {}, which has long made no progress", spare, silent));
  set_swap({});
}

Result<> Raft::change_members(Membership members) {
  HELIO_CHECK(leading());
  const Membership before = log_.members();
  const Membership committed = log_.members_at(commit_);
  if (!committed.former.empty() || committed.voters != before.voters || committed.learners != before.learners)
    return failed("another change of members has not committed yet: try again");
  if (members.voters != before.voters) members.former = before.voters;
  const ReplicaSet sound = leader_state_->sound(pacer_.recently());
  if (!members.has_majority(sound)) {
    return failed("that would leave no working majority: first bring back {}",
                  name_replicas(members.electorate() - sound));
  }
  log_.append({term_, members});
  note(fmt::format("the voters are now {}{}", name_replicas(members.voters),
                   members.learners.empty() ? "" : "; learning: " + name_replicas(members.learners)));
  return {};
}

// Ends a change that has committed, and records who has heard of it since.
void Raft::settle_members() {
  const Membership members = log_.members();
  if ((members.former | members.unaware).empty() || commit_ < log_.members_index()) return;
  const Membership next =
      members.settled(leader_state_->holders(log_.members_index(), storage_.durable_index()));
  if (next != members) log_.append({term_, next});
}

// Replaced voters can elect a leader from old disks. A replica that heard both sides would carry each one's
// terms to the other, and unseat every leader.
bool Raft::speaks_for_replaced_voters(const RaftMessage& message) const {
  const bool unseats = std::holds_alternative<VoteRequest>(message.body) && leader() && message.term > term_;
  if (!(message.from_leader() || unseats) || message.term < term_) return false;
  return lacks_change_of_voters(message.ancestry, ancestry()) ||
         std::ranges::any_of(peers_, [&](const Peer& peer) {
           return peer.heard_at >= pacer_.recently() &&
                  lacks_change_of_voters(message.ancestry, peer.ancestry);
         });
}

Membership Raft::committed_members() const {
  const Membership members = log_.members_at(commit_);
  if (members.former.empty()) return members;
  return {.voters = members.former, .learners = members.all() - members.former};
}

std::string Raft::why_learner_waits() const {
  const Membership members = log_.members();
  if (members.learners.empty()) return "";
  if (members.fewest != 0 && members.voters.size() >= members.most_voters()) return why_full(members);
  return members.may_grow() ? "" : why_growth_waits(*members.learners.ids().begin(), members);
}

// Empty if the voters may elect a leader just by all agreeing.
std::string Raft::objection_to_unanimity() const {
  if (left_behind()) {
    return "a resume was forced, and this replica's log is from before it. If that left this replica out, "
           "stop it; "
           "`heliostat replica add` takes it back with an empty data folder. If no leader came of it, run "
           "`heliostat replica force-resume` again";
  }
  const Membership members = log_.members();
  // 0.3.0 set no limit on growth, so an empty log, or one of its own, may have been outgrown.
  const bool outgrown = log_.lone_voter_may_have_grown() ||
                        (members.fewest == 0 && started_ > 2 * members.proven_voters().size());
  if (!outgrown && (members_current_ || members.proven_voters().size() >= members.fewest)) return "";
  return fmt::format(
      "this log names only {} to vote, but {}, so a larger membership may be carrying on elsewhere. If so, "
      "start it. If not, run `heliostat replica force-resume`",
      name_replicas(members.proven_voters()),
      outgrown ? fmt::format("the cluster has had {} controllers", started_)
               : "the cluster is meant to have more voters");
}

std::string Raft::resume_risk() const {
  const Membership members = log_.members();
  const std::size_t voters = members.voters.size();
  if (voters < members.fewest) {
    return fmt::format(
        "with fewer than {} voters, this cluster needs `heliostat replica force-resume` after a power cut. "
        "Add replicas; or to stay this small, {}",
        members.fewest, how_to_clone(voters));
  }
  if (voters <= 2 * founders_) return "";
  return fmt::format(
      "this cluster grew from {} to {} voters, so a backup from before then, restored with its cluster file, "
      "could take writes that the rest would undo. To make such backups harmless, {}",
      founders_, voters, how_to_clone(voters));
}

}  // namespace heliostat
