#include "cli/cluster_option.h"
#include "cli/fabric_options.h"
#include "deploy/background.h"
#include "deploy/core_plan.h"
#include "deploy/grown_folder.h"
#include "deploy/new_mark.h"
#include "deploy/placement.h"
#include "deploy/shares.h"
#include "deploy/supervisor.h"
#include "runtime/http/endpoint.h"

namespace heliostat {
namespace {

class Up : public Command {
 public:
  Usage usage() override {
    std::vector<Option> options = fabric_.fabric_options();
    options.push_back(cluster_.option());
    options.push_back({"--tor-hosts",
                       &tor_hosts_,
                       "Number of ToR host processes of a new cluster; real ToRs need one each",
                       false,
                       {},
                       {{1, kMaxTors}}});
    options.push_back({"--no-restart", &no_restart_, "Leave a node that dies dead"});
    return {"up",
            "Start a cluster on this machine, and leave it running",
            options,
            {"heliostat up --tors 64", "heliostat up --fabric fabric.toml --cluster /tmp/big"}};
  }

  Result<> run() override {
    std::vector<ReservedPort> ports;
    const Cluster cluster = HELIO_TRY(cluster_exists(cluster_.path) ? reopen(ports) : create(ports));
    HELIO_TRY(start_in_background(cluster, !no_restart_));
    const Fabric& fabric = cluster.site->fabric;
    fmt::print("{} ToRs and {} spines are up, as {} processes. The cluster's folder is {}\n", fabric.tors,
               fabric.spine_count(), cluster.working_nodes().size(), cluster.folder.string());
    fmt::print("{}", offer_live_page(cluster).value_or(""));
    return {};
  }

 private:
  Result<Cluster> create(std::vector<ReservedPort>& ports) const {
    const Fabric fabric = HELIO_TRY(fabric_.chosen_fabric());
    Layout layout = live_layout(fabric.tors);
    layout.hosts = tor_hosts_.value_or(layout.hosts);
    if (layout.hosts > fabric.tors) return bad_input("--tor-hosts: the fabric has only {} ToRs", fabric.tors);
    LocalPlacement placed = HELIO_TRY(place_locally(fabric, layout));
    ports = std::move(placed.ports);
    Cluster cluster = HELIO_TRY(create_cluster(cluster_.path, fabric, placed.roster));
    HELIO_TRY(note_original_mark(cluster));
    return cluster;
  }

  Result<Cluster> reopen(std::vector<ReservedPort>& ports) const {
    if (const auto folder = HELIO_TRY(find_cluster_folder(cluster_.path)); !find_supervisor(folder)) {
      HELIO_TRY(finish_writing_growth(folder));
      unmark_growth(folder);
    }
    Cluster cluster = HELIO_TRY(cluster_.load());
    const std::string_view remedy =
        find_supervisor(cluster.folder)
            ? "It is running. Name a new folder with --cluster, or run `heliostat down` first"
            : "Name a new folder with --cluster, or remove this one";
    if (fabric_.any_given() && to_toml(HELIO_TRY(fabric_.chosen_fabric())) != to_toml(cluster.site->fabric)) {
      return bad_input("{}: holds a cluster with another fabric. {}", cluster.folder.string(), remedy);
    }
    if (tor_hosts_ && std::cmp_not_equal(*tor_hosts_, cluster.site->layout.hosts)) {
      return bad_input("{}: holds a cluster of {} ToR hosts. {}", cluster.folder.string(),
                       cluster.site->layout.hosts, remedy);
    }
    HELIO_TRY(require_keys(cluster, cluster.working_nodes()));
    if (!find_supervisor(cluster.folder)) ports = HELIO_TRY(replace_lost_ports(cluster));
    return cluster;
  }

  FabricOptions fabric_;
  ClusterOption cluster_;
  std::optional<std::int64_t> tor_hosts_;
  bool no_restart_ = false;
};

const RegisterCommand<Up> kRegisteredUp;

}  // namespace
}  // namespace heliostat
