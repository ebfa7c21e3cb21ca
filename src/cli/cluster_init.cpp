#include "cli/cluster_option.h"
#include "cli/fabric_options.h"
#include "cli/refuse_pipe.h"
#include "deploy/new_mark.h"
#include "deploy/placement.h"
#include "deploy/shares.h"
#include "runtime/cluster/budget_fit.h"
#include "runtime/net/link_rules.h"

namespace heliostat {
namespace {

class ClusterInit : public Command {
 public:
  Usage usage() override {
    const auto number = [](std::string name, Option::Target target, std::string help, double low,
                           double high) {
      return Option{std::move(name), target, std::move(help), false, {}, {{low, high}}};
    };
    std::vector<Option> options{
        {"HOSTS", &hosts_file_, "A file with the name or address of one machine on each line", true},
        cluster_.option(),
        number("--first-port", &placement_.first_port, "Each machine's ports count up from here", 1, 65534),
        number("--spare-controllers", &placement_.spare_controllers, "Places for replicas to be added later",
               0, kMaxReplicas),
        number("--tor-hosts", &placement_.tor_hosts,
               "Number of ToR host processes; by default one a free machine", 1, kMaxTors),
        number("--collectors", &placement_.collectors,
               "Number of collectors; by default it grows with the hosts", 1, kMaxTors),
        number("--gateways", &placement_.gateways,
               "Number of gateways; by default none up to about 150 machines", 0, kMaxTors),
        number("--packet-budget", &placement_.packet_budget,
               "Packets a second, each way, for one process; 0 for no limit", 0, kMaxPacketBudget),
        {"--no-emulation", &placement_.no_emulation,
         "The ToRs are real, so static and rotor spines need no process"},
        {"--control-only", &placement_.control_only,
         "Hosts will play only a trace's counters, and emulate no traffic"}};
    std::ranges::move(fabric_.fabric_options(), std::back_inserter(options));
    return {
        "cluster init",
        "Place the roles on a list of machines, and write the cluster's folder with a share for each machine",
        options,
        {"heliostat cluster init hosts.txt --cluster larkspur --fabric fabric.toml"}};
  }

  Result<> run() override {
    if (placement_.no_emulation && placement_.control_only)
      return bad_input("--no-emulation is for real ToRs, and --control-only for a trace; give one of them");
    const std::vector<std::string> machines = HELIO_TRY(load_machines(hosts_file_));
    HELIO_TRY(refuse_pipe(fabric_.fabric));
    Fabric fabric = HELIO_TRY(fabric_.chosen_fabric());
    const Roster roster = HELIO_TRY(place_on_machines(fabric, machines, placement_));
    HELIO_TRY(allow_for_distance(fabric, fabric_.fabric, write_gap(roster, fabric, Role::kController)));
    HELIO_TRY(fit_to_budget(fabric, fabric_.fabric, budget_of(roster)));
    const Cluster cluster = HELIO_TRY(create_cluster(cluster_.path, fabric, roster));
    HELIO_TRY(note_original_mark(cluster));
    HELIO_TRY(write_shares(cluster));
    fmt::print(
        "Placed {} replicas, {} collectors, {} switches, {} gateways and {} ToR hosts on {} machines.\n"
        "Copy {}/NAME to the machine NAME, and run `heliostat cluster serve` there.\n"
        "Keep the rest of the folder to yourself: it has every key.\n",
        fabric.consensus.replicas, roster.count(Role::kCollector), roster.count(Role::kSwitch),
        roster.count(Role::kGateway), roster.count(Role::kTor), machines.size(),
        shares_folder(cluster).string());
    return {};
  }

 private:
  std::string hosts_file_;
  ClusterOption cluster_;
  FabricOptions fabric_;
  PlacementOptions placement_;
};

const RegisterCommand<ClusterInit> kRegisteredClusterInit;

}  // namespace
}  // namespace heliostat
