#pragma once

#include "control/controller/live/rollout.h"
#include "control/controller/requests/drain_watch.h"
#include "control/controller/requests/open_requests.h"
#include "control/controller/reservations/reservation_keeper.h"

namespace heliostat {

// The unheld requests of earlier leaders, as if their clients had just left.
OpenRequests inherited_requests(const CommittedState& state);

// The one place that says how a request ends once it has committed. A request for circuits is done when each
// of them is lit at one moment, and no stage that was planned before it can still move one. A drain is done
// when DrainWatch calls its parts clear, as `status` does. Either is replaced if a later request undoes it
// first.
class RequestWatch {
 public:
  // The arguments outlive this.
  RequestWatch(const CommittedState& state, const SwitchLinks& switches, const Rollout& rollout,
               const DrainWatch& drains, const ReservationKeeper& jobs, Proposer& proposer)
      : state_(state),
        switches_(switches),
        rollout_(rollout),
        drains_(drains),
        jobs_(jobs),
        proposer_(proposer) {}

  // Call before the request gives up its schedule to the log.
  void note_ports(OpenRequest& open) const;
  // The final answer, or nothing if the request goes on.
  std::optional<OperatorReply> outcome(Time now, OpenRequest& open);

 private:
  enum class PortState { kHeld, kWaiting, kUndone, kMovedByPlanner };
  struct PortCounts {
    std::size_t waiting = 0;
    std::size_t undone = 0;
    std::size_t moved = 0;
  };

  [[nodiscard]] std::optional<OperatorReply> await_drain(RequestId id, const SetDrained& change) const;
  std::optional<OperatorReply> await_job(Time now, OpenRequest& open) const;
  std::optional<OperatorReply> await_wiring(Time now, OpenRequest& open) const;
  [[nodiscard]] bool is_rolled_out(const OperatorRequest& request) const;
  void note_moves(OpenRequest& open) const;
  PortCounts count_ports(OpenRequest& open) const;
  [[nodiscard]] PortState state_of(const OpenRequest& open, const Change& port) const;
  [[nodiscard]] bool planner_may_move(const OpenRequest& open, const Change& port) const;
  // Nothing while a switch that can make its moves has some left. Then what to say of those that cannot.
  [[nodiscard]] std::optional<std::vector<std::string>> await_moves(Time now, OpenRequest& open) const;
  [[nodiscard]] OperatorReply undone(RequestId id) const;

  const CommittedState& state_;
  const SwitchLinks& switches_;
  const Rollout& rollout_;
  const DrainWatch& drains_;
  const ReservationKeeper& jobs_;
  Proposer& proposer_;
};

}  // namespace heliostat
