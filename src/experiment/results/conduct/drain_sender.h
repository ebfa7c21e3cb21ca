#pragma once

#include <deque>

#include "control/operator/operator_call.h"
#include "experiment/results/conclusion.h"
#include "experiment/trace/faults_file.h"

namespace heliostat {

// Both are for an entry of a faults file that is a drain or a reservation.
decltype(OperatorRequest::body) request_of(const Fault& fault);
// For the summary. `ended_at` is when the last word came, if it is final. Adds a warning unless it says done.
void add_request(const Fault& fault, const OperatorReply& reply, std::optional<Duration> ended_at,
                 Ending& ending);

// Asks the leader for an experiment's drains and reservations, as an operator would, and keeps what came of
// each.
class DrainSender {
 public:
  explicit DrainSender(std::vector<NodeId> replicas) : replicas_(std::move(replicas)) {}

  void start(Time now, const Fault& fault);
  void receive(Time now, NodeId from, const OperatorReply& reply, Outbox& out);
  // `elapsed` is the trace's time.
  Time tick(Time now, Duration elapsed, Outbox& out);

  [[nodiscard]] bool finished() const;
  void conclude(Ending& ending) const;

 private:
  struct Request {
    Fault fault;
    RequestId id;
    OperatorCall call;
    OperatorReply reply{.outcome = Outcome::kUnknown, .text = "the run ended first"};
    std::optional<Duration> ended_at;
    bool begun = false;
    bool in_log = false;
  };

  [[nodiscard]] OperatorCall call_for(RequestId id, const Fault& fault) const;

  std::vector<NodeId> replicas_;
  std::deque<Request> requests_;
};

}  // namespace heliostat
