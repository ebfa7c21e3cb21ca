#include "runtime/clients/fabric_request.h"

#include "fabric/fabric_file.h"
#include "runtime/cluster/equipment_files.h"

namespace heliostat {

Result<ApplyFabric> fabric_request(const Cluster& cluster, const NextFabric& file) {
  const Fabric& next = file.fabric;
  ApplyFabric request{.settings = list_settings(next), .keeps_size = file.keeps_size};
  if (next.tors <= cluster.site->fabric.tors) return request;
  if (std::error_code ignored; cluster.site->layout.first_switch > 0 ||
                               exists(cluster.folder / kTorsFileName, ignored) ||
                               exists(cluster.folder / kDevicesFileName, ignored))
    return bad_input("nothing was applied: only emulated ToRs can be added, on emulated switches");
  if (!next.statics.matchings.empty() || !next.rotors.matchings.empty()) request.fabric_file = to_toml(next);
  return request;
}

}  // namespace heliostat
