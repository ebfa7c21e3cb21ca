#include "deploy/setting_clash.h"

#include "runtime/clients/operator_client.h"

namespace heliostat {

Result<SettingClash> find_setting_clash(const Cluster& cluster, const std::vector<NodeId>& nodes) {
  Survey survey;
  for (const NodeId id : nodes) survey.ask(id, RecordRequest{.events = false});
  HELIO_TRY(conduct(cluster, survey));
  const JointSettings next = JointSettings::of(cluster.site->fabric);
  SettingClash clash{.idle = !cluster.site->real_tors};
  for (const NodeId id : nodes) {
    const auto* record = survey.answer<Record>(id);
    if (record == nullptr || !record->joint) continue;
    if (record->recent.delivered != ByteCounter() || record->held > Bytes()) clash.idle = false;
    if (const std::string_view keys = clashing_keys(next, *record->joint); !keys.empty()) {
      clash.nodes.push_back(id);
      clash.keys = keys;
    }
  }
  return clash;
}

}  // namespace heliostat
