#include "cli/cluster_option.h"
#include "deploy/machine_loss.h"
#include "deploy/shares.h"
#include "drivers/gnmi/devices_file.h"
#include "drivers/tors_file.h"
#include "runtime/cluster/budget_fit.h"
#include "runtime/net/link_rules.h"

namespace heliostat {
namespace {

// A cluster that has no devices file yet may still be given one.
Result<> check_devices_listed(const Cluster& cluster) {
  const Site& site = *cluster.site;
  if (cluster.emulates_equipment() || !has_devices(cluster.folder)) return {};
  const std::filesystem::path file = cluster.folder / kDevicesFileName;
  const auto listed = HELIO_TRY(load_devices(file, site.fabric, site.cabling));
  for (const SpineId spine : site.fabric.spines(SpineKind::kDemandAware)) {
    for (const DeviceId id : site.cabling.devices(spine)) {
      if (!listed.contains(id)) return std::unexpected(unlisted_device(file, site.cabling, id));
    }
  }
  return {};
}

// ToRs on different machines may well use one name.
Result<> check_sockets_differ(const Cluster& cluster) {
  const std::filesystem::path file = cluster.folder / kTorsFileName;
  const RealTors tors = HELIO_TRY(load_tors(file, *cluster.site));
  std::map<std::pair<std::string, std::filesystem::path>, TorId> owners;
  for (const TorId tor : tors.ids()) {
    const Member* member = cluster.find(node_of(cluster.site->layout.host_of(tor)));
    if (tors[tor].socket.empty() || member == nullptr) continue;
    const std::string& machine = member->address.host;
    const TorId first = owners.try_emplace({machine, tors[tor].socket.lexically_normal()}, tor).first->second;
    if (first != tor)
      return bad_input("{}: ToRs {} and {} are both on {}, so each needs a socket of its own", file.string(),
                       first, tor, machine);
  }
  return {};
}

class ClusterSplit : public Command {
 public:
  Usage usage() override {
    return {"cluster split",
            "Write each machine's share of a cluster's folder again, as after an edit",
            {cluster_.option()},
            {"heliostat cluster split --cluster larkspur"}};
  }

  Result<> run() override {
    const Cluster cluster = HELIO_TRY(cluster_.load());
    HELIO_TRY(check_devices_listed(cluster));
    HELIO_TRY(check_sockets_differ(cluster));
    const std::size_t count = HELIO_TRY(write_shares(cluster));
    fmt::print("Wrote the shares of {} machines in {}\n", count, shares_folder(cluster).string());
    // No refusal: the edit may be what gets a cluster going again on the machines that it has left.
    if (const Result<> safe = check_machine_losses(cluster); !safe && !on_one_machine(cluster))
      fmt::print(stderr, "note: {}\n", safe.error().message);
    if (const Result<> kept = check_budget(cluster.site->fabric, budget_of(cluster)); !kept)
      fmt::print(stderr, "note: {}\n", kept.error().message);
    return {};
  }

 private:
  ClusterOption cluster_;
};

const RegisterCommand<ClusterSplit> kRegisteredClusterSplit;

}  // namespace
}  // namespace heliostat
