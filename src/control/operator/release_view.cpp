#include "control/operator/release_view.h"

#include "control/operator/health.h"

namespace heliostat {

std::map<NodeId, Release> releases_in(const Survey& survey) {
  std::map<NodeId, Release> releases;
  for (const NodeId node : survey.answers() | std::views::keys) {
    const auto* record = survey.answer<Record>(node);
    const auto* reply = survey.answer<OperatorReply>(node);
    if (record != nullptr && record->release) releases[node] = *record->release;
    if (reply != nullptr && reply->status && reply->status->release) releases[node] = *reply->status->release;
  }
  return releases;
}

// Once any process writes a version there is no going back, so the latest counts.
nlohmann::ordered_json releases_json(const Survey& survey) {
  using Json = nlohmann::ordered_json;
  ClusterVersion version = 0;
  std::map<std::pair<ClusterVersion, std::string>, std::vector<std::string>> nodes;
  for (const auto& [node, release] : releases_in(survey)) {
    version = std::max(version, release.written);
    nodes[{release.newest, release.name}].push_back(node.name());
  }
  Json releases = Json::array();
  for (const auto& [release, names] : nodes) {
    // A large cluster has thousands, which matter only while they differ.
    releases.push_back({{"release", release.second},
                        {"newest_cluster_version", release.first},
                        {"processes", names.size()},
                        {"nodes", nodes.size() > 1 ? Json(names) : Json()}});
  }
  return {{"cluster_version", nodes.empty() ? Json() : Json(version)}, {"releases", std::move(releases)}};
}

std::string upgrade_note(const nlohmann::ordered_json& status) {
  const auto& releases = status.at("releases");
  if (releases.size() > 1) {
    std::vector<std::string> each;
    for (const auto& release : releases) {
      each.push_back(fmt::format("{} on {}", release.at("release").get<std::string>(),
                                 first_names(release.at("nodes"), 2)));
    }
    return fmt::format(
        "Releases are mixed: {}. Install one on every machine, and run `heliostat cluster restart`",
        fmt::join(each, "; "));
  }
  if (releases.empty() || releases.front().at("newest_cluster_version") == status.at("cluster_version"))
    return "";
  return fmt::format("The upgrade to {} can still be undone. `heliostat cluster finalize` completes it",
                     releases.front().at("release").get<std::string>());
}

}  // namespace heliostat
