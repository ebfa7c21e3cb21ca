// Reads the file that says where each device of the demand-aware spines is. docs/switches.md describes it.
#pragma once

#include <filesystem>
#include <map>

#include "base/result.h"
#include "drivers/gnmi/ocs_model.h"
#include "drivers/gnmi/ocs_terms.h"
#include "drivers/gnmi/transport.h"
#include "fabric/cabling.h"
#include "runtime/cluster/equipment_files.h"

namespace heliostat {

inline bool has_devices(const std::filesystem::path& cluster_folder) {
  std::error_code ignored;
  return std::filesystem::exists(cluster_folder / kDevicesFileName, ignored);
}

// The names of an input and an output of a device. One that is not cabled has none.
struct Cable {
  std::string a;  // The input.
  std::string b;

  friend bool operator==(const Cable&, const Cable&) = default;
};
using Cables = IdVector<TorId, Cable>;

// ToR 0 is on 1A and 1B, and so on.
Cables straight_cabling(std::size_t tors);

// Files of PEM text. Each may be empty.
struct TlsFiles {
  std::filesystem::path authority;
  std::filesystem::path certificate;
  std::filesystem::path key;
};

struct DeviceSettings {
  std::string address;
  TlsFiles tls;
  std::string server_name;  // That the device's certificate bears, if not its address.
  std::string username;
  std::filesystem::path password_file;
  Duration timeout = 5s;
  Cables cabling;
  bool two_way = false;  // Each ToR has one port, and one cross-connect joins two of them both ways.
  OcsModel model;
  PortNumbering numbering;

  [[nodiscard]] const std::string& name_of(SwitchPort port) const {
    return port.receives ? cabling[port.tor].b : cabling[port.tor].a;
  }
};

// Empty if there is no such file. The files that it names are not read, since only one agent may have them.
Result<std::map<DeviceId, DeviceSettings>> load_devices(const std::filesystem::path& path,
                                                        const Fabric& fabric, const Cabling& cabling);
// Why a cluster of real ToRs cannot do with a file that lacks this device.
Error unlisted_device(const std::filesystem::path& path, const Cabling& cabling, DeviceId id);
// Without the password.
Result<GnmiEndpoint> load_endpoint(const DeviceSettings& device);

// gRPC carries no other username or password.
bool is_printable_ascii(std::string_view text);

// Refuses what is not HOST:PORT, and an address beyond this machine unless `may_be_remote`.
Result<> check_device_address(std::string_view address, bool may_be_remote);

}  // namespace heliostat
