// Changes of membership, one at a time. A change of voters takes two entries: under the first the former and
// the new voters decide jointly, and the second, appended once that has committed, leaves it to the new.
#include "base/check.h"
#include "consensus/raft.h"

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

}  // namespace

Result<> Raft::add_member(ReplicaId id) {
  if (!IdLimits::allows(id)) return bad_input("replica ids are below {}", kMaxReplicas);
  Membership members = log_.members();
  if (members.voters.has(id)) return {};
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
  members.voters = members.voters - ReplicaSet::of(id);
  members.learners = members.learners - ReplicaSet::of(id);
  if (members.voters.empty()) return failed("replica {} is the only voter", id);
  return change_members(members);
}

void Raft::promote_learner() {
  if (!log_.members().may_grow()) return;
  for (const ReplicaId id : log_.members().learners.ids()) {
    Membership members = log_.members();
    members.voters.add(id);
    members.learners = members.learners - ReplicaSet::of(id);
    const bool ready = leadership_->caught_up(id, log_) && why_not_in_service(ReplicaSet::of(id)).empty();
    if (ready && change_members(members)) return;
  }
}

Result<> Raft::change_members(Membership members) {
  HELIO_CHECK(leading());
  const Membership before = log_.members();
  const Membership committed = log_.members_at(commit_);
  if (!committed.former.empty() || committed.voters != before.voters || committed.learners != before.learners)
    return failed("another change of members has not committed yet: try again");
  if (members.voters != before.voters) members.former = before.voters;
  const ReplicaSet sound = leadership_->sound(pacer_.recently());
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
      members.settled(leadership_->holders(log_.members_index(), storage_.durable_index()));
  if (next != members) log_.append({term_, next});
}

Membership Raft::committed_members() const {
  const Membership members = log_.members_at(commit_);
  if (members.former.empty()) return members;
  return {.voters = members.former, .learners = members.all() - members.former};
}

std::string Raft::why_learner_waits() const {
  const Membership members = log_.members();
  if (members.learners.empty()) return "";
  if (members.may_grow()) return why_not_in_service(members.learners);
  return why_growth_waits(*members.learners.ids().begin(), members);
}

// A dead voter neither has to be in service nor to agree, or it could not be replaced.
std::string Raft::why_not_in_service(ReplicaSet newcomers) const {
  ReplicaSet running;
  for (const ReplicaId id : (log_.members().voters | newcomers).ids()) {
    if (peer(id).heard_at >= pacer_.recently()) running.add(id);
  }
  ReplicaSet spare;
  ReplicaSet outdated;
  for (const ReplicaId id : running.ids()) {
    const ReplicaSet missing = (running | newcomers) - peer(id).in_service;
    spare = spare | missing;
    if (!missing.empty()) outdated.add(id);
  }
  if (spare.empty()) return "";
  return fmt::format(
      "the cluster file that {0} read{1} has {2} as spare, and a spare may not vote, or old disks could "
      "bring an earlier membership back. Remove that `spare = true` on every controller's machine; none "
      "needs a restart",
      name_replicas(outdated), outdated.size() == 1 ? "s" : "", name_replicas(spare));
}

}  // namespace heliostat
