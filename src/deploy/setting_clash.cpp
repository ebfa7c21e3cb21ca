#include "deploy/setting_clash.h"

#include "runtime/clients/operator_client.h"

namespace heliostat {
namespace {

// The command's own folder may be a copy, so it counts only if no controller answers.
Result<> ask_for_next_settings(const Cluster& cluster, const std::vector<NodeId>& nodes,
                               SettingClash& clash) {
  constexpr Duration kTimeToLoad = 10s;
  Survey survey(kTimeToLoad);
  for (const NodeId id : nodes) survey.ask(id, RecordRequest{.events = false, .next_start = true});
  HELIO_TRY(conduct(cluster, survey));
  clash.next = JointSettings::of(cluster.site->fabric);
  std::map<NodeId, JointSettings> controllers;  // Any of them may come to lead.
  for (const NodeId id : nodes) {
    const auto* record = survey.answer<Record>(id);
    if (record != nullptr && record->joint && id.role == Role::kController) controllers[id] = *record->joint;
  }
  if (!controllers.empty()) clash.next = controllers.begin()->second;
  for (const NodeId id : nodes) {
    const auto* record = survey.answer<Record>(id);
    if (record != nullptr && !record->faults.empty()) clash.cannot_return[id] = record->faults.front();
    if (record == nullptr || !record->joint) continue;
    for (const auto& [controller, settings] : controllers) {
      if (const std::string_view keys = clashing_keys(settings, *record->joint); !keys.empty())
        clash.disagreement =
            fmt::format("the fabric files of {} and {} differ in {}", controller.name(), id.name(), keys);
    }
  }
  return {};
}

}  // namespace

Result<SettingClash> find_setting_clash(const Cluster& cluster, const std::vector<NodeId>& nodes) {
  Survey survey;
  for (const NodeId id : nodes) survey.ask(id, RecordRequest{.events = false});
  HELIO_TRY(conduct(cluster, survey));
  SettingClash clash{.idle = !cluster.site->real_tors};
  std::vector<NodeId> running = nodes;
  std::erase_if(running, [&](NodeId id) { return survey.answer<Record>(id) == nullptr; });
  HELIO_TRY(ask_for_next_settings(cluster, running, clash));
  const JointSettings& next = clash.next;
  for (const NodeId id : nodes) {
    const auto* record = survey.answer<Record>(id);
    if (record == nullptr || !record->joint) continue;
    if (record->recent.delivered != ByteCounter() || record->held > Bytes()) clash.idle = false;
    clash.rewires |= id.role == Role::kController &&
                     (record->joint->wiring != next.wiring || record->joint->duplex != next.duplex);
    if (const std::string_view keys = clashing_keys(next, *record->joint); !keys.empty()) {
      clash.nodes.push_back(id);
      clash.keys = keys;
    }
  }
  return clash;
}

}  // namespace heliostat
