#include "cli/cluster_option.h"
#include "deploy/equipment_checks.h"
#include "deploy/machine_loss.h"
#include "deploy/shares.h"
#include "runtime/cluster/budget_fit.h"
#include "runtime/cluster/equipment_files.h"
#include "runtime/net/link_rules.h"

namespace heliostat {
namespace {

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
    HELIO_TRY(
        check_equipment_files(cluster, cluster.folder / kDevicesFileName, cluster.folder / kTorsFileName));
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
