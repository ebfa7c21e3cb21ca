#include "runtime/clients/present_setup.h"

#include "control/operator/forced_resume.h"
#include "runtime/clients/operator_client.h"
#include "runtime/runtime.h"

namespace heliostat {
namespace {

bool is_fenced(const Survey& survey, NodeId replica) {
  const auto* reply = survey.answer<OperatorReply>(replica);
  return reply != nullptr && reply->fenced;
}

bool is_member(const ControllerStatus& status, NodeId replica) {
  return std::ranges::count(status.replicas, ReplicaId(replica.index), &ReplicaView::id) > 0;
}

}  // namespace

Result<PresentSetup> ask_present_setup(const Cluster& cluster) {
  const std::vector<NodeId> replicas = replicas_of(cluster);
  Survey survey = status_survey(replicas);
  const std::unique_ptr<Runtime> runtime = HELIO_TRY(Runtime::create(cluster, Permission::kView));
  // This file may be older than the replica's removal.
  const auto seems_gone = [&](const ControllerStatus& status, NodeId replica) {
    return status.leading && !cluster.find(replica)->spare && !is_member(status, replica) &&
           survey.answer<OperatorReply>(replica) == nullptr;
  };
  HELIO_TRY(runtime->run(survey, [&] {
    const ControllerStatus* best = best_status(*cluster.site, replicas, survey);
    return survey.finished() ||
           (best != nullptr && best->leading && !is_fenced(survey, node_of(best->replica)) &&
            std::ranges::none_of(replicas, [&](NodeId replica) { return seems_gone(*best, replica); }));
  }));
  if (std::ranges::any_of(replicas, [&](NodeId replica) { return is_fenced(survey, replica); })) {
    survey = Survey();  // The switches must say which log stands.
    ask_before_resume(*cluster.site, replicas, survey);
    HELIO_TRY(runtime->run(survey, [&] { return survey.finished(); }));
  }
  const ControllerStatus* best = best_status(*cluster.site, replicas, survey);
  const ControllerStatus status = best != nullptr ? *best : ControllerStatus();

  std::vector<Setting> applied = settings_unlike(status.settings, list_settings(cluster.site->fabric));
  std::erase_if(applied, [](const Setting& setting) { return !changes_live(setting.name); });
  PresentSetup present{HELIO_TRY(with_settings(cluster.site->fabric, applied))};
  for (const NodeId replica : replicas) {
    if (is_member(status, replica) || !(cluster.find(replica)->spare || seems_gone(status, replica)))
      present.controllers.push_back(replica);
  }
  return present;
}

}  // namespace heliostat
