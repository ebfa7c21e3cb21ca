#include "runtime/clients/cluster_survey.h"

#include "control/operator/views.h"
#include "runtime/clients/operator_client.h"
#include "runtime/runtime.h"

namespace heliostat {
namespace {

// Of the hosts that no collector hears, although all collectors answer. Those are nearly always switched off,
// and a sample shows a cause that they share, such as another version.
constexpr std::size_t kMostUnheardHostsDialled = 128;

// With the hosts' records, as each collector has gathered them.
Result<Survey> ask_collectors(const Layout& layout, std::optional<Duration> drops_ago, Runtime& runtime,
                              std::map<NodeId, std::optional<Message>>& records) {
  Survey collectors;
  for (std::uint32_t index = 0; index < layout.collectors; ++index)
    collectors.ask({Role::kCollector, index}, RecordRequest{.of_hosts = true, .drops_ago = drops_ago});
  HELIO_TRY(runtime.run(collectors, [&] { return collectors.finished(); }));
  for (const auto& [collector, answer] : collectors.answers()) {
    const auto* found = std::get_if<HostRecords>(&answer);
    if (found == nullptr) continue;
    for (const auto& [host, record] : found->hosts) records.emplace(node_of(host), record);
  }
  return collectors;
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
  std::map<NodeId, std::optional<Message>> records;
  HELIO_TRY(ask_collectors(cluster.site->layout, drops_ago, *runtime, records));
  for (const NodeId host : unlisted) survey.add_outcome(host, std::move(records[host]));
  return {};
}

Result<Survey> survey_cluster(const Cluster& cluster) {
  const std::unique_ptr<Runtime> runtime = HELIO_TRY(Runtime::create(cluster, Permission::kView));
  const Layout& layout = cluster.site->layout;
  std::map<NodeId, std::optional<Message>> settled;  // Hosts that are not dialled, with their answers.
  if (cluster.has_many_boxes()) {
    const Survey collectors = HELIO_TRY(ask_collectors(layout, 0s, *runtime, settled));
    std::size_t dials_left = collectors.silent().empty() ? kMostUnheardHostsDialled : layout.hosts;
    for (const HostId host : layout.all_hosts()) {
      if (settled.contains(node_of(host))) continue;
      if (dials_left > 0 && cluster.find(node_of(host)) != nullptr) {
        --dials_left;
      } else {
        settled.emplace(node_of(host), std::nullopt);
      }
    }
  }
  std::vector<NodeId> dialled = all_nodes_of(cluster);
  std::erase_if(dialled, [&](NodeId node) { return settled.contains(node); });
  Survey survey = status_survey(dialled);
  HELIO_TRY(conduct(cluster, survey, *runtime));
  for (auto& [host, answer] : settled) survey.add_outcome(host, std::move(answer));
  return survey;
}

}  // namespace heliostat
