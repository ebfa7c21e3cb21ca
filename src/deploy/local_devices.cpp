#include "deploy/local_devices.h"

#include "deploy/core_plan.h"
#include "drivers/gnmi/devices_file.h"

namespace heliostat {

Result<LocalDevices> LocalDevices::start(const Cluster& cluster, int log) {
  const auto spines = cluster.site->fabric.spines(SpineKind::kDemandAware);
  LocalDevices devices;
  std::map<SpineId, Address> addresses;
  std::string entries;
  for (const SpineId spine : spines) {
    addresses[spine] = {std::string(kLoopback), devices.ports_.emplace_back(HELIO_TRY(reserve_port())).port};
    entries += fmt::format("  {{ spine = {}, address = \"{}\" }},\n", spine, addresses[spine].text());
  }
  HELIO_TRY(replace_whole_file(cluster.folder / kDevicesFileName,
                               fmt::format("version = 1\ndevice = [\n{}]\n", entries), kPublicFile));
  const std::vector<int> all_cores = allowed_cores();
  for (const auto& [spine, address] : addresses) {
    keep_to_cores(
        cores_for(cluster, node_of(spine), all_cores).loop);  // The device inherits its agent's core.
    Result<ChildProcess> device = ChildProcess::start(
        {own_program(), "device", "--listen", address.text(), "--seed", std::to_string(spine.value),
         "--fabric", cluster.folder / Cluster::kFabricFileName},
        log);
    keep_to_cores(all_cores);
    devices.processes_.push_back(HELIO_TRY(std::move(device)));
  }
  return devices;
}

}  // namespace heliostat
