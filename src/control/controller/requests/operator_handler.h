#pragma once

#include "control/controller/cluster/revocation_watch.h"
#include "control/controller/requests/open_requests.h"
#include "control/controller/requests/path_counts.h"
#include "control/controller/requests/request_watch.h"
#include "control/controller/reservations/reservation_keeper.h"

namespace heliostat {

// Sees the operator requests that need a leader through to their answer. Each first waits until a majority
// has confirmed the leader, so that without one it is refused, and never reaches the log. Requests that
// change something then go in one at a time, each checked against all before it. The log enforces that: an
// entry that lands on another state has no effect.
class OperatorHandler {
 public:
  // The arguments outlive this.
  OperatorHandler(const LeaderView& view, Raft& raft, SwitchQuorum& quorum, Rollout& rollout,
                  const DrainWatch& drains, ReservationKeeper& reservations, Proposer& proposer,
                  const DateReader& date, const RevocationWatch& revocations);

  // A read may come with its `answer`, which then only waits for the leader to be confirmed.
  void take(NodeId client, OperatorRequest request, Outbox& out, std::optional<OperatorReply> answer = {});
  void client_left(NodeId client);
  // Returns when it has work of its own again.
  Time advance(Time now, Outbox& out);
  // Answers everyone who is still waiting, when the leadership has ended.
  void close(Outbox& out);

 private:
  using Phase = OpenRequest::Phase;

  void watch_restored();
  void keep_reservations(Time now);
  [[nodiscard]] Forced forced() const;
  [[nodiscard]] bool in_flight(const OpenRequest& open) const;
  // Each returns the final answer, or nothing if the request goes on.
  std::optional<OperatorReply> progress(Time now, OpenRequest& open, Outbox& out);
  std::optional<OperatorReply> log_part(Time now, OpenRequest& open, const SchedulePart& part);
  std::optional<OperatorReply> await_reservation(Time now, OpenRequest& open) const;
  std::optional<OperatorReply> begin(Time now, OpenRequest& open, Outbox& out);
  // Returns whether the count is whole.
  bool count_paths(Time now);
  // `checked` is the request's entry, if it has been checked already.
  Checked<> record_and_submit(Time now, OpenRequest& open, std::optional<Checked<Entry>> checked,
                              Outbox& out);
  Checked<> submit(Time now, OpenRequest& open, Checked<Entry> checked);
  Checked<Entry> checked_entry(Time now, OpenRequest& open);
  [[nodiscard]] std::optional<OperatorReply> answer_if_read(Time now, const OperatorRequest& request) const;
  [[nodiscard]] OperatorReply fenced_reply(const Error& why, bool repeat) const;
  [[nodiscard]] bool may_have_traffic() const;
  [[nodiscard]] WiringView wiring_view() const;

  LeaderView view_;
  const Site& site_;
  Raft& raft_;
  const CommittedState& state_;
  const SwitchLinks& switches_;
  SwitchQuorum& quorum_;
  Rollout& rollout_;
  const DrainWatch& drains_;
  ReservationKeeper& reservations_;
  Proposer& proposer_;
  const DateReader& date_;
  const RevocationWatch& revocations_;
  PathCounts counts_;
  Time next_slice_ = kLongAgo;
  RequestWatch watch_;
  OpenRequests open_;
  RequestId last_schedule_seen_;
  Time part_logged_at_ = kLongAgo;
  bool run_begun_ = false;
};

}  // namespace heliostat
