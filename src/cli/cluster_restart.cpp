#include "cli/cluster_option.h"
#include "deploy/readiness.h"
#include "runtime/clients/token_permission.h"
#include "runtime/http/endpoint.h"

namespace heliostat {
namespace {

class ClusterRestart : public Command {
 public:
  Usage usage() override {
    return {"cluster restart",
            "Restart a cluster's processes one at a time, while it runs",
            {{"NODE", &chosen_, "Roles or nodes, such as collector or tor:3; by default all"},
             cluster_.option(),
             cluster_.token_option(),
             {"--timeout-s", &timeout_s_, "How long to wait for each", false, {}, {{1, 86400}}}},
            {"heliostat cluster restart", "heliostat cluster restart controller switch:50"}};
  }

  Result<> run() override {
    const Cluster cluster = HELIO_TRY(cluster_.load());
    const std::vector<NodeId> serving = HELIO_TRY(serving_nodes(cluster));
    std::vector<NodeId> nodes = chosen_.empty() ? serving : std::vector<NodeId>();
    for (const std::string& name : chosen_) {
      const std::size_t before = nodes.size();
      std::ranges::copy_if(serving, std::back_inserter(nodes),
                           [&](NodeId id) { return id.name() == name || name_of(id.role) == name; });
      if (nodes.size() == before) return bad_input("the cluster has no role or node called \"{}\"", name);
    }
    HELIO_TRY(check_token_allows(cluster, Permission::kOperate));
    // The launcher holds the viewers' token, which may have changed.
    if (std::error_code ignored; exists(cluster.folder / kLauncherFileName, ignored))
      std::ignore = offer_live_page(cluster);
    return rolling_restart(cluster, nodes, timeout_s_ * 1s, [](NodeId id, Duration took) {
      fmt::print("{} is back after {:.0f} ms\n", id.name(), in_ms(took));
      std::fflush(stdout);
    });
  }

 private:
  ClusterOption cluster_;
  std::vector<std::string> chosen_;
  std::int64_t timeout_s_ = 60;
};

const RegisterCommand<ClusterRestart> kRegisteredClusterRestart;

}  // namespace
}  // namespace heliostat
