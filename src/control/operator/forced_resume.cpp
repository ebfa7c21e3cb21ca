#include "control/operator/forced_resume.h"

#include <algorithm>

#include "protocol/generation.h"

namespace heliostat {
namespace {

std::vector<const OperatorReply*> statuses_of(std::span<const NodeId> replicas, const Survey& survey) {
  std::vector<const OperatorReply*> replies;
  for (const NodeId replica : replicas) {
    const auto* reply = survey.answer<OperatorReply>(replica);
    if (reply != nullptr && reply->status) replies.push_back(reply);
  }
  return replies;
}

// A replica that has a leader comes before others of its generation, so that it can refuse. But whatever
// voters did after they had been replaced counts for nothing.
const ControllerStatus& with_best_log(const std::vector<const OperatorReply*>& replies) {
  const auto generation = [](const OperatorReply* reply) {
    return generation_of(reply->status->last_entry.term);
  };
  const auto rank = [&](const OperatorReply* reply) {
    const ControllerStatus& status = *reply->status;
    const bool given_up = std::ranges::any_of(replies, [&](const OperatorReply* other) {
      return other->status->origin.has_replaced(status.origin);
    });
    const bool replaced = std::ranges::any_of(replies, [&](const OperatorReply* other) {
      return generation(other) == generation(reply) &&
             other->status->origin.voter_changes >
                 status.origin.voter_changes + (other->status->voters_changing ? 1 : 0);
    });
    const bool votes = std::ranges::any_of(
        status.replicas, [&](const ReplicaView& view) { return view.id == status.replica && view.voter; });
    return std::tuple(!given_up, generation(reply), !replaced, status.leading, reply->leader.has_value(),
                      status.last_entry, votes);
  };
  return *(*std::ranges::max_element(replies, {}, rank))->status;
}

// Once most switches obey the generation of a replica that answers, no earlier one and no rival has served
// since. Unlike the dates of resumes, that rests on no clock.
std::vector<const OperatorReply*> without_shut_out(std::vector<const OperatorReply*> replies,
                                                   const Site& site, const Survey& survey) {
  const auto most_obey = [&](const OperatorReply* reply) {
    std::size_t obeying = 0;
    for (const SpineId spine : site.fabric.spines(SpineKind::kDemandAware)) {
      const auto* record = survey.answer<Record>(node_of(spine));
      if (record != nullptr && generation_of(record->term) == generation_of(reply->status->last_entry.term))
        ++obeying;
    }
    return 2 * obeying > site.fabric.demand_aware.spines;
  };
  const auto obeyed = std::ranges::find_if(replies, most_obey);
  if (obeyed == replies.end()) return replies;
  const Token held = (*obeyed)->status->last_entry.term;
  std::erase_if(replies, [&](const OperatorReply* reply) {
    const Token last = reply->status->last_entry.term;
    return generation_of(last) < generation_of(held) || are_rivals(last, held);
  });
  return replies;
}

}  // namespace

void ask_before_resume(const Site& site, std::span<const NodeId> replicas, Survey& survey) {
  for (const NodeId replica : replicas) survey.ask(replica, OperatorRequest{.body = ShowStatus{}});
  for (const SpineId spine : site.fabric.spines(SpineKind::kDemandAware))
    survey.ask(node_of(spine), RecordRequest{.events = false});
}

Result<PlannedResume> plan_resume(const Site& site, std::span<const NodeId> replicas, ReplicaSet started,
                                  const std::vector<ReplicaId>& gone, const Survey& survey) {
  const std::vector<const OperatorReply*> replies = statuses_of(replicas, survey);
  if (replies.empty()) return failed("no controller replica answers");
  ReplicaSet unaccounted = started;
  for (const ReplicaId id : gone) unaccounted = unaccounted - ReplicaSet::of(id);
  Token known;
  Time after;
  for (const OperatorReply* reply : replies) {
    const ControllerStatus& status = *reply->status;
    if (std::ranges::count(gone, status.replica) > 0) {
      return failed("replica {} is not gone: it has just answered. {}", status.replica,
                    reply->leader ? "It has a leader, so nothing needs forcing unless you switch it off"
                                  : "Switch it off, or leave it out");
    }
    unaccounted = unaccounted - ReplicaSet::of(status.replica);
    known = std::max(known, status.term);
    after = std::max(after, status.origin.resumed_at);
  }
  const ControllerStatus& best = with_best_log(without_shut_out(replies, site, survey));
  if (!unaccounted.empty() && !best.leading) {
    auto silent = unaccounted.ids();
    return failed(
        "controller {0} does not answer, and may hold writes that the rest lack. Start it; or if it is gone "
        "for "
        "good, add {0} to the command",
        *silent.begin());
  }
  Token above = known;
  for (const SpineId spine : site.fabric.spines(SpineKind::kDemandAware)) {
    const auto* record = survey.answer<Record>(node_of(spine));
    if (record == nullptr || !is_credible(record->term, known)) continue;
    above = std::max(above, record->term);
    after = std::max(after, record->resumed_at);
  }
  return PlannedResume{node_of(best.replica), {gone, above, after}};
}

std::string why_resume_is_needed(std::span<const NodeId> replicas, const Survey& survey) {
  const std::vector<const OperatorReply*> replies = statuses_of(replicas, survey);
  if (replies.empty()) return "";
  const std::string& refusal = with_best_log(replies).refusal;
  // One that says what to start may only be early.
  const bool waits = refusal.contains("Start or reconnect");
  return refusal.contains("different histories") || (refusal.contains("force-resume") && !waits) ? refusal
                                                                                                 : "";
}

}  // namespace heliostat
