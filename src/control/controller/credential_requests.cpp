#include "control/controller/credential_requests.h"

namespace heliostat {

OperatorReply show_access(const CommittedState& state) {
  const CommittedFacts& facts = state.facts();
  return {.access = {{facts.keyring, facts.history.records, facts.history.point_numbers()}}};
}

Result<Entry> entry_for(const Raft& raft, const CommittedState& state, RequestId id,
                        const ChangeCredential& change) {
  HELIO_TRY(state.facts().keyring.check(change));
  for (const MemberView& member : raft.members()) {
    if (parse_node_name(change.name) == node_of(member.id))
      return bad_input("{} is a member: run `heliostat replica remove {}` first", change.name, member.id);
  }
  return CredentialEntry{id, change};
}

}  // namespace heliostat
