// How a leader sees a change of members through.
#pragma once

#include "control/controller/requests/open_requests.h"

namespace heliostat {

// Also begins the change.
// For a former voter that growth waits for, and that can never connect.
std::string why_revoked_voter_limits_growth(ReplicaId replica);
// As in Raft, but with a remedy that works if a key has been revoked.
std::string why_learner_waits(const Raft& raft, const Keyring& keyring);

Result<Entry> begin_change(Raft& raft, const Keyring& keyring, RequestId id, const ChangeMembers& change);
// Call this before `change` begins. It logs as done the requests that this will undo, and whose end nobody
// saw.
void complete_opposites(const Raft& raft, const CommittedState& state, Proposer& proposer,
                        const ChangeMembers& change);
// The final answer to a change that has committed, or nothing while it goes on.
std::optional<OperatorReply> await_members(const Raft& raft, const CommittedState& state, Proposer& proposer,
                                           OpenRequest& open, const ChangeMembers& change);

}  // namespace heliostat
