#include "control/operator/drain_view.h"

#include <map>

namespace heliostat {

nlohmann::ordered_json drain_json(const Drain& part) {
  using Json = nlohmann::ordered_json;
  // A program that knows nothing of devices must not take the whole spine for drained.
  return {{"spine", part.spine && !part.device ? Json(part.spine->value) : Json()},
          {"tor", part.tor ? Json(part.tor->value) : Json()},
          {"device", part.device ? Json(part.device->value) : Json()},
          {"name", part.name()}};
}

nlohmann::ordered_json drains_json(const std::vector<DrainView>& drains) {
  auto all = nlohmann::ordered_json::array();
  for (const DrainView& drain : drains) {
    all.push_back(drain_json(drain.part));
    all.back().update({{"done", drain.waits.empty()},
                       {"safe", drain.safe()},
                       {"waits", drain.waits.empty() ? drain.own_traffic : drain.waits}});
  }
  return all;
}

std::set<NodeId> drained_nodes(const Site& site, const std::vector<DrainView>& drains) {
  std::set<NodeId> nodes;
  std::map<HostId, std::size_t> tors_drained;
  std::map<SpineId, std::size_t> devices_drained;
  for (const DrainView& drain : drains) {
    const auto [spine, tor, device] = drain.part;
    if (spine && !tor && !device) nodes.insert(node_of(*spine));
    if (const std::optional<SpineId> own = device ? site.cabling.spine_of(*device) : std::nullopt;
        own && ++devices_drained[*own] == site.cabling.devices(*own).size())
      nodes.insert(node_of(*own));
    if (spine || !tor) continue;
    const HostId host = site.layout.host_of(*tor);
    if (++tors_drained[host] == site.layout.tors_of(host).size()) nodes.insert(node_of(host));
  }
  return nodes;
}

std::set<NodeId> nodes_safe_to_stop(const Site& site, const ControllerStatus& status) {
  std::vector<DrainView> done = status.drains;
  std::erase_if(done, [&](const DrainView& drain) { return status.leading && !drain.waits.empty(); });
  return drained_nodes(site, done);
}

}  // namespace heliostat
