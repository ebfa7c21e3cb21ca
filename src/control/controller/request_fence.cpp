#include "control/controller/request_fence.h"

#include "control/controller/request_kinds.h"

namespace heliostat {

std::optional<Result<>> confirm_leader(Time now, const Raft& raft, const SwitchLinks& switches,
                                       SwitchQuorum& quorum, OpenRequest& open, bool repeat) {
  if (!open.round) open.round = quorum.start_round(now);
  std::optional<Result<>> accepted = quorum.outcome(now, *open.round);
  if (!raft.confirmed(open.ticket) || !switches.checked(now) || !accepted) return std::nullopt;
  // The log can be read, and the cluster mended, while the switches are merely silent.
  const bool writes = steers_circuits(open.request) || restates_wiring(open.request);
  if ((writes && !repeat) || quorum.outranked_by() != Token()) return accepted;
  return Result<>();
}

}  // namespace heliostat
