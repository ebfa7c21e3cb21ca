// How a leader serves the requests about credentials.
#pragma once

#include "control/consensus/raft.h"
#include "control/controller/state/committed_state.h"

namespace heliostat {

OperatorReply show_access(const CommittedState& state);
// Leaves in `note` what else the change does.
Result<Entry> entry_for(const Raft& raft, const CommittedState& state, RequestId id,
                        const ChangeCredential& change, std::string& note);
// For a change that has committed. A clone, or a log that was restored, may know its id and lack its effect.
OperatorReply credential_outcome(const Keyring& keyring, const ChangeCredential& change);

}  // namespace heliostat
