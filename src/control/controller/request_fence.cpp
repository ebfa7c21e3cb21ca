#include "control/controller/request_fence.h"

#include "control/controller/request_kinds.h"

namespace heliostat {

std::optional<Result<>> confirm_leader(Time now, const Raft& raft, const SwitchLinks& switches,
                                       SwitchQuorum& quorum, OpenRequest& open, bool repeat) {
  if (!open.round) open.round = quorum.start_round(now);
  std::optional<Result<>> accepted = quorum.outcome(now, *open.round);
  if (!raft.confirmed(open.ticket) || !switches.checked(now) || !accepted) return std::nullopt;
  if (*accepted || quorum.outranked_by() != Token()) return accepted;
  // The log can still be read while the switches are merely silent, if no member has gone another way.
  const bool reads = repeat || only_reads(open.request);
  return reads && raft.confirmed_by_all(open.ticket) ? Result<>() : accepted;
}

bool may_be_superseded(Time now, const Raft& raft, const SwitchQuorum& quorum) {
  if (quorum.accepted(now)) return false;
  return quorum.outranked_by() != Token() || quorum.refusal(now).empty() ||
         !std::ranges::all_of(raft.members(), &MemberView::heard);
}

}  // namespace heliostat
