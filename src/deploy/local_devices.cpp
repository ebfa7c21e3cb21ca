#include "deploy/local_devices.h"

#include <csignal>

#include "deploy/core_plan.h"
#include "drivers/gnmi/devices_file.h"

namespace heliostat {

Result<LocalDevices> LocalDevices::start(const Cluster& cluster, int log) {
  LocalDevices made(cluster, log);
  std::string entries;
  for (const SpineId spine : cluster.site->fabric.spines(SpineKind::kDemandAware)) {
    for (const DeviceId id : cluster.site->cabling.devices(spine)) {
      const Device& device = made.devices_[id] = {spine, HELIO_TRY(reserve_port())};
      entries += fmt::format("  {{ device = {}, address = \"{}\" }},\n", id, device.address());
    }
  }
  HELIO_TRY(replace_whole_file(cluster.folder / kDevicesFileName,
                               fmt::format("version = 1\ndevice = [\n{}]\n", entries), kPublicFile));
  for (const auto& [id, device] : made.devices_) HELIO_TRY(made.power_on(id));
  return made;
}

void LocalDevices::power_off(DeviceId id) {
  Device& device = devices_.at(id);
  device.process.signal(SIGKILL);
  device.killed = true;
}

Result<> LocalDevices::power_on(DeviceId id) {
  Device& device = devices_.at(id);
  if (std::exchange(device.killed, false)) device.process = ChildProcess();
  device.process.reap();
  if (device.process.pid() != 0) {
    for (const int signal : {SIGCONT, SIGRTMIN}) device.process.signal(signal);
    return {};
  }
  const Site& site = *cluster_->site;
  const std::vector<int> all_cores = allowed_cores();
  // A spine's only device inherits its agent's core. Several would crowd it.
  if (site.cabling.plain()) keep_to_cores(cores_for(*cluster_, node_of(device.spine), all_cores).loop);
  Result<ChildProcess> process =
      ChildProcess::start({own_program(), "device", "--listen", device.address(), "--seed",
                           std::to_string(site.fabric.first_spine(SpineKind::kDemandAware) + id.value),
                           "--fabric", cluster_->folder / Cluster::kFabricFileName},
                          log_);
  keep_to_cores(all_cores);
  device.process = HELIO_TRY(std::move(process));
  return {};
}

void LocalDevices::set_frozen(DeviceId device, bool frozen) const {
  devices_.at(device).process.signal(frozen ? SIGSTOP : SIGCONT);
}

}  // namespace heliostat
