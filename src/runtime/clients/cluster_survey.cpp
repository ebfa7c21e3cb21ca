#include "runtime/clients/cluster_survey.h"

#include "control/operator/drain_view.h"
#include "control/operator/views.h"
#include "runtime/clients/operator_client.h"
#include "runtime/runtime.h"

namespace heliostat {
namespace {

using Outcomes = std::map<NodeId, std::optional<Message>>;

// Conducts the survey with a question to each collector added. Returns the hosts' records that they gathered.
Result<Outcomes> ask_collectors(const Layout& layout, std::optional<Duration> drops_ago, Runtime& runtime,
                                Survey& survey) {
  for (std::uint32_t index = 0; index < layout.collectors; ++index)
    survey.ask({Role::kCollector, index}, RecordRequest{.of_hosts = true, .drops_ago = drops_ago});
  HELIO_TRY(runtime.run(survey, [&] { return survey.finished(); }));
  Outcomes records;
  for (const auto& [node, answer] : survey.answers()) {
    const auto* found = std::get_if<HostRecords>(&answer);
    if (found == nullptr) continue;
    for (const auto& [host, record] : found->hosts) records.emplace(node_of(host), record);
  }
  return records;
}

// The hosts that need not or cannot be dialled, with the answers of those that a collector hears.
Result<Outcomes> hosts_not_to_dial(const Cluster& cluster, Runtime& runtime) {
  const Site& site = *cluster.site;
  const std::vector<NodeId> replicas = replicas_of(cluster);
  Survey survey = status_survey(replicas);
  Outcomes settled = HELIO_TRY(ask_collectors(site.layout, 0s, runtime, survey));
  const ControllerStatus* best = best_status(site, replicas, survey);
  const std::set<NodeId> may_be_off = best != nullptr ? nodes_safe_to_stop(site, *best) : std::set<NodeId>();
  for (const HostId host : site.layout.all_hosts()) {
    const NodeId node = node_of(host);
    if (may_be_off.contains(node) || cluster.find(node) == nullptr) settled.emplace(node, std::nullopt);
  }
  return settled;
}

}  // namespace

Result<> conduct_among_hosts(const Cluster& cluster, Survey& survey) {
  std::vector<NodeId> unlisted;
  std::optional<Duration> drops_ago;
  for (const auto& [host, question] : survey.unanswered()) {
    if (cluster.find(host) == nullptr) unlisted.push_back(host);
    if (const auto* request = std::get_if<RecordRequest>(&question)) drops_ago = request->drops_ago;
  }
  const std::unique_ptr<Runtime> runtime = HELIO_TRY(Runtime::create(cluster, Permission::kView));
  HELIO_TRY(conduct(cluster, survey, *runtime));
  if (unlisted.empty()) return {};
  Survey collectors;
  Outcomes records = HELIO_TRY(ask_collectors(cluster.site->layout, drops_ago, *runtime, collectors));
  for (const NodeId host : unlisted) survey.add_outcome(host, std::move(records[host]));
  return {};
}

Result<Survey> survey_cluster(const Cluster& cluster) {
  const std::unique_ptr<Runtime> runtime = HELIO_TRY(Runtime::create(cluster, Permission::kView));
  Outcomes settled;
  if (cluster.has_many_boxes()) settled = HELIO_TRY(hosts_not_to_dial(cluster, *runtime));
  std::vector<NodeId> dialled = all_nodes_of(cluster);
  std::erase_if(dialled, [&](NodeId node) { return settled.contains(node); });
  Survey survey = status_survey(dialled);
  HELIO_TRY(conduct(cluster, survey, *runtime));
  for (auto& [host, answer] : settled) survey.add_outcome(host, std::move(answer));
  return survey;
}

}  // namespace heliostat
