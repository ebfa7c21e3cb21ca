#include "drivers/gnmi/devices_file.h"

#include <algorithm>
#include <charconv>
#include <set>
#include <tuple>

#include "agents/switch/spine_cabling.h"
#include "base/files.h"
#include "drivers/host_names.h"
#include "fabric/toml_file.h"
#include "formats/text/json_text.h"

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
  std::ignore = table.ignore("label_path");  // Files that were written for 0.6.0 may have it.
  // State paths with keys are YANG's, and not in SONiC's state database.
  std::string path;
  for (const char* key : {"status_path", "peer_path"}) table[key].read(path);
  if (path.contains('[') && model.status_path == OcsModel().status_path) {
    model.status_path = OcsModel::kYangStatusPath;
    model.peer_path = OcsModel::kYangPeerPath;
    model.state_target.clear();
    model.state_origin = model.origin;
  }
  // So is an identity elsewhere than SONiC has it, unless its target is given too.
  if (table["identity_path"].present()) {
    model.identity_target.clear();
    model.identity_origin = model.origin;
  }
  OcsModel::keys(model,
                 [&](std::string_view key, std::string& field, std::string_view) { table[key].read(field); });
  OcsModel::keys(model, [&](std::string_view key, const std::string& field, std::string_view needed) {
    if (!field.contains(needed)) table[key].reject(fmt::format("must contain {}", needed));
    if (key.ends_with("_path") && !field.empty() && !field.starts_with('/'))
      table[key].reject("must start with /");
    if (key.ends_with("block_value") && !model.block_path.empty() && !Json::accept(field))
      table[key].reject("must be JSON, in which text has quotes of its own");
  });
}

// One device may have several names, and an address several spellings.
void refuse_shared_addresses(const TomlValue& list, std::span<const Address> addresses) {
  const NumericHosts numeric = look_up_hosts(addresses);
  std::map<Address, std::size_t> first_with;
  for (std::size_t index = 0; const TomlValue& entry : list.items()) {
    const auto& [host, port] = addresses[index];
    std::vector<std::string> names = numeric.at(host);
    names.push_back(host);
    for (const std::string& name : names) {
      if (const std::size_t first = first_with.try_emplace({name, port}, index).first->second; first != index)
        return entry["address"].reject(fmt::format(
            "two devices cannot have one address, and this is that of {}", addresses[first].text()));
    }
    ++index;
  }
}

// Port 1 is 1A and 1B, and so on.
void name_ports(const SpineCabling::Device& wired, DeviceSettings& device) {
  device.numbering.first = wired.first_port;
  for (const TorId port : wired.inputs.ids()) {
    const auto name = [&](const SpineCabling::Plug& plug, char side) {
      return plug.cabled() ? fmt::format("{}{}", port.value + wired.first_port, side) : "";
    };
    device.cabling.push_back({name(wired.inputs[port], 'A'), name(wired.outputs[port], 'B')});
  }
}

// Gives every cabled port another name. It may list ports that are not cabled, so that one list can serve
// devices that are used differently.
void rename_ports(const TomlValue& list, DeviceSettings& device) {
  if (!list.present()) return;
  const auto [by_tor, first_port] = device.numbering;
  const char* what = by_tor ? "ToR" : "port";
  const std::size_t first = by_tor ? 0 : first_port;
  std::map<std::size_t, Cable> listed;
  std::set<std::string> used;
  for (const TomlValue& entry : list.items()) {
    if (!by_tor && entry["tor"].present())
      entry["tor"].reject(
          "the fabric's cabling says where each ToR is, so name each port by its number, as `port`");
    const TomlValue key = entry[by_tor ? "tor" : "port"];
    std::size_t number = 0;
    key.required().read(number, 0, by_tor ? device.cabling.size() - 1 : kMaxDevicePorts);
    if (listed.contains(number)) key.reject(fmt::format("{} {} is listed twice", what, number));
    Cable& cable = listed[number];
    for (const auto& [side, name] : {std::pair{"a", &cable.a}, {"b", &cable.b}}) {
      entry[side].required().read(*name);
      if (!is_plain_name(*name)) entry[side].reject("a port's name is made of letters, digits and _-./:");
      if (name == &cable.b && cable.a == cable.b) break;
      if (!used.insert(*name).second) entry[side].reject(fmt::format("port {} is listed twice", *name));
    }
    if (listed.size() == 1) device.two_way = cable.a == cable.b;
    if (device.two_way != (cable.a == cable.b))
      entry["b"].reject(
          "a and b must be the same port in every entry, if ports are two-way, or else in none");
  }
  for (std::size_t number = first; Cable & cable : device.cabling) {
    const auto found = listed.find(number++);
    if (cable.a.empty() && cable.b.empty()) continue;
    if (found == listed.end()) return list.reject(fmt::format("{} {} is not listed", what, number - 1));
    if (!cable.a.empty()) cable.a = found->second.a;
    if (!cable.b.empty()) cable.b = found->second.b;
  }
}

// The two directions of a link that crosses several devices take fibres of their own, so they do not meet in
// one cross-connect.
void check_two_way(const TomlValue& list, const Fabric& fabric, const Cabling& cabling) {
  if (!cabling.plain()) return list.reject("two-way ports, with a the same as b, need spines of one device");
  if (!fabric.demand_aware.duplex)
    list.reject("two-way ports, with a the same as b, need demand_aware.duplex = true in the fabric file");
}

// By `device`, or by `spine` if that has only one. Empty after an error.
std::optional<DeviceId> read_identity(const TomlValue& entry, const Fabric& fabric, const Cabling& cabling) {
  const std::size_t first_spine = fabric.first_spine(SpineKind::kDemandAware);
  std::size_t spine = SIZE_MAX;
  std::size_t device = SIZE_MAX;
  entry["spine"].read(spine, first_spine, first_spine + fabric.demand_aware.spines - 1);
  entry["device"].read(device, 0, kMaxDevices - 1);
  if (device != SIZE_MAX) {
    const std::optional<SpineId> owner = cabling.spine_of(DeviceId(device));
    if (owner && (spine == SIZE_MAX || spine == owner->value)) return DeviceId(device);
    entry["device"].reject(
        owner ? fmt::format("device {} is in spine {}", device, *owner)
              : fmt::format("there is no device {}; `heliostat fabric cabling` lists them", device));
  } else if (spine - first_spine >= fabric.demand_aware.spines) {
    entry["spine"].reject("give `device`, or `spine` for a demand-aware spine of one device");
  } else if (const auto devices = cabling.devices(SpineId(spine)); devices.size() > 1) {
    entry["spine"].reject(
        fmt::format("spine {} has {} devices, from {} to {}; give each an entry with `device`", spine,
                    devices.size(), devices.front(), devices.back()));
  } else {
    return devices.front();
  }
  return std::nullopt;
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

Result<std::map<DeviceId, DeviceSettings>> load_devices(const fs::path& path, const Fabric& fabric,
                                                        const Cabling& cabling) {
  std::map<DeviceId, DeviceSettings> devices;
  std::error_code ignored;
  if (fs::symlink_status(path, ignored).type() == fs::file_type::not_found) return devices;
  const TomlFile file = HELIO_TRY(TomlFile::load(path));
  const TomlValue root = file.root();
  std::int64_t version = 0;
  root["version"].required().read(version, kDevicesFileVersion, kDevicesFileVersion);
  OcsModel shared_model;
  read_model(root["model"], shared_model);

  std::map<SpineId, SpineCabling> spines;
  std::vector<Address> addresses;
  for (const TomlValue& entry : root["device"].required().items()) {
    const std::optional<DeviceId> id = read_identity(entry, fabric, cabling);
    DeviceSettings device{.model = shared_model, .numbering = {.by_tor = cabling.plain()}};
    read_access(entry, path.parent_path(), device);
    read_model(entry["model"], device.model);
    if (id) {
      const SpineId spine = cabling.spine_of(*id).value_or(SpineId());
      const SpineCabling& wired = spines.try_emplace(spine, cabling, fabric.tors, spine).first->second;
      name_ports(wired.devices()[wired.place_of(*id)], device);
    }
    rename_ports(root["cabling"], device);
    rename_ports(entry["cabling"], device);
    if (device.two_way) {
      check_two_way((entry["cabling"].present() ? entry : root)["cabling"], fabric, cabling);
      device.model.block_path.clear();  // Blocking one direction would darken the other too.
    }
    addresses.push_back(split_address(device.address));
    if (id && !devices.emplace(*id, std::move(device)).second) {
      const char* key = entry["device"].present() ? "device" : "spine";
      entry[key].reject(fmt::format("this {} is listed twice", key));
    }
  }
  refuse_shared_addresses(root["device"], addresses);
  HELIO_TRY(file.finish());
  return devices;
}

Error unlisted_device(const fs::path& path, const Cabling& cabling, DeviceId id) {
  return bad_input("{} lists no device {}for spine {}, and real ToRs cannot send through emulated optics",
                   path.string(), cabling.plain() ? "" : fmt::format("{} ", id),
                   cabling.spine_of(id).value_or(SpineId()))
      .error();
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
