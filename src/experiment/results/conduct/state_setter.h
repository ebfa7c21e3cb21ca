#pragma once

#include <deque>
#include <map>

#include "control/operator/operator_call.h"
#include "experiment/results/conclusion.h"
#include "experiment/results/experiment.h"

namespace heliostat {

// In order. Each must be done before the next is made.
std::vector<OperatorRequest> requests_that_set(const Fabric& fabric, const FabricState& state);
// Whether one of those was a reservation that does not fit. The set-up goes on without it, and the results
// say so.
bool finds_no_room(const OperatorRequest& request, const OperatorReply& reply);
// What follows once the leader has heard the traffic: the pins and drains that it held up, and then the
// return to planning. Each need only be committed before the next is made.
std::vector<OperatorRequest> requests_that_follow(const Experiment& experiment);
std::unexpected<Error> state_not_set(const std::string& why);

// What came of each job of the state, for the results.
class JobOutcomes {
 public:
  // For each request of the set-up that has ended without stopping it. A job's last one counts.
  void take(const OperatorRequest& request, const OperatorReply& reply);
  void conclude(const FabricState& state, Ending& ending) const;

 private:
  std::map<std::string, OperatorReply> replies_;
};

// Brings a new cluster to a recorded state, by the requests that an operator would make, one at a time. It
// leaves planning paused, or a planner that has heard no traffic yet would take the circuits for idle.
class StateSetter {
 public:
  StateSetter(const Fabric& fabric, const FabricState& state, std::vector<NodeId> replicas);

  // Once the trace has a start: what to commit at `at`, in order.
  void commit_at(Time at, std::vector<OperatorRequest> requests);
  void receive(Time now, NodeId from, const OperatorReply& reply, Outbox& out);
  Time tick(Time now, Outbox& out);

  [[nodiscard]] bool finished() const { return requests_.empty(); }
  // Whether the cluster takes no request, as of the last call.
  [[nodiscard]] bool is_refused() const { return refused_; }
  [[nodiscard]] const std::optional<Error>& failure() const { return failure_; }
  [[nodiscard]] const JobOutcomes& jobs() const { return jobs_; }

 private:
  void add(decltype(OperatorRequest::body) body);
  void take_result(Time now, const OperatorReply& reply);
  void go_on();

  std::vector<NodeId> replicas_;
  bool sets_up_ = true;  // The trace has no start yet.
  bool ports_fail_;
  bool refused_ = false;
  Duration time_to_light_;
  std::optional<Time> first_asked_at_;
  std::deque<OperatorRequest> requests_;
  std::uint64_t added_ = 0;
  Time due_ = kLongAgo;
  std::optional<OperatorCall> call_;  // Of the first.
  std::optional<Error> failure_;
  JobOutcomes jobs_;
};

}  // namespace heliostat
