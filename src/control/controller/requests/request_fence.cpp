#include "control/controller/requests/request_fence.h"

#include "protocol/request_kinds.h"

namespace heliostat {

std::optional<Result<>> confirm_leader(Time now, const Raft& raft, const SwitchLinks& switches,
                                       SwitchQuorum& quorum, OpenRequest& open, bool repeat) {
  if (!open.round) open.round = quorum.start_round(now);
  std::optional<Result<>> accepted = quorum.outcome(now, *open.round);
  if (!raft.confirmed(open.ticket) || !switches.checked(now) || !accepted) return std::nullopt;
  if (*accepted || quorum.outranked_by() != Token() || quorum.later_generation_has_served()) return accepted;
  // The log can still be read while the switches are merely silent, if no member has gone another way.
  const bool reads = repeat || only_reads(open.request);
  return reads && raft.confirmed_by_all(open.ticket) ? Result<>() : accepted;
}

bool may_be_superseded(Time now, const Raft& raft, const SwitchQuorum& quorum) {
  if (quorum.accepted(now)) return false;
  return quorum.outranked_by() != Token() || quorum.refusal(now).empty() ||
         !std::ranges::all_of(raft.members(), &MemberView::heard);
}

void ResumeFinisher::advance(Time now, Raft& raft, const SwitchQuorum& quorum) {
  if (finished_ == raft.log_id() || !quorum.superseded(now) || !quorum.refused_only_for_replaced_logs())
    return;
  const auto missing = [](const MemberView& member) { return member.voter && !member.heard; };
  if (std::ranges::any_of(raft.members(), missing)) return;  // The election needs every voter.
  // It keeps the operator's date, so that a later resume still outranks it.
  const Origin origin = raft.origin();
  if (raft.force_resume({}, quorum.outranked_by(), origin.resumed_at, quorum.heard_by(origin.resume)))
    finished_ = raft.log_id();
}

}  // namespace heliostat
