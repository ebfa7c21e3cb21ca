#include "deploy/equipment_checks.h"

#include <map>

#include "drivers/gnmi/devices_file.h"
#include "drivers/tors_file.h"
#include "fabric/rack_classes.h"

namespace heliostat {
namespace {

// A cluster that has no devices file yet may still be given one.
Result<> check_devices_listed(const Cluster& cluster, const std::filesystem::path& file) {
  const Site& site = *cluster.site;
  const auto listed = HELIO_TRY(load_devices(file, site.fabric, site.cabling));
  if (std::error_code ignored; cluster.emulates_equipment() || !exists(file, ignored)) return {};
  for (const SpineId spine : site.fabric.spines(SpineKind::kDemandAware)) {
    for (const DeviceId id : site.cabling.devices(spine)) {
      if (!listed.contains(id)) return std::unexpected(unlisted_device(file, site.cabling, id));
    }
  }
  return {};
}

// ToRs on different machines may well use one name.
Result<> check_sockets_differ(const Cluster& cluster, const std::filesystem::path& file) {
  const RealTors tors = HELIO_TRY(load_tors(file, *cluster.site));
  std::map<std::pair<std::string, std::filesystem::path>, TorId> owners;
  for (const TorId tor : tors.ids()) {
    const Member* member = cluster.find(node_of(cluster.site->layout.host_of(tor)));
    if (tors[tor].socket.empty() || member == nullptr) continue;
    const std::string& machine = member->address.host;
    const TorId first = owners.try_emplace({machine, tors[tor].socket.lexically_normal()}, tor).first->second;
    if (first != tor)
      return bad_input("{}: ToRs {} and {} are both on {}, so each needs a socket of its own", file.string(),
                       first, tor, machine);
  }
  return {};
}

const std::string& name_of_port(const DeviceSettings& device, DevicePort port, bool is_output) {
  return device.name_of({.tor = TorId(port.port - device.numbering.first), .receives = is_output});
}

// Empty for a ToR with an outside agent.
std::string interface_on(const Fabric& fabric, const RealTors& tors, TorId tor, SpineId spine) {
  const std::vector<SpineId> spines = demand_aware_spines_of(fabric, tor);
  const auto place = static_cast<std::size_t>(std::ranges::find(spines, spine) - spines.begin());
  return tors[tor].socket.empty() ? tors[tor].circuit_interfaces.at(place) : "";
}

}  // namespace

Result<> check_devices_kept(const Fabric& before, const Cluster& in_folder, const Cluster& grown,
                            const std::filesystem::path& file) {
  const Site& known = *in_folder.site;
  const auto present = load_devices(in_folder.folder / kDevicesFileName, known.fabric, known.cabling);
  if (!present || present->empty()) return {};
  const auto next = HELIO_TRY(load_devices(file, grown.site->fabric, grown.site->cabling));
  const auto check_end = [&](SpineId spine, const FibreEnd& end, bool is_output) -> Result<> {
    const DeviceId id = end.at.device;
    if (end.is_tor() || !present->contains(id)) return {};
    const auto differs = [&](std::string_view how) {
      return bad_input("{}: device {} of spine {} {}. It must list the present devices as devices.toml does",
                       file.string(), id, spine, how);
    };
    if (!next.contains(id)) return differs("is missing");
    if (next.at(id).address != present->at(id).address) return differs("has another address");
    const std::string& name = name_of_port(present->at(id), end.at, is_output);
    if (name != name_of_port(next.at(id), end.at, is_output))
      return differs(fmt::format("has another name for its port {}", name));
    return {};
  };
  for (const SpineId spine : before.spines(SpineKind::kDemandAware)) {
    for (const Fibre& fibre : fibres_of(before, spine)) {
      HELIO_TRY(check_end(spine, fibre.from, /*is_output=*/true));
      HELIO_TRY(check_end(spine, fibre.to, /*is_output=*/false));
    }
  }
  return {};
}

Result<> check_tors_kept(const Fabric& before, const Cluster& in_folder, const Cluster& grown,
                         const std::filesystem::path& file) {
  const Result<RealTors> present = load_tors(in_folder.folder / kTorsFileName, *in_folder.site);
  if (!present || present->empty()) return {};
  const RealTors next = HELIO_TRY(load_tors(file, *grown.site));
  for (const TorId tor : id_range<TorId>(0, before.tors)) {
    const auto keeps_interface = [&](SpineId spine) {
      return interface_on(in_folder.site->fabric, *present, tor, spine) ==
             interface_on(grown.site->fabric, next, tor, spine);
    };
    if ((*present)[tor].prefixes == next[tor].prefixes &&
        (*present)[tor].socket.filename() == next[tor].socket.filename() &&
        std::ranges::all_of(demand_aware_spines_of(before, tor), keeps_interface))
      continue;
    return bad_input(
        "{}: ToR {} has other prefixes, circuit_interfaces or another socket. It must list the present ToRs "
        "as "
        "tors.toml does",
        file.string(), tor);
  }
  return {};
}

Result<> check_equipment_files(const Cluster& cluster, const std::filesystem::path& devices_file,
                               const std::filesystem::path& tors_file) {
  HELIO_TRY(check_devices_listed(cluster, devices_file));
  return check_sockets_differ(cluster, tors_file);
}

}  // namespace heliostat
