#include "deploy/local_devices.h"

#include "drivers/gnmi/devices_file.h"

namespace heliostat {

Result<LocalDevices> LocalDevices::start(const Cluster& cluster, int log) {
  LocalDevices devices;
  std::string entries;
  for (const SpineId spine : cluster.site->fabric.spines(SpineKind::kDemandAware)) {
    const Address address{std::string(kLoopback),
                          devices.ports_.emplace_back(HELIO_TRY(reserve_port())).port};
    const std::vector<std::string> command{own_program(), "device",
                                           "--listen",    address.text(),
                                           "--seed",      std::to_string(spine.value),
                                           "--fabric",    cluster.folder / Cluster::kFabricFileName};
    devices.processes_.push_back(HELIO_TRY(ChildProcess::start(command, log)));
    entries += fmt::format("  {{ spine = {}, address = \"{}\" }},\n", spine, address.text());
  }
  HELIO_TRY(replace_whole_file(cluster.folder / kDevicesFileName,
                               fmt::format("version = 1\ndevice = [\n{}]\n", entries), kPublicFile));
  return devices;
}

}  // namespace heliostat
