#pragma once

#include <deque>
#include <map>

#include "control/consensus/raft.h"
#include "control/controller/drain_watch.h"
#include "control/controller/rollout.h"
#include "control/controller/switch_quorum.h"

namespace heliostat {

// Sees the operator requests that need a leader through to their answer. Each first waits until a majority
// has confirmed the leader, so that without one it is refused, and never reaches the log. Requests that
// change something then go in one at a time, each checked against all before it.
class OperatorHandler {
 public:
  // The arguments outlive this.
  OperatorHandler(const Site& site, Raft& raft, const CommittedState& state, const SwitchLinks& switches,
                  SwitchQuorum& quorum, const Rollout& rollout, const DrainWatch& drains, Proposer& proposer);

  void take(NodeId client, OperatorRequest request, Outbox& out);
  void client_left(NodeId client);
  void advance(Time now, Outbox& out);
  // Answers everyone who is still waiting, when the leadership has ended.
  void close(Outbox& out);

 private:
  enum class Phase { kConfirming, kCommitting, kRollingOut, kLighting };

  struct Awaited {
    bool needed = false;  // The request leaves a circuit on the spine, so its switch must be up.
    Epoch epoch;          // In the end, what the switch must hold.
  };

  struct Case {
    std::optional<NodeId> client;
    OperatorRequest request;
    Raft::Ticket ticket;
    Phase phase = Phase::kConfirming;
    std::map<SpineId, Awaited> awaited;  // The spines that it changes.
    std::optional<SwitchQuorum::Round> round;
  };

  // Each returns the final answer, or nothing if the case goes on.
  std::optional<OperatorReply> progress(Time now, Case& open, Outbox& out);
  std::optional<OperatorReply> log_part(Time now, Case& open, const SchedulePart& part);
  std::optional<OperatorReply> begin(Time now, Case& open, Outbox& out);
  std::optional<OperatorReply> await_switches(Time now, Case& open);
  std::optional<OperatorReply> await_members(Case& open, const ChangeMembers& change);
  [[nodiscard]] std::optional<OperatorReply> await_drain(const SetDrained& change) const;
  [[nodiscard]] std::map<SpineId, Awaited> spines_changed(const OperatorRequest& request) const;
  Result<> record_and_submit(Time now, OperatorRequest& request, Outbox& out);
  Result<> submit(Time now, OperatorRequest& request);
  Result<> submit_schedule(Time now, RequestId id, ApplySchedule apply);
  [[nodiscard]] std::optional<OperatorReply> answer_if_read(const OperatorRequest& request) const;
  [[nodiscard]] bool is_committed(const OperatorRequest& request) const;
  [[nodiscard]] bool is_rolled_out(const OperatorRequest& request) const;
  [[nodiscard]] WiringView wiring_view() const;

  const Site& site_;
  Raft& raft_;
  const CommittedState& state_;
  const SwitchLinks& switches_;
  SwitchQuorum& quorum_;
  const Rollout& rollout_;
  const DrainWatch& drains_;
  Proposer& proposer_;
  std::deque<Case> cases_;
  Time part_logged_at_ = kLongAgo;
};

}  // namespace heliostat
