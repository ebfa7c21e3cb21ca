// Decides where each process of a new cluster runs.
#pragma once

#include <optional>

#include "runtime/cluster/cluster.h"
#include "runtime/system/sockets.h"

namespace heliostat {

// A cluster on this machine, on ports that stay reserved while this lives.
struct LocalPlacement {
  Roster roster;
  std::vector<ReservedPort> ports;
};
Result<LocalPlacement> place_locally(const Fabric& fabric, const Layout& layout, bool control_only = false);
// The ports of an existing cluster. Fails if one is taken, or unless all of it runs on this machine.
Result<std::vector<ReservedPort>> reserve_again(const Cluster& cluster);
// While a cluster is down, the kernel may give the ports that it chose for it to other programs. Replaces
// those, here and in the cluster file, and returns every port that it could reserve. Fails if the
// cluster's own processes hold them.
Result<std::vector<ReservedPort>> replace_lost_ports(Cluster& cluster);

// A count that is left empty follows from the number of machines.
struct PlacementOptions {
  std::optional<std::int64_t> tor_hosts;
  std::optional<std::int64_t> collectors;
  std::optional<std::int64_t> gateways;
  std::int64_t spare_controllers = 2;
  std::int64_t first_port = 7400;
  std::int64_t packet_budget = 25'000;
  bool no_emulation = false;  // Static and rotor spines then get no process.
  bool control_only = false;  // Likewise, and as in Roster.
};

// Refuses a placement that fails check_machine_losses().
Result<Roster> place_on_machines(const Fabric& fabric, const std::vector<std::string>& listed,
                                 const PlacementOptions& options);

// One name or address a line. '#' starts a comment.
Result<std::vector<std::string>> load_machines(const std::filesystem::path& path);

// Slows the timing settings that `fabric_file` leaves unset, for machines that are about 2 ms apart. Stages
// come no faster than the leader may write.
Result<> allow_for_distance(Fabric& fabric, const std::filesystem::path& fabric_file,
                            Duration leader_write_gap);

// The same roster with just its first so many controllers started. Where it lacks places for them and two
// spares, each new one goes on the machine with the fewest controllers. Refuses to put half of the voters on
// one machine, unless there are fewer than three of either.
Result<Roster> with_replicas(Roster roster, std::size_t replicas);

}  // namespace heliostat
