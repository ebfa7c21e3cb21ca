// How a leader sees a change of members through.
#pragma once

#include "control/controller/open_requests.h"

namespace heliostat {

// Also begins the change.
Result<Entry> begin_change(Raft& raft, RequestId id, const ChangeMembers& change);
// The final answer to a change that has committed, or nothing while it goes on.
std::optional<OperatorReply> await_members(const Raft& raft, const CommittedState& state, Proposer& proposer,
                                           OpenRequest& open, const ChangeMembers& change);

}  // namespace heliostat
