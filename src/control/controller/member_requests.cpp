#include "control/controller/member_requests.h"

#include <algorithm>

namespace heliostat {

Result<Entry> begin_change(Raft& raft, RequestId id, const ChangeMembers& change) {
  HELIO_TRY(change.add ? raft.add_member(change.replica) : raft.remove_member(change.replica));
  return MembersEntry{id};
}

// The change is never begun again, since a later request may have undone it.
std::optional<OperatorReply> await_members(const Raft& raft, const CommittedState& state, Proposer& proposer,
                                           OpenRequest& open, const ChangeMembers& change) {
  const Membership members = raft.committed_members();
  const bool holds = change.add ? members.voters.has(change.replica) : !members.all().has(change.replica);
  const RememberedRequest* remembered = state.find_request(open.request.id);
  if (remembered == nullptr || !remembered->unfinished)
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
