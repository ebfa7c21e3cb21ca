#include "drivers/gnmi/devices_file.h"

#include <algorithm>
#include <charconv>
#include <set>

#include "base/files.h"
#include "fabric/toml_file.h"

namespace heliostat {
namespace {

namespace fs = std::filesystem;

constexpr std::int64_t kDevicesFileVersion = 1;

// A name goes into paths and JSON as it is.
bool is_plain_name(std::string_view name) {
  return !name.empty() && std::ranges::all_of(name, [](unsigned char letter) {
    return std::isalnum(letter) != 0 || std::string_view("_-./:").contains(static_cast<char>(letter));
  });
}

void read_model(const TomlValue& table, OcsModel& model) {
  // State paths with keys are YANG's, and not in SONiC's state database.
  std::string path;
  table["label_path"].read(path);  // Files written for 0.6.0 may have it. It means nothing now.
  path.clear();
  for (const char* key : {"status_path", "peer_path"}) table[key].read(path);
  if (path.contains('[') && model.status_path == OcsModel().status_path) {
    model.status_path = OcsModel::kYangStatusPath;
    model.peer_path = OcsModel::kYangPeerPath;
    model.state_target.clear();
    model.state_origin = model.origin;
  }
  OcsModel::keys(model,
                 [&](std::string_view key, std::string& field, std::string_view) { table[key].read(field); });
  OcsModel::keys(model, [&](std::string_view key, const std::string& field, std::string_view needed) {
    if (!field.contains(needed)) table[key].reject(fmt::format("must contain {}", needed));
    if (key.ends_with("_path") && !field.empty() && !field.starts_with('/'))
      table[key].reject("must start with /");
  });
}

void read_cabling(const TomlValue& list, Cables& cabling) {
  if (!list.present()) return;
  const std::size_t tors = cabling.size();
  cabling.assign(tors, {});
  std::set<std::string> used;
  for (const TomlValue& entry : list.items()) {
    std::size_t tor = 0;
    entry["tor"].required().read(tor, 0, tors - 1);
    Cable& cable = cabling[TorId(tor)];
    if (!cable.a.empty()) entry["tor"].reject(fmt::format("ToR {} is listed twice", tor));
    for (const auto& [key, name] : {std::pair{"a", &cable.a}, {"b", &cable.b}}) {
      entry[key].required().read(*name);
      if (!is_plain_name(*name)) entry[key].reject("a port's name is made of letters, digits and _-./:");
      if (!used.insert(*name).second) entry[key].reject(fmt::format("port {} is listed twice", *name));
    }
  }
  const auto missing = std::ranges::find(cabling, "", &Cable::a);
  if (missing != cabling.end()) list.reject(fmt::format("ToR {} is not listed", missing - cabling.begin()));
}

void read_access(const TomlValue& entry, const fs::path& folder, DeviceSettings& device) {
  for (const auto& [key, path] : {std::pair{"ca", &device.tls.authority},
                                  {"cert", &device.tls.certificate},
                                  {"key", &device.tls.key},
                                  {"password_file", &device.password_file}}) {
    std::string name;
    entry[key].read(name);
    if (!name.empty()) *path = folder / name;
  }
  bool plaintext = false;
  entry["plaintext"].read(plaintext);
  entry["address"].required().read(device.address);
  entry["username"].read(device.username);
  if (!is_printable_ascii(device.username)) entry["username"].reject("gRPC carries only printable ASCII");
  entry["server_name"].read(device.server_name);
  entry["timeout_ms"].read(device.timeout, 10ms, 600s);
  const bool tls = !device.tls.authority.empty();
  if (const Result<> checked = check_device_address(device.address, tls || plaintext); !checked)
    entry["address"].reject(checked.error().message);
  if (!tls && !device.server_name.empty()) entry["server_name"].reject("goes with ca");
  if (tls && plaintext) entry["plaintext"].reject("cannot go with ca");
  if (device.tls.certificate.empty() != device.tls.key.empty())
    entry["cert"].reject("cert and key go together");
  if (device.username.empty() != device.password_file.empty())
    entry["username"].reject("username and password_file go together");
  if (!tls && (!device.tls.key.empty() || !device.username.empty()))
    entry["ca"].reject("is needed to send credentials");
}

}  // namespace

Cables straight_cabling(std::size_t tors) {
  Cables cabling;
  for (std::size_t port = 1; port <= tors; ++port)
    cabling.push_back({fmt::format("{}A", port), fmt::format("{}B", port)});
  return cabling;
}

bool is_printable_ascii(std::string_view text) {
  return std::ranges::all_of(text, [](char letter) { return letter >= ' ' && letter <= '~'; });
}

Result<> check_device_address(std::string_view address, bool may_be_remote) {
  const std::size_t colon = address.rfind(':');
  const std::string_view host = address.substr(0, colon);
  std::uint16_t port = 0;
  const auto [stop, status] = std::from_chars(address.begin() + (colon + 1), address.end(), port);
  if (colon == std::string_view::npos || host.empty() || stop != address.end() || port == 0)
    return bad_input("\"{}\" is not HOST:PORT", address);
  const bool local =
      host == "localhost" || host == "[::1]" ||
      (host.starts_with("127.") && host.find_first_not_of("0123456789.") == std::string_view::npos);
  if (local || may_be_remote) return {};
  return bad_input("{} is beyond this machine, so give a ca for TLS, or ask for plaintext", address);
}

Result<std::map<SpineId, DeviceSettings>> load_devices(const fs::path& path, const Fabric& fabric) {
  std::map<SpineId, DeviceSettings> devices;
  std::error_code ignored;
  if (fs::symlink_status(path, ignored).type() == fs::file_type::not_found) return devices;
  const TomlFile file = HELIO_TRY(TomlFile::load(path));
  const TomlValue root = file.root();
  std::int64_t version = 0;
  root["version"].required().read(version, kDevicesFileVersion, kDevicesFileVersion);
  DeviceSettings shared{.cabling = straight_cabling(fabric.tors)};
  read_model(root["model"], shared.model);
  read_cabling(root["cabling"], shared.cabling);

  std::set<std::string> addresses;
  for (const TomlValue& entry : root["device"].required().items()) {
    std::size_t spine = 0;
    entry["spine"].required().read(spine, fabric.first_spine(SpineKind::kDemandAware),
                                   fabric.spine_count() - 1);
    DeviceSettings device = shared;
    read_access(entry, path.parent_path(), device);
    read_model(entry["model"], device.model);
    read_cabling(entry["cabling"], device.cabling);
    if (!addresses.insert(device.address).second) entry["address"].reject("two spines cannot be one device");
    if (!devices.emplace(spine, std::move(device)).second)
      entry["spine"].reject(fmt::format("spine {} is listed twice", spine));
  }
  HELIO_TRY(file.finish());
  return devices;
}

Result<GnmiEndpoint> load_endpoint(const DeviceSettings& device) {
  const auto read = [](const fs::path& path) {
    return path.empty() ? Result<std::string>() : read_whole_file(path);
  };
  GnmiEndpoint endpoint{.address = device.address,
                        .tls = !device.tls.authority.empty() || !device.tls.key.empty(),
                        .server_name = device.server_name,
                        .username = device.username,
                        .timeout = std::chrono::ceil<std::chrono::milliseconds>(device.timeout)};
  endpoint.authority = HELIO_TRY(read(device.tls.authority));
  endpoint.certificate = HELIO_TRY(read(device.tls.certificate));
  endpoint.key = HELIO_TRY(read(device.tls.key));
  return endpoint;
}

}  // namespace heliostat
