#include "deploy/local_devices.h"

#include <csignal>

#include "deploy/core_plan.h"
#include "drivers/gnmi/devices_file.h"
#include "runtime/cluster/credentials.h"

namespace heliostat {

Result<LocalDevices> LocalDevices::start(const Cluster& cluster, int log) {
  const Site& site = *cluster.site;
  LocalDevices made;
  std::string entries;
  std::map<SpineId, std::vector<std::string>> commands;
  for (const SpineId spine : site.fabric.spines(SpineKind::kDemandAware)) {
    const auto ids = site.cabling.devices(spine);
    const std::size_t seed = site.fabric.first_spine(SpineKind::kDemandAware) + ids.front().value;
    std::vector<std::string>& command =
        commands[spine] = {own_program(),        "device",   "--seed",
                           std::to_string(seed), "--fabric", cluster.folder / Cluster::kFabricFileName};
    std::string tls;
    if (!cluster.local_sockets) {
      // The agent's own credential serves for both ends, so the run needs no second authority.
      const std::string authority = absolute(authority_file(cluster.credentials()));
      const std::string own = absolute(identity_file(cluster.credentials(), node_of(spine)));
      command.insert(command.end(), {"--ca", authority, "--cert", own, "--key", own});
      const auto in_folder = [&](const std::string& path) {
        return std::filesystem::relative(path, cluster.folder).string();
      };
      tls = fmt::format(R"(, ca = "{0}", cert = "{1}", key = "{1}", server_name = "localhost")",
                        in_folder(authority), in_folder(own));
    }
    for (std::size_t place = 0; const DeviceId id : ids) {
      const Device& device = made.devices_[id] = {spine, place++, HELIO_TRY(reserve_port())};
      const std::string address = Address{std::string(kLoopback), device.port.port}.text();
      entries += fmt::format("  {{ device = {}, address = \"{}\"{} }},\n", id, address, tls);
      command.insert(command.end(), {"--listen", address});
    }
  }
  HELIO_TRY(replace_whole_file(cluster.folder / kDevicesFileName,
                               fmt::format("version = 1\ndevice = [\n{}]\n", entries), kPublicFile));
  const std::vector<int> all_cores = allowed_cores();
  for (const auto& [spine, command] : commands) {
    keep_to_cores(cores_for(cluster, node_of(spine), all_cores).devices);  // The child inherits them.
    Result<ChildProcess> process = ChildProcess::start(command, log);
    keep_to_cores(all_cores);
    made.racks_[spine] = HELIO_TRY(std::move(process));
  }
  return made;
}

Result<> LocalDevices::inject(DeviceId id, RackFault fault) {
  const Device& device = devices_.at(id);
  ChildProcess& rack = racks_.at(device.spine);
  rack.reap();
  if (rack.pid() == 0) return failed("the process of spine {}'s devices has ended", device.spine);
  const sigval order{.sival_int = RackFaultOrder{device.place, fault}.value()};
  if (sigqueue(rack.pid(), RackFaultOrder::signal(), order) == 0) return {};
  return system_failure("signal", fmt::format("device {}", id));
}

}  // namespace heliostat
