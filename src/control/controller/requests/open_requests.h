// The operator requests that a leader has taken and not yet answered, and how many it takes.
#pragma once

#include <deque>
#include <map>

#include "control/consensus/raft.h"
#include "control/controller/cluster/switch_quorum.h"
#include "control/controller/requests/awaited_moves.h"

namespace heliostat {

// What the switches must show before a request is done.
struct AwaitedWiring {
  std::vector<Change> ports;              // As the request leaves them.
  std::map<SpineId, AwaitedMoves> moves;  // Those that the switches were given up to its last stage.
  bool restated = false;                  // The ports are those of CommittedFacts::restated.
  std::size_t cursor = 0;                 // The port that was last waited for.
  std::optional<std::uint64_t> revision;  // At which all the ports were last looked at.
  std::optional<OperatorReply> answer;    // Only the log has yet to record it.
};

struct OpenRequest {
  enum class Phase { kConfirming, kCommitting, kRollingOut, kLighting };

  std::optional<NodeId> client;  // Empty once it has left.
  OperatorRequest request;
  Raft::Ticket ticket;
  Phase phase = Phase::kConfirming;
  AwaitedWiring awaited;
  std::optional<SwitchQuorum::Round> round;
  CheckedAt checked_at;                 // Of its entry, once that is proposed.
  std::string note;                     // For the reply, if that is `done`.
  std::optional<Rejection> refusal;     // While it waits for the leader to be confirmed.
  bool counting = false;                // Its check waits for PathCounts.
  bool renews = false;                  // When it came, it asked for just what a job had.
  std::size_t copies = 0;               // That its client has sent since, for want of an answer.
  std::optional<OperatorReply> answer;  // Of a read that was worked out on arrival.
};

// Oldest first.
using OpenRequests = std::deque<OpenRequest>;

// The request as it joins the open ones, with no ticket yet. If empty, it has been answered, or its first
// copy will be.
std::optional<OpenRequest> admit(OpenRequests& all, const CommittedState& state, NodeId client,
                                 OperatorRequest request, Outbox& out);
// Sends the final answer, if the client is still there.
void answer_client(const OpenRequest& open, OperatorReply reply, Outbox& out);

}  // namespace heliostat
