#include "deploy/equipment_checks.h"

#include <map>

#include "drivers/gnmi/devices_file.h"
#include "drivers/tors_file.h"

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

}  // namespace

Result<> check_equipment_files(const Cluster& cluster, const std::filesystem::path& devices_file,
                               const std::filesystem::path& tors_file) {
  HELIO_TRY(check_devices_listed(cluster, devices_file));
  return check_sockets_differ(cluster, tors_file);
}

}  // namespace heliostat
