#include "emulation/roles/make_node.h"

#include "control/collector/collector.h"
#include "control/controller/controller.h"
#include "emulation/host/tor_host.h"
#include "emulation/switch/switch_node.h"

namespace heliostat {

Result<std::unique_ptr<Node>> make_node(const Site& site, NodeId id, const Boot& boot) {
  if (id.role == Role::kController && id.index < kMaxReplicas)
    return make_controller(site, ReplicaId(id.index), boot);
  if (id.role == Role::kCollector && id.index < site.layout.collectors) return make_collector(site, boot);
  if (id.role == Role::kSwitch && id.index < site.fabric.switch_count())
    return make_switch(site, SpineId(id.index), boot);
  if (id.role == Role::kTor && id.index < site.layout.hosts)
    return make_tor_host(site, HostId(id.index), boot);
  return bad_input("this cluster has no {}", id.name());
}

}  // namespace heliostat
