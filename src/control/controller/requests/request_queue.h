#pragma once

#include "control/controller/requests/path_counts.h"
#include "control/controller/requests/request_watch.h"
#include "control/controller/reservations/reservation_keeper.h"

namespace heliostat {

// The side of a RequestQueue that faces the clients. It has all that differs between a replica, a dry run and
// the fast engine.
class RequestFront {
 public:
  virtual ~RequestFront() = default;

  // Gives the request its turn. It calls RequestQueue::progress() once the leader may serve the request.
  virtual std::optional<OperatorReply> progress(Time now, OpenRequest& open, Outbox& out) = 0;
  // Takes the final answer, after which the request leaves the queue.
  virtual void answer(Time now, const OpenRequest& open, OperatorReply reply, Outbox& out) = 0;

  // The entry of a request that concerns the replicas, and that the queue therefore cannot check.
  virtual std::optional<Checked<Entry>> own_entry(Time /*now*/, OpenRequest& /*open*/) {
    return std::nullopt;
  }
  // Whether a job's renewal would be served now. No job's time runs while none would be.
  [[nodiscard]] virtual bool takes_renewals(Time /*now*/) const { return true; }
  // Whether jobs are taken to go on renewing, though no renewal comes.
  [[nodiscard]] virtual bool presumes_renewals() const { return false; }
  // The leader's next turn may be a long one.
  virtual void expect_pause() {}
};

// Takes one leader's requests from their check to their final answer. Those that change something go into the
// log one at a time, each checked against all before it. The log enforces that: an entry that lands on
// another state has no effect. The keeper of reservations makes its own changes between them.
class RequestQueue {
 public:
  // The references outlive this.
  RequestQueue(const LeaderView& view, Rollout& rollout, const DrainWatch& drains,
               ReservationKeeper& reservations, Proposer& proposer, DateReader date);

  // New requests are added at the back.
  [[nodiscard]] OpenRequests& open() { return open_; }
  [[nodiscard]] const OpenRequests& open() const { return open_; }
  void client_left(NodeId client);
  // Gives each request its turn. Returns when it has work of its own again.
  Time advance(Time now, RequestFront& front, Outbox& out);

  // The rest is for the front. Returns the final answer, or nothing if the request goes on.
  std::optional<OperatorReply> progress(Time now, OpenRequest& open, RequestFront& front, Outbox& out);
  // Proposes the entry, if the equipment and the jobs allow it.
  Checked<> submit(Time now, OpenRequest& open, Checked<Entry> checked);
  // Whether its entry has been proposed, and may yet take effect.
  [[nodiscard]] bool in_flight(const OpenRequest& open) const;
  [[nodiscard]] PathCounts& path_counts() { return counts_; }

 private:
  using Phase = OpenRequest::Phase;

  void watch_restored();
  void keep_reservations(Time now, const RequestFront& front);
  // Returns whether the request's entry has been proposed, or was committed earlier.
  Checked<bool> begin(Time now, OpenRequest& open, RequestFront& front, Outbox& out);
  // Answers a dry run of a reservation, once its search has ended.
  std::optional<OperatorReply> preview(Time now, OpenRequest& open, RequestFront& front);
  // Returns whether the count is whole.
  bool count_paths(Time now, RequestFront& front);
  // `checked` is the request's entry, if it has been checked already.
  Checked<> record_and_submit(Time now, OpenRequest& open, std::optional<Checked<Entry>> checked,
                              RequestFront& front, Outbox& out);
  Checked<Entry> checked_entry(Time now, OpenRequest& open, RequestFront& front);

  LeaderView view_;
  const CommittedState& state_;
  Rollout& rollout_;
  ReservationKeeper& reservations_;
  Proposer& proposer_;
  DateReader date_;
  PathCounts counts_;
  Time next_slice_ = kLongAgo;
  RequestWatch watch_;
  OpenRequests open_;
  RequestId last_schedule_seen_;
  bool run_begun_ = false;
};

}  // namespace heliostat
