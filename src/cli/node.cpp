// The commands that run one process of a cluster, one for each role.
#include "cli/cluster_option.h"
#include "cli/node_process.h"
#include "deploy/node_pool.h"
#include "deploy/supervisor.h"
#include "emulation/link_model/steady_losses.h"
#include "runtime/http/endpoint.h"

namespace heliostat {
namespace {

constexpr EnumArray<Role, std::string_view> kSummaries{{
    "Run one controller replica",
    "Run one collector of demand reports",
    "Run the switch of one spine",
    "Run one host of ToRs",
    "Run one gateway between ToR hosts and switches",
}};

template <Role kRole>
class RunNode : public Command {
 public:
  Usage usage() override {
    std::vector<Option> options{{.name = "--id",
                                 .target = &index_,
                                 .help = "Its number in the cluster file",
                                 .required = true,
                                 .range = {{0, kMaxTors}}},
                                cluster_.option()};
    options.push_back(
        {"--data", &data_, "The folder for what it keeps on disk; by default under the cluster's"});
    const std::string role(name_of(kRole));
    return {role,
            std::string(kSummaries[kRole]),
            options,
            {"heliostat " + role + " --id 0 --cluster /etc/heliostat"}};
  }

  Result<> run() override {
    cluster_.dials_any_host = false;
    Cluster cluster = HELIO_TRY(cluster_.load());
    cluster.moves.emplace(cluster.folder / Cluster::kFileName);
    const NodeId id{kRole, static_cast<std::uint32_t>(index_)};
    Result<> outcome = run_node(
        cluster, id, data_.empty() ? data_folder_of(default_state_folder(cluster), id).string() : data_,
        [](auto&&... process) { return run_with_http(process..., steady_losses); });
    if (!outcome) outcome.error().message.insert(0, id.name() + ": ");
    return outcome;
  }

 private:
  ClusterOption cluster_;
  std::int64_t index_ = 0;
  std::string data_;
};

const RegisterCommand<RunNode<Role::kController>> kController;
const RegisterCommand<RunNode<Role::kCollector>> kCollector;
const RegisterCommand<RunNode<Role::kSwitch>> kSwitch;
const RegisterCommand<RunNode<Role::kTor>> kTor;
const RegisterCommand<RunNode<Role::kGateway>> kGateway;

}  // namespace
}  // namespace heliostat
