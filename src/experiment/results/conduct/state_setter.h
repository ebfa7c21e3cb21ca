#pragma once

#include <deque>

#include "control/operator/operator_call.h"
#include "fabric/fabric_state.h"

namespace heliostat {

// In order. Each must be done before the next is made.
std::vector<OperatorRequest> requests_that_set(const Fabric& fabric, const FabricState& state);
std::unexpected<Error> state_not_set(const std::string& why);

// Brings a new cluster to a recorded state, by the requests that an operator would make, one at a time. It
// leaves planning paused, or a planner that has heard no traffic yet would take the circuits for idle.
class StateSetter {
 public:
  StateSetter(const Fabric& fabric, const FabricState& state, std::vector<NodeId> replicas);

  void resume_at(Time at);
  void receive(Time now, NodeId from, const OperatorReply& reply, Outbox& out);
  Time tick(Time now, Outbox& out);

  [[nodiscard]] bool finished() const { return requests_.empty(); }
  [[nodiscard]] const std::optional<Error>& failure() const { return failure_; }

 private:
  void add(decltype(OperatorRequest::body) body);

  std::vector<NodeId> replicas_;
  std::deque<OperatorRequest> requests_;
  std::uint64_t added_ = 0;
  Time due_ = kLongAgo;
  std::optional<OperatorCall> call_;  // Of the first.
  std::optional<Error> failure_;
};

}  // namespace heliostat
