#include "runtime/clients/present_setup.h"

#include "runtime/clients/operator_client.h"
#include "runtime/runtime.h"

namespace heliostat {
namespace {

const ControllerStatus* best_informed(const Survey& survey, std::span<const NodeId> replicas) {
  const auto rank = [](const ControllerStatus& status) {
    return std::tuple(status.term, status.leading, status.epoch);
  };
  const ControllerStatus* best = nullptr;
  for (const NodeId replica : replicas) {
    const auto* reply = survey.answer<OperatorReply>(replica);
    if (reply != nullptr && reply->status && (best == nullptr || rank(*reply->status) > rank(*best)))
      best = &*reply->status;
  }
  return best;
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
    const ControllerStatus* best = best_informed(survey, replicas);
    return survey.finished() ||
           (best != nullptr && best->leading &&
            std::ranges::none_of(replicas, [&](NodeId replica) { return seems_gone(*best, replica); }));
  }));
  const ControllerStatus* best = best_informed(survey, replicas);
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
