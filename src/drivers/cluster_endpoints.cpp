#include "drivers/cluster_endpoints.h"

#include "drivers/gnmi/devices_file.h"
#include "drivers/host_names.h"

namespace heliostat {

std::set<Address> find_cluster_endpoints(const Cluster& cluster) {
  std::vector<Address> named;
  for (const Member& member : cluster.members) {
    named.push_back(member.address);
    if (member.http_port != 0) named.push_back({member.address.host, member.http_port});
  }
  // No switch agent starts with a file that cannot be read, and they say why. It need not stop a ToR too.
  if (const auto devices =
          load_devices(cluster.folder / kDevicesFileName, cluster.site->fabric, cluster.site->cabling)) {
    for (const auto& [id, device] : *devices) named.push_back(split_address(device.address));
  }
  const NumericHosts numeric = look_up_hosts(named);
  std::set<Address> endpoints;
  for (const auto& [host, port] : named) {
    if (numeric.at(host).empty()) endpoints.insert({"", port});
    for (const std::string& address : numeric.at(host))
      endpoints.insert({address.substr(0, address.find('%')), port});
  }
  return endpoints;
}

}  // namespace heliostat
