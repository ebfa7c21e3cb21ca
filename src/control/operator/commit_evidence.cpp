#include "control/operator/commit_evidence.h"

#include <algorithm>
#include <ranges>

namespace heliostat {

void CommitEvidence::take_status(const OperatorReply& reply) {
  const ControllerStatus& status = *reply.status;
  last_resume_ = std::max(last_resume_, status.origin.resumed_at);
  if (!reply.remembered) return;
  const Token term = status.last_entry.term;
  memories_[status.replica] = {term, status.origin, generation_of(status.term) > generation_of(term)};
  witnesses_ = reply.witnesses;
}

void CommitEvidence::take_record(NodeId spine, const Record& record) {
  if (asked_at_ && record.asked_at == asked_at_ && !record.blank)
    obeyed_[spine] = {record.term, record.origin};
}

void CommitEvidence::ask_switches(Time asked_at, Outbox& out) {
  asked_at_ = asked_at;
  for (const SpineId spine : witnesses_)
    out.send(node_of(spine), RecordRequest{.events = false, .asked_at = asked_at});
}

bool CommitEvidence::proven() const {
  return std::ranges::any_of(memories_ | std::views::values, [&](const LogName& log) {
    const auto obeys = [&](const LogName& held) {
      // A switch that has had no leader may have lost its folder, and with it a later generation.
      return held.term != Token() && generation_of(held.term) == generation_of(log.term) &&
             held.origin.branch == log.origin.branch &&
             !held.origin.rules_out(held.term, log.origin, log.term);
    };
    return !log.left_behind && log.origin.resumed_at == last_resume_ &&
           std::cmp_greater_equal(std::ranges::count_if(obeyed_ | std::views::values, obeys),
                                  switches_needed(witnesses_.size(), log.term));
  });
}

}  // namespace heliostat
