#include "deploy/shares.h"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <map>
#include <set>

#include "base/atomic_file.h"
#include "deploy/new_mark.h"
#include "drivers/gnmi/devices_file.h"
#include "drivers/tors_file.h"
#include "fabric/fabric_file.h"
#include "runtime/cluster/credentials.h"
#include "runtime/cluster/tokens.h"
#include "runtime/system/files.h"

namespace heliostat {
namespace {

namespace fs = std::filesystem;

using FileNames = std::set<fs::path>;  // In `credentials`.

// A file that cannot be looked at may be there, and opening it will give the cause.
bool may_exist(const fs::path& path) {
  std::error_code error;
  return fs::exists(path, error) || error;
}

bool is_for_clients(const fs::path& name) {
  return std::ranges::any_of(kFolderCredentials, [&](Credential kind) {
    return name == identity_file({}, kind) || name == token_file({}, kind);
  });
}

void add_credentials_of(const Cluster& cluster, NodeId node, FileNames& names) {
  names.insert({authority_file({}), identity_file({}, node)});
  // A folder from 0.3.0 lacks some of these, and revoked ones may have been deleted.
  const auto offer = [&](const fs::path& name) {
    if (may_exist(cluster.credentials() / name)) names.insert(name);
  };
  offer(identity_file({}, Credential::kViewer));
  offer(token_file({}, Credential::kViewer));
  if (node.role == Role::kTor) offer(identity_file({}, Credential::kFeeder));
  if (node.role == Role::kController) {
    for (const Credential kind : {Credential::kScheduler, Credential::kOperator}) {
      offer(identity_file({}, kind));
      offer(token_file({}, kind));
    }
  }
}

// Nothing is synced: a share can be written again, and a thousand of them have some 7,000 files.
Result<> write_into_share(std::string_view bytes, const fs::path& to, mode_t mode) {
  const std::unique_ptr<AtomicFile> file = HELIO_TRY(AtomicFile::create(to, kUnfinishedSuffix, mode));
  HELIO_TRY(file->append(bytes));
  return file->commit_unsynced();
}

Result<> copy_into_share(const fs::path& from, const fs::path& to, mode_t mode) {
  return write_into_share(HELIO_TRY(read_whole_file(from)), to, mode);
}

// Gives the share the very file that `twin`, another share, has. False if it must be written instead: there
// is no twin, or the file system has no hard links, or no more for that file.
bool link_into_share(const fs::path& twin, const fs::path& to) {
  if (twin.empty()) return false;
  const fs::path draft = to.native() + std::string(kUnfinishedSuffix);
  unlink(draft.c_str());
  return link((twin / to.filename()).c_str(), draft.c_str()) == 0 && rename(draft.c_str(), to.c_str()) == 0;
}

// A list of fibres may be in a file anywhere on this machine, so a share gets them written in place.
Result<std::string> fabric_for_shares(const Cluster& cluster) {
  if (cluster.site->fabric.demand_aware.cabling.own) return to_toml(cluster.site->fabric);
  return read_whole_file(cluster.folder / Cluster::kFabricFileName);
}

Result<> make_share_folder(const fs::path& path) {
  if (mkdir(path.c_str(), S_IRWXU) != 0)
    return errno == EEXIST ? Result<>() : system_failure("create", path.string());
  give_folder_to_owner(path);
  return {};
}

// Listing every host in every host's share would take space that grows with the square of their number.
std::string abridged_roster(Roster without_hosts, std::span<const Member> hosts) {
  std::vector<Member>& members = without_hosts.members;
  members.insert(std::ranges::upper_bound(members, hosts.front().id, {}, &Member::id), hosts.begin(),
                 hosts.end());
  return roster_text(without_hosts);
}

Result<> write_share(const Cluster& cluster, const fs::path& folder, const FileNames& names,
                     std::string_view fabric, std::string_view roster, const fs::path& twin) {
  const fs::path credentials = Cluster{.folder = folder}.credentials();
  for (const fs::path& made : {folder, credentials, folder / kFoundingFolderName})
    HELIO_TRY(make_share_folder(made));
  std::error_code error;
  for (const fs::path& held : fs::directory_iterator(credentials, error)) {
    // The key of a process that has moved away, or a client's that was deleted. Any other file is not ours.
    const fs::path name = held.filename();
    const bool stale =
        !names.contains(name) && (is_for_clients(name) || may_exist(cluster.credentials() / name));
    if (stale && unlink(held.c_str()) != 0) return system_failure("remove", held.string());
  }
  if (error) return failed("cannot list {}: {}", credentials.string(), error.message());
  for (const fs::path& name : names) {
    HELIO_TRY(copy_into_share(cluster.credentials() / name, credentials / name,
                              name == authority_file({}) ? kPublicFile : kPrivateFile));
  }
  if (!link_into_share(twin, folder / Cluster::kFabricFileName))
    HELIO_TRY(write_into_share(fabric, folder / Cluster::kFabricFileName, kPublicFile));
  HELIO_TRY(write_into_share(roster, folder / Cluster::kFileName, kPublicFile));
  for (const std::string_view name : {kDevicesFileName, kTorsFileName, Cluster::kNewMarkName}) {
    if (may_exist(cluster.folder / name)) {
      if (!link_into_share(twin, folder / name))
        HELIO_TRY(copy_into_share(cluster.folder / name, folder / name, kPublicFile));
    } else if (unlink((folder / name).c_str()) != 0 && errno != ENOENT) {
      return system_failure("remove", (folder / name).string());
    }
  }
  return {};
}

}  // namespace

fs::path shares_folder(const Cluster& cluster) { return cluster.folder / "machines"; }

Result<std::size_t> write_shares(const Cluster& cluster) {
  HELIO_TRY(load_devices(cluster.folder / kDevicesFileName, cluster.site->fabric, cluster.site->cabling));
  HELIO_TRY(load_tors(cluster.folder / kTorsFileName, *cluster.site));
  struct Share {
    FileNames names;
    std::vector<Member> members;
  };
  std::map<std::string, Share> shares;
  for (const Member& member : cluster.members) {
    const std::string& host = member.address.host;
    if (host.empty() || host.starts_with('.') || host.contains('/'))
      return bad_input("{} is on \"{}\", which is not a host name or address", member.id.name(), host);
    HELIO_TRY(require_keys(cluster, {&member.id, 1}));
    add_credentials_of(cluster, member.id, shares[host].names);
    shares[host].members.push_back(member);
  }
  HELIO_TRY(make_share_folder(shares_folder(cluster)));
  const std::string fabric = HELIO_TRY(fabric_for_shares(cluster));
  const std::string whole_roster = HELIO_TRY(read_whole_file(cluster.folder / Cluster::kFileName));
  const auto is_host = [](const Member& member) { return member.id.role == Role::kTor; };
  Roster without_hosts = static_cast<const Roster&>(cluster);
  without_hosts.unabridged_hosts = cluster.count(Role::kTor);
  std::erase_if(without_hosts.members, is_host);
  // The lists of ToRs, ports and fibres grow with the boxes too, so the boxes' shares have one copy between
  // them.
  fs::path last_box;
  for (const auto& [host, share] : shares) {
    const fs::path folder = shares_folder(cluster) / host;
    const bool abridged = cluster.has_many_boxes() && std::ranges::all_of(share.members, is_host);
    HELIO_TRY(write_share(cluster, folder, share.names, fabric,
                          abridged ? abridged_roster(without_hosts, share.members) : whole_roster,
                          abridged ? last_box : fs::path()));
    if (abridged) last_box = folder;
  }
  return shares.size();
}

std::optional<std::string> machine_of_share(const Cluster& cluster) {
  std::set<std::string> machines;
  for (const Member& member : cluster.members) {
    if (may_exist(identity_file(cluster.credentials(), member.id))) machines.insert(member.address.host);
  }
  return machines.size() == 1 ? std::optional(*machines.begin()) : std::nullopt;
}

Result<> require_keys(const Cluster& cluster, std::span<const NodeId> nodes) {
  for (const NodeId node : nodes) {
    const fs::path key = identity_file(cluster.credentials(), node);
    if (may_exist(key)) continue;
    const std::optional<std::string> owner = machine_of_share(cluster);
    return bad_input(
        "{} is missing{}. The key of {} is in the folder that `cluster init` wrote, and in its machines/{}",
        key.string(), owner ? fmt::format(": this is the share of {}", *owner) : "", node.name(),
        cluster.find(node)->address.host);
  }
  return {};
}

}  // namespace heliostat
