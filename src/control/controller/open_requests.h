// The operator requests that a leader has taken and not yet answered, and how many it takes.
#pragma once

#include <deque>
#include <map>

#include "control/consensus/raft.h"
#include "control/controller/committed_state.h"
#include "control/controller/switch_quorum.h"

namespace heliostat {

struct OpenRequest {
  enum class Phase { kConfirming, kCommitting, kRollingOut, kLighting };

  struct Awaited {
    bool needed = false;  // The request leaves a circuit on the spine, so its switch must be up.
    Epoch epoch;          // In the end, what the switch must hold.
  };

  std::optional<NodeId> client;  // Empty once it has left.
  OperatorRequest request;
  Raft::Ticket ticket;
  Phase phase = Phase::kConfirming;
  std::map<SpineId, Awaited> awaited;  // The spines that it changes.
  std::optional<SwitchQuorum::Round> round;
  CheckedAt checked_at;  // Of its entry, once that is proposed.
  std::string note;      // For the reply, if that is `done`.
};

// Oldest first.
using OpenRequests = std::deque<OpenRequest>;

// Whether the request may join the open ones. If not, it has been answered, or its first copy will be.
bool admit(const OpenRequests& all, const CommittedState& state, NodeId client,
           const OperatorRequest& request, Outbox& out);
// A request that is committing stays open, as the next must be checked against it.
void forget_client(OpenRequests& all, NodeId client);

}  // namespace heliostat
