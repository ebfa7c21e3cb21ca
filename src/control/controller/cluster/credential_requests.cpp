#include "control/controller/cluster/credential_requests.h"

#include "control/controller/cluster/member_requests.h"

namespace heliostat {

OperatorReply show_access(const CommittedState& state) {
  const CommittedFacts& facts = state.facts();
  AccessView view{facts.keyring, {}, facts.history.point_numbers()};
  for (const StoredRequest& record : facts.history.records) view.history.push_back(record.shown());
  return {.access = std::move(view)};
}

Result<Entry> entry_for(const Raft& raft, const CommittedState& state, RequestId id,
                        const ChangeCredential& change, std::string& note) {
  HELIO_TRY(state.facts().keyring.check(change));
  for (const MemberView& member : raft.members()) {
    if (parse_node_name(change.name) == node_of(member.id))
      return bad_input("{} is a member: run `heliostat replica remove {}` first", change.name, member.id);
  }
  for (const ReplicaId unaware : raft.log().members().unaware.ids()) {
    if (parse_node_name(change.name) == node_of(unaware)) note = why_revoked_voter_limits_growth(unaware);
  }
  return CredentialEntry{id, change};
}

OperatorReply credential_outcome(const Keyring& keyring, const ChangeCredential& change) {
  const auto replaced = [](std::string_view what) {
    return OperatorReply{
        .outcome = Outcome::kReplaced,
        .text = fmt::format("{}: the credentials have changed since. Ask again with a new request id", what)};
  };
  if (change.action != ChangeCredential::Action::kRevoke) {
    const bool took_effect =
        keyring.find_key(change.key) != nullptr || keyring.has_revoked(Requester{.key = change.key});
    return took_effect ? OperatorReply() : replaced("its token is not accepted");
  }
  const std::optional<NodeId> process = parse_node_name(change.name);
  const bool holds = process ? keyring.has_revoked(*process) : keyring.find_name(change.name) == nullptr;
  return holds ? OperatorReply() : replaced(change.name + " is accepted again");
}

}  // namespace heliostat
