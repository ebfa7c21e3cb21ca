// Where each process of a cluster runs. docs/cluster.md describes the file.
#pragma once

#include <filesystem>
#include <memory>
#include <vector>

#include "protocol/node.h"
#include "runtime/cluster/address_book.h"
#include "runtime/system/address.h"

namespace heliostat {

struct Member {
  NodeId id;
  Address address;
  std::uint16_t http_port = 0;  // On the same host. 0 means none.
  bool spare = false;  // A place for a controller that supervisors start only if the replicas need it.
};

inline constexpr std::int64_t kMaxPacketBudget = 100'000'000;

// The contents of a cluster file.
struct Roster {
  std::string listen;              // The address on which every process listens. Empty means loopback.
  std::int64_t packet_budget = 0;  // Packets a second, each way, that no process should pass. 0 means any.
  bool local_sockets = true;       // Whether processes on one machine talk over Unix sockets, not TCP.
  // Whether hosts play only a trace's counters. The switches are then the demand-aware ones alone.
  bool control_only = false;
  std::vector<Member> members;  // In order of id. Each role's indexes count from 0 without a gap,
                                // but switches may start at the first demand-aware spine.
  // How many ToR hosts there are, if `members` has only one machine's. Hosts never dial each other.
  std::optional<std::size_t> unabridged_hosts;

  // Null if there is none, as for any client.
  [[nodiscard]] const Member* find(NodeId id) const;
  [[nodiscard]] std::size_t count(Role role) const;
  // Fails if the name is of the form "tor:3", and there is no such member.
  [[nodiscard]] Result<> check_if_process(std::string_view name) const;
  // Where a member listens.
  [[nodiscard]] Address listen_address(const Member& member) const;
  // The members' host that has this name, in any letter case, or that has it before its first dot.
  [[nodiscard]] Result<std::string> machine_named(std::string_view name) const;
  // Whether it has this member, and on `host` if one is given.
  [[nodiscard]] bool places(NodeId id, const std::optional<std::string>& host) const;
  // All but the spares; or only those on one host.
  [[nodiscard]] std::vector<NodeId> working_nodes(std::optional<std::string_view> host = {}) const;
  // The controllers that are not spare.
  [[nodiscard]] ReplicaSet started_controllers() const;
  // The host of each controller, by number.
  [[nodiscard]] std::vector<std::string> replica_machines() const;
};

// A cluster's folder, loaded. Immutable, so threads may share one.
struct Cluster : Roster {
  static constexpr std::string_view kFileName = "cluster.toml";
  static constexpr std::string_view kFabricFileName = "fabric.toml";
  // An empty file that lets empty replicas found a log. It goes, or is filled, once there is one.
  static constexpr std::string_view kNewMarkName = "new-cluster";
  // Holds the files of a growth until they are in place. See deploy/grown_folder.h.
  static constexpr std::string_view kGrowthFolderName = ".growth";

  std::filesystem::path folder;  // Absolute.
  std::shared_ptr<const Site> site;
  // What its clients show in place of the folder's credentials: a named credential's token, or a replica's
  // own key, as its HTTP API does.
  std::string token;
  std::optional<NodeId> serving;
  bool only_token = false;           // The folder's credentials do not stand in for `token`, even to read.
  std::optional<AddressBook> moves;  // In a process that runs for long enough to see its peers move.

  // Where to dial a member.
  [[nodiscard]] Address present_address(NodeId id) const;
  [[nodiscard]] std::vector<std::string> present_replica_machines() const;
  // Whether the ToRs and devices that no file lists are emulated, so that it can take a trace.
  [[nodiscard]] bool emulates_equipment() const { return control_only || site->layout.emulated(); }
  // Whether it has too many ToR hosts for every share to list them, or for `status` to dial them.
  [[nodiscard]] bool has_many_boxes() const;
  [[nodiscard]] std::filesystem::path credentials() const { return folder / "credentials"; }
};

// A name for files, such as "controller-2".
inline std::string file_stem(NodeId id) { return fmt::format("{}-{}", name_of(id.role), id.index); }

// `path` is a cluster's folder, or the cluster file in it.
Result<Cluster> load_cluster(const std::filesystem::path& path);
// The text of a cluster file, not checked against any fabric. `name` stands for the file in errors.
Result<Roster> parse_roster(std::string_view text, std::string name);
std::string roster_text(const Roster& roster);
Result<Roster> load_roster(const std::filesystem::path& path);
bool cluster_exists(const std::filesystem::path& path);
Result<std::filesystem::path> find_cluster_folder(const std::filesystem::path& path);

// Writes the cluster file, the fabric file, fresh credentials and the mark of a new cluster. Replaces
// nothing: it refuses a folder with any file that a cluster writes, but for a fabric file that says the same.
Result<Cluster> create_cluster(const std::filesystem::path& folder, const Fabric& fabric,
                               const Roster& roster);
// Replaces the cluster file.
Result<> save_roster(const std::filesystem::path& folder, const Roster& roster);

// Which of the fabric's processes the roster has.
Layout layout_of(const Roster& roster, const Fabric& fabric);

}  // namespace heliostat
