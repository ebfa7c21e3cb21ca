// How a leader serves the requests about credentials.
#pragma once

#include "control/consensus/raft.h"
#include "control/controller/committed_state.h"

namespace heliostat {

OperatorReply show_access(const CommittedState& state);
Result<Entry> entry_for(const Raft& raft, const CommittedState& state, RequestId id,
                        const ChangeCredential& change);

}  // namespace heliostat
