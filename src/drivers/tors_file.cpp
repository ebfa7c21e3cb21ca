#include "drivers/tors_file.h"

#include <arpa/inet.h>

#include <charconv>
#include <set>

#include "drivers/linux/netlink.h"
#include "fabric/toml_file.h"

namespace heliostat {
namespace {

constexpr std::int64_t kTorsFileVersion = 1;
constexpr Duration kShortestKernelLease = 200ms;

// The family, then the leading bits as text. So one prefix contains another if its text begins the other's.
std::optional<std::string> prefix_bits(const std::string& prefix) {
  const std::size_t slash = prefix.find('/');
  if (slash == std::string::npos || prefix.contains('\0')) return std::nullopt;
  const bool six = prefix.contains(':');
  std::array<unsigned char, sizeof(in6_addr)> address{};
  if (inet_pton(six ? AF_INET6 : AF_INET, prefix.substr(0, slash).c_str(), address.data()) != 1)
    return std::nullopt;
  std::string bits;
  for (const unsigned char byte : std::span(address).first(six ? sizeof(in6_addr) : sizeof(in_addr)))
    bits += fmt::format("{:08b}", byte);
  std::size_t length = 0;
  std::from_chars(prefix.data() + slash + 1, prefix.data() + prefix.size(), length);
  if (std::to_string(length) != prefix.substr(slash + 1) || length > bits.size() ||
      bits.find('1', length) != std::string::npos)
    return std::nullopt;
  return (six ? "6" : "4") + bits.substr(0, length);
}

// `known` has the prefixes so far, by their bits.
void read_prefixes(const TomlValue& list, RealTor& tor, std::map<std::string, std::string>& known) {
  for (const TomlValue& item : list.items()) {
    std::string& prefix = tor.prefixes.emplace_back();
    item.read(prefix);
    const std::optional<std::string> bits = prefix_bits(prefix);
    if (!bits) return item.reject(fmt::format("\"{}\" is not a network, such as 10.1.0.0/16", prefix));
    if (bits->starts_with("41110") || bits->starts_with("611111111"))
      return item.reject(fmt::format("{} is for multicast, and so is no rack's network", prefix));
    const auto refuse = [&](auto other) {
      item.reject(fmt::format("{} overlaps {}", prefix, other->second));
    };
    const auto next = known.lower_bound(*bits);
    if (next != known.end() && next->first.starts_with(*bits)) refuse(next);
    if (next != known.begin() && bits->starts_with(std::prev(next)->first)) refuse(std::prev(next));
    known.emplace(*bits, prefix);
  }
}

void read_interfaces(const TomlValue& list, std::vector<std::string>& names) {
  if (list.present()) names.clear();
  for (const TomlValue& item : list.items()) {
    item.read(names.emplace_back());
    if (!is_interface_name(names.back()))
      item.reject("an interface's name is 1 to 15 letters, digits and _-.");
  }
}

void read_links(const TomlValue& table, RealTor& tor) {
  read_interfaces(table["static_interfaces"], tor.static_interfaces);
  read_interfaces(table["circuit_interfaces"], tor.circuit_interfaces);
  table["drain_us"].read(tor.drain, 100us, 10ms);
  table["relay"].read(tor.relay);
  table["bypass_tunnels"].read(tor.bypass_tunnels);
  table["bypass_filters"].read(tor.bypass_filters);
}

void check_links(const TomlValue& entry, const RealTor& tor, const Fabric& fabric, TorId id) {
  const std::int64_t spines = fabric.demand_aware_port_count(fabric.classes.of(id));
  if (tor.static_interfaces.empty()) entry["static_interfaces"].reject("needs at least one interface");
  if (std::ssize(tor.circuit_interfaces) != spines)
    entry["circuit_interfaces"].reject(fmt::format("needs one for each of the {} demand-aware spines{}",
                                                   spines,
                                                   fabric.classes.of(id).ports ? " of its class" : ""));
  std::set<std::string> names;
  for (const auto* list : {&tor.static_interfaces, &tor.circuit_interfaces}) {
    for (const std::string& name : *list) {
      if (!names.insert(name).second) entry.reject(fmt::format("interface {} is listed twice", name));
    }
  }
}

}  // namespace

Result<RealTors> load_tors(const std::filesystem::path& path, const Site& site) {
  std::error_code ignored;
  if (std::filesystem::symlink_status(path, ignored).type() == std::filesystem::file_type::not_found)
    return RealTors();
  const Fabric& fabric = site.fabric;
  const TomlFile file = HELIO_TRY(TomlFile::load(path));
  const TomlValue root = file.root();
  std::int64_t version = 0;
  root["version"].required().read(version, kTorsFileVersion, kTorsFileVersion);
  RealTor shared;
  read_links(root, shared);

  RealTors tors(fabric.tors, RealTor());
  std::map<std::string, std::string> prefixes;
  std::set<TorId> listed;
  for (const TomlValue& entry : root["tor"].required().items()) {
    std::size_t id = 0;
    entry["id"].required().read(id, 0, fabric.tors - 1);
    RealTor& tor = tors[TorId(id)];
    if (!listed.emplace(id).second) entry["id"].reject(fmt::format("ToR {} is listed twice", id));
    tor = shared;
    read_prefixes(entry["prefixes"], tor, prefixes);
    read_links(entry, tor);
    std::string socket;
    entry["socket"].read(socket);
    if (socket.empty()) check_links(entry, tor, fabric, TorId(id));
    if (!socket.empty()) tor.socket = path.parent_path() / socket;
  }
  HELIO_TRY(file.finish());
  const bool any_linux = std::ranges::any_of(listed, [&](TorId id) { return tors[id].socket.empty(); });
  for (const TorId id : tors.ids()) {
    if (!listed.contains(id)) return bad_input("{}: ToR {} is not listed", path.string(), id);
    if (any_linux && tors[id].prefixes.empty())
      return bad_input("{}: ToR {} needs at least one network in prefixes", path.string(), id);
  }
  if (site.layout.hosts != fabric.tors)
    return bad_input("{}: each real ToR runs an agent of its own, so make the cluster with --tor-hosts {}",
                     path.string(), fabric.tors);
  if (any_linux && fabric.control.lease < kShortestKernelLease)
    return bad_input("{}: Linux ToRs need a control.lease_ms of at least {}", path.string(),
                     in_ms(kShortestKernelLease));
  return tors;
}

}  // namespace heliostat
