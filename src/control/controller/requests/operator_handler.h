#pragma once

#include "control/controller/cluster/revocation_watch.h"
#include "control/controller/leader_core.h"

namespace heliostat {

// A replica's front for the requests that need a leader. Each first waits until a majority has confirmed the
// leader, so that without one it is refused, and never reaches the log. Reads are then answered here, and the
// rest goes through the core's RequestQueue.
class OperatorHandler final : public RequestFront {
 public:
  // The arguments outlive this.
  OperatorHandler(LeaderCore& core, Raft& raft, SwitchQuorum& quorum, Proposer& proposer,
                  const RevocationWatch& revocations);

  // A read may come with its `answer`, which then only waits for the leader to be confirmed.
  void take(NodeId client, OperatorRequest request, Outbox& out, std::optional<OperatorReply> answer = {});
  // Answers everyone who is still waiting, when the leadership has ended.
  void close(Outbox& out);

 private:
  using Phase = OpenRequest::Phase;

  std::optional<OperatorReply> progress(Time now, OpenRequest& open, Outbox& out) override;
  void answer(Time now, const OpenRequest& open, OperatorReply reply, Outbox& out) override;
  std::optional<Checked<Entry>> own_entry(Time now, OpenRequest& open) override;
  [[nodiscard]] bool takes_renewals(Time now) const override;
  void expect_pause() override;

  // Each returns the final answer, or nothing if the request goes on.
  std::optional<OperatorReply> log_part(Time now, OpenRequest& open, const SchedulePart& part);
  [[nodiscard]] std::optional<OperatorReply> answer_without_log(Time now, const OpenRequest& open) const;
  [[nodiscard]] std::optional<OperatorReply> answer_if_read(Time now, const OperatorRequest& request) const;

  Checked<Entry> restore_entry(Time now, OpenRequest& open, Restore& restore);
  [[nodiscard]] OperatorReply fenced_reply(const Error& why, bool repeat) const;
  [[nodiscard]] bool may_have_traffic() const;
  [[nodiscard]] WiringView wiring_view() const;

  LeaderCore& core_;
  RequestQueue& queue_;
  const Site& site_;
  Raft& raft_;
  const CommittedState& state_;
  const SwitchLinks& switches_;
  SwitchQuorum& quorum_;
  Proposer& proposer_;
  const RevocationWatch& revocations_;
  Time part_logged_at_ = kLongAgo;
};

}  // namespace heliostat
