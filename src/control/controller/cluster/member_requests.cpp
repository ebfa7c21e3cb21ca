#include "control/controller/cluster/member_requests.h"

#include <algorithm>

namespace heliostat {
namespace {

// Empty unless the next voter would have to wait for ever.
std::string why_growth_is_over(const Raft& raft, const Keyring& keyring) {
  const Membership members = raft.log().members();
  for (const ReplicaId id : members.unaware.ids()) {
    if (!members.may_grow() && keyring.has_revoked(node_of(id))) return why_revoked_voter_limits_growth(id);
  }
  return "";
}

bool is_in_effect(const Raft& raft, const ChangeMembers& change) {
  const Membership members = raft.committed_members();
  return change.add ? members.voters.has(change.replica) : !members.all().has(change.replica);
}

}  // namespace

std::string why_revoked_voter_limits_growth(ReplicaId replica) {
  return fmt::format(
      "replica {0} never stored its removal, and with a revoked key it never will. Replicas can still be "
      "replaced. To grow where `replica add` would wait for it, destroy its data folder and run `heliostat "
      "replica remove {0} --destroyed`. "
      "If you cannot, as with a stolen machine, stop the cluster and run `heliostat cluster clone`",
      replica);
}

std::string why_learner_waits(const Raft& raft, const Keyring& keyring) {
  const std::string waits = raft.why_learner_waits();
  const std::string over = waits.empty() ? "" : why_growth_is_over(raft, keyring);
  return over.empty() ? waits : over;
}

Result<Entry> begin_change(Raft& raft, const Keyring& keyring, RequestId id, const ChangeMembers& change) {
  if (change.add && !raft.log().members().voters.has(change.replica)) {
    if (keyring.has_revoked(node_of(change.replica)))
      return bad_input("the key of replica {} has been revoked: add another spare", change.replica);
    if (const std::string why = why_growth_is_over(raft, keyring); !why.empty()) return failed("{}", why);
  }
  if (change.destroyed) {
    if (!keyring.has_revoked(node_of(change.replica)))
      return bad_input(
          "--destroyed is only for a replica that has been removed, and whose key has been revoked");
    HELIO_TRY(raft.forget_member(change.replica));
  }
  HELIO_TRY(change.add ? raft.add_member(change.replica) : raft.remove_member(change.replica));
  return MembersEntry{id};
}

void complete_opposites(const Raft& raft, const CommittedState& state, Proposer& proposer,
                        const ChangeMembers& change) {
  const ChangeMembers opposite{change.replica, !change.add};
  if (!is_in_effect(raft, opposite)) return;
  for (const StoredRequest& open : state.member_changes()) {
    if (open.asked == asked_by({.body = opposite})) proposer.propose(MembersEntry{open.request, true});
  }
}

// The change is never begun again, since a later request may have undone it.
std::optional<OperatorReply> await_members(const Raft& raft, const CommittedState& state, Proposer& proposer,
                                           OpenRequest& open, const ChangeMembers& change) {
  const bool holds = is_in_effect(raft, change);
  const RememberedRequest* remembered = state.find_request(open.request.id);
  if (remembered == nullptr || !remembered->unfinished())
    return OperatorReply{.text = holds ? "" : "a later change of members has undone it"};
  if (open.phase == OpenRequest::Phase::kLighting) return std::nullopt;
  if (holds) {
    open.phase = OpenRequest::Phase::kLighting;
    proposer.propose(MembersEntry{open.request.id, true});
    return std::nullopt;
  }
  const bool under_way = std::ranges::any_of(raft.members(), [&](const MemberView& member) {
    return member.id == change.replica && (change.add || !member.voter);
  });
  if (under_way) return std::nullopt;
  return OperatorReply{.outcome = Outcome::kReplaced, .text = "a later change of members has undone it"};
}

}  // namespace heliostat
