#include "runtime/cluster/cluster.h"

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <set>

#include "fabric/fabric_file.h"
#include "fabric/toml_file.h"
#include "protocol/pair_spool.h"
#include "runtime/cluster/credentials.h"
#include "runtime/cluster/equipment_files.h"
#include "runtime/system/files.h"
#include "runtime/system/host_name.h"
#include "runtime/system/paths.h"

namespace heliostat {
namespace {

namespace fs = std::filesystem;

constexpr std::int64_t kClusterFileVersion = 1;
constexpr std::size_t kMaxPort = 65535;

fs::path file_of(const fs::path& path) {
  return path.filename() == Cluster::kFileName ? path : path / Cluster::kFileName;
}

std::uint16_t read_port(const TomlValue& value) {
  std::size_t port = 0;
  value.read(port, 1, kMaxPort);
  return static_cast<std::uint16_t>(port);
}

Member read_member(const TomlValue& entry) {
  Member member;
  std::string name;
  entry["name"].required().read(name);
  if (const std::optional<NodeId> id = parse_node_name(name); id && id->role != Role::kClient) {
    member.id = *id;
  } else {
    entry["name"].reject("must be a role and a number, such as \"controller:0\"");
  }
  entry["host"].required().read(member.address.host);
  if (is_misread_as_octal(member.address.host))
    entry["host"].reject("has a number with a leading zero, which would be read as octal");
  member.address.port = read_port(entry["port"].required());
  member.http_port = read_port(entry["http_port"]);
  entry["spare"].read(member.spare);
  if (member.spare && member.id.role != Role::kController) entry["spare"].reject("is only for controllers");
  return member;
}

std::vector<Member> read_members(const TomlValue& list, std::optional<std::size_t> unabridged_hosts) {
  std::vector<Member> members;
  std::set<NodeId> ids;
  std::set<Address> addresses;
  for (const TomlValue& entry : list.items()) {
    const Member& member = members.emplace_back(read_member(entry));
    if (!ids.insert(member.id).second) entry.reject(fmt::format("{} is listed twice", member.id.name()));
    for (const std::uint16_t port : {member.address.port, member.http_port}) {
      const Address address{member.address.host, port};
      if (port != 0 && !addresses.insert(address).second)
        entry.reject(fmt::format("{} is used twice", address.text()));
    }
  }
  for (const NodeId id : ids) {
    if (id.role == Role::kTor && unabridged_hosts) {
      if (id.index >= *unabridged_hosts) list.reject(fmt::format("{} is beyond tor_hosts", id.name()));
      continue;
    }
    const NodeId before{id.role, id.index - 1};
    const bool first_switch = id.role == Role::kSwitch && id == *ids.lower_bound({Role::kSwitch, 0});
    if (id.index > 0 && !first_switch && !ids.contains(before))
      list.reject(fmt::format("{} is missing", before.name()));
  }
  std::ranges::sort(members, {}, &Member::id);
  return members;
}

void read_roster(const TomlValue& root, Roster& roster) {
  std::int64_t version = 0;
  root["version"].required().read(version, kClusterFileVersion, kClusterFileVersion);
  root["listen"].read(roster.listen);
  root["local_sockets"].read(roster.local_sockets);
  root["control_only"].read(roster.control_only);
  root["packet_budget"].read(roster.packet_budget, 0, kMaxPacketBudget);
  if (root["tor_hosts"].present()) root["tor_hosts"].read(roster.unabridged_hosts.emplace(), 1, kMaxTors);
  roster.members = read_members(root["nodes"].required(), roster.unabridged_hosts);
}

std::size_t first_switch(const Roster& roster, const Fabric& fabric) {
  const auto first =
      std::ranges::find(roster.members, Role::kSwitch, [](const Member& member) { return member.id.role; });
  return first == roster.members.end() ? fabric.spine_count() : first->id.index;
}

void check_counts(const Roster& roster, const Fabric& fabric, const TomlValue& list) {
  const auto require = [&](Role role, std::size_t fewest, std::size_t most) {
    const std::size_t count = roster.count(role);
    if (count >= fewest && count <= most) return;
    list.reject(fmt::format("has {} of role {}, and the fabric needs {}", count, name_of(role),
                            fewest == most ? fmt::to_string(most) : fmt::format("{} to {}", fewest, most)));
  };
  require(Role::kController, fabric.consensus.replicas, kMaxReplicas);
  require(Role::kCollector, 1, fabric.tors);
  const std::size_t first = first_switch(roster, fabric);
  if (first != 0 && first != fabric.first_spine(SpineKind::kDemandAware))
    list.reject(
        fmt::format("switch:{} is missing. List every spine, or only the demand-aware ones", first - 1));
  const bool emulated = first == 0 && roster.count(Role::kSwitch) != fabric.demand_aware.spines;
  if (roster.control_only && layout_of(roster, fabric).emulated())
    list.reject("with control_only, list only the switches of the demand-aware spines");
  const std::size_t switches = emulated ? fabric.switch_count() : fabric.demand_aware.spines;
  require(Role::kSwitch, switches, switches);
  require(Role::kTor, 1, fabric.tors);
  require(Role::kGateway, 0, fabric.tors);
}

// A link counts even if it leads nowhere.
bool is_taken(const fs::path& path) {
  std::error_code ignored;
  return fs::exists(fs::symlink_status(path, ignored));
}

Result<> refuse_what_is_in_the_way(const fs::path& folder, const Fabric& fabric, const Roster& roster) {
  std::vector<fs::path> written = credential_files(Cluster{.folder = folder}.credentials(), roster.members);
  for (const char* name : {"machines", "live.html", "nodes.json", "cluster.toml"})
    written.push_back(folder / name);
  const fs::path fabric_file = folder / Cluster::kFabricFileName;
  if (const Result<Fabric> own = load_fabric(fabric_file); !own || to_toml(*own) != to_toml(fabric))
    written.push_back(fabric_file);
  const auto taken = std::ranges::find_if(written, is_taken);
  if (taken == written.end()) return {};
  return bad_input(
      "{}: a new cluster would replace this. Name another folder with --cluster, or move it away. If the "
      "folder has lost its cluster.toml, put that back",
      taken->string());
}

}  // namespace

std::string roster_text(const Roster& roster) {
  std::string text = fmt::format("version = {}\n", kClusterFileVersion);
  if (!roster.listen.empty()) text += fmt::format("listen = \"{}\"\n", roster.listen);
  if (roster.control_only) text += "control_only = true\n";
  if (roster.unabridged_hosts) text += fmt::format("tor_hosts = {}\n", *roster.unabridged_hosts);
  text += fmt::format("packet_budget = {}\nlocal_sockets = {}\nnodes = [\n", roster.packet_budget,
                      roster.local_sockets);
  for (const Member& member : roster.members) {
    text += fmt::format(R"(  {{ name = "{}", host = "{}", port = {})", member.id.name(), member.address.host,
                        member.address.port);
    if (member.http_port != 0) text += fmt::format(", http_port = {}", member.http_port);
    text += member.spare ? ", spare = true },\n" : " },\n";
  }
  return text + "]\n";
}

Layout layout_of(const Roster& roster, const Fabric& fabric) {
  return {fabric.tors, roster.count(Role::kTor), roster.count(Role::kCollector), first_switch(roster, fabric),
          fabric.packet.exists() && roster.count(Role::kSwitch) < fabric.switch_count()};
}

const Member* Roster::find(NodeId id) const {
  const auto found = std::ranges::lower_bound(members, id, {}, &Member::id);
  return found != members.end() && found->id == id ? &*found : nullptr;
}

std::size_t Roster::count(Role role) const {
  if (role == Role::kTor && unabridged_hosts) return *unabridged_hosts;
  return std::ranges::equal_range(members, role, {}, [](const Member& member) { return member.id.role; })
      .size();
}

Address Roster::listen_address(const Member& member) const {
  if (!listen.empty()) return {listen, member.address.port};
  return member.address.is_loopback() ? member.address : Address{std::string(kLoopback), member.address.port};
}

Result<std::string> Roster::machine_named(std::string_view name) const {
  std::set<std::string> short_for;
  for (const Member& member : members) {
    const std::string& host = member.address.host;
    if (boost::iequals(host, name)) return host;
    if (boost::iequals(host.substr(0, host.find('.')), name)) short_for.insert(host);
  }
  if (short_for.size() == 1) return *short_for.begin();
  return bad_input("the cluster file has no machine called \"{}\"; give --host a name from it, such as {}",
                   name, members.front().address.host);
}

std::vector<NodeId> Roster::working_nodes(std::optional<std::string_view> host) const {
  std::vector<NodeId> nodes;
  for (const Member& member : members) {
    if (!member.spare && (!host || member.address.host == *host)) nodes.push_back(member.id);
  }
  return nodes;
}

ReplicaSet Roster::started_controllers() const {
  ReplicaSet set;
  for (const NodeId id : working_nodes()) {
    if (id.role == Role::kController && id.index < kMaxReplicas) set.add(ReplicaId(id.index));
  }
  return set;
}

bool Roster::places(NodeId id, const std::optional<std::string>& host) const {
  const Member* member = find(id);
  return member != nullptr && (!host || boost::iequals(member->address.host, *host));
}

std::vector<std::string> Roster::replica_machines() const {
  std::vector<std::string> machines;
  for (const Member& member : members) {
    if (member.id.role == Role::kController) machines.push_back(member.address.host);
  }
  return machines;
}

// The emulator of a host answers for it on a thread of its own, which no collector reaches.
bool Cluster::has_many_boxes() const {
  constexpr std::size_t kMostListedEverywhere = 1024;
  return unabridged_hosts || (count(Role::kTor) > kMostListedEverywhere && !site->layout.emulated());
}

Address Cluster::present_address(NodeId id) const {
  return (moves ? moves->find(id) : std::nullopt).value_or(find(id)->address);
}

std::vector<std::string> Cluster::present_replica_machines() const {
  std::vector<std::string> machines;
  for (const ReplicaId id : id_range<ReplicaId>(0, count(Role::kController)))
    machines.push_back(present_address(node_of(id)).host);
  return machines;
}

Result<> Roster::check_if_process(std::string_view name) const {
  const std::optional<NodeId> id = parse_node_name(name);
  const bool is_unlisted_host = id && id->role == Role::kTor && id->index < count(Role::kTor);
  return id && find(*id) == nullptr && !is_unlisted_host ? bad_input("the cluster file has no {}", name)
                                                         : Result<>();
}

Result<Roster> load_roster(const fs::path& path) {
  const std::string text = HELIO_TRY(read_whole_file(file_of(path)));
  return parse_roster(text, file_of(path).string());
}

bool cluster_exists(const fs::path& path) {
  std::error_code ignored;
  return fs::exists(file_of(path), ignored);
}

Result<fs::path> find_cluster_folder(const fs::path& path) {
  if (!cluster_exists(path)) {
    return bad_input("{}: no cluster here. Name one with --cluster, or make one with `heliostat up`",
                     path.string());
  }
  return absolute_with_links(file_of(path)).parent_path();
}

Result<Cluster> load_cluster(const fs::path& path) {
  Cluster cluster;
  cluster.folder = HELIO_TRY(find_cluster_folder(path));
  if (is_taken(cluster.folder / Cluster::kGrowthFolderName / Cluster::kFileName)) {
    return failed(
        "{}: a growth has not finished writing its files. If it was interrupted, repeat its command",
        cluster.folder.string());
  }
  const TomlFile file = HELIO_TRY(TomlFile::load(file_of(path)));
  const TomlValue root = file.root();
  read_roster(root, cluster);
  HELIO_TRY(file.finish());

  Fabric fabric = HELIO_TRY(load_fabric(cluster.folder / Cluster::kFabricFileName));
  check_counts(cluster, fabric, root["nodes"]);
  HELIO_TRY(file.finish());
  const Layout layout = layout_of(cluster, fabric);
  struct LiveSite : Site {
    using Site::Site;
    PairSpool spool;
  };
  auto site = std::make_shared<LiveSite>(std::move(fabric), layout);
  site->pairs = &site->spool;
  site->packet_budget = cluster.packet_budget;
  std::error_code ignored;
  site->real_tors |= fs::exists(cluster.folder / kTorsFileName, ignored);
  site->may_have_run_0_5 = !made_after_0_5(cluster.credentials());
  cluster.site = std::move(site);
  return cluster;
}

Result<Roster> parse_roster(std::string_view text, std::string name) {
  const TomlFile file = HELIO_TRY(TomlFile::parse(text, std::move(name)));
  Roster roster;
  read_roster(file.root(), roster);
  HELIO_TRY(file.finish());
  return roster;
}

Result<Cluster> create_cluster(const fs::path& folder, const Fabric& fabric, const Roster& roster) {
  if (cluster_exists(folder)) return bad_input("{}: already holds a cluster", folder.string());
  HELIO_TRY(refuse_what_is_in_the_way(folder, fabric, roster));
  HELIO_TRY(make_private_folder(folder));
  HELIO_TRY(issue_credentials(Cluster{.folder = folder}.credentials(), roster.members));
  if (!is_taken(folder / Cluster::kFabricFileName))
    HELIO_TRY(replace_whole_file(folder / Cluster::kFabricFileName, to_toml(fabric), kPublicFile));
  HELIO_TRY(replace_whole_file(folder / Cluster::kNewMarkName, "", kPublicFile));
  HELIO_TRY(save_roster(folder, roster));
  return load_cluster(folder);
}

Result<> save_roster(const fs::path& folder, const Roster& roster) {
  const fs::path path = folder / Cluster::kFileName;
  if (cluster_exists(folder))
    return edit_whole_file(path, [&](const std::string&) { return roster_text(roster); });
  HELIO_TRY(replace_whole_file(path, roster_text(roster), kPublicFile));
  return sync_path(folder);
}

}  // namespace heliostat
