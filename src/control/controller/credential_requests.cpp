#include "control/controller/credential_requests.h"

namespace heliostat {

OperatorReply show_access(const CommittedState& state) {
  const CommittedFacts& facts = state.facts();
  return {.access = {{facts.keyring, facts.history.records, facts.history.point_numbers()}}};
}

Result<Entry> entry_for(const CommittedState& state, RequestId id, const ChangeCredential& change) {
  HELIO_TRY(state.facts().keyring.check(change));
  return CredentialEntry{id, change};
}

}  // namespace heliostat
