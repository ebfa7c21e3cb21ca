#include "cli/cluster_option.h"
#include "deploy/readiness.h"
#include "deploy/rewiring.h"
#include "deploy/setting_clash.h"
#include "runtime/clients/operator_client.h"
#include "runtime/clients/revocation_probe.h"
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
             {"--timeout-s",
              &timeout_s_,
              "How long to wait for each to be ready, or for a switch's traffic to move: 60 by default",
              false,
              {},
              {{1, 86400}}},
             {"--force", &force_, "Go ahead even if traffic may be dropped"}},
            {"heliostat cluster restart", "heliostat cluster restart controller switch:50"}};
  }

  Result<> run() override {
    const Cluster cluster = HELIO_TRY(cluster_.load());
    HELIO_TRY(check_not_revoked(cluster, Permission::kOperate, replicas_of(cluster)));
    HELIO_TRY(check_token_allows(cluster, Permission::kOperate));
    const std::vector<NodeId> serving = HELIO_TRY(serving_nodes(cluster));
    std::vector<NodeId> nodes = chosen_.empty() ? serving : std::vector<NodeId>();
    for (const std::string& name : chosen_) {
      const auto is_named = [&](NodeId id) { return id.name() == name || name_of(id.role) == name; };
      if (std::ranges::none_of(serving, is_named))
        return bad_input("the cluster has no role or node called \"{}\"", name);
      std::ranges::copy_if(serving, std::back_inserter(nodes),
                           [&](NodeId id) { return is_named(id) && std::ranges::count(nodes, id) == 0; });
    }
    const std::vector<NodeId> off = HELIO_TRY(drained_and_off(cluster));
    for (const NodeId id : off) {
      if (std::ranges::count(chosen_, id.name()) == 0 && std::erase(nodes, id) > 0)
        fmt::print(stderr, "note: {} is drained and does not answer, so it is not restarted\n", id.name());
    }
    // The launcher holds the viewers' token, which may have changed.
    if (std::error_code ignored; exists(cluster.folder / kLauncherFileName, ignored))
      std::ignore = offer_live_page(cluster);
    RestartPatience waits{.ready = timeout_s_.value_or(60) * 1s};
    if (!force_) waits.room = waits.ready;
    const SettingClash clash = HELIO_TRY(find_setting_clash(cluster, serving));
    if (const Result<> safe = check_edit(cluster, nodes, clash); !safe)
      return failed("nothing was restarted: {}", safe.error().message);
    if (!clash.nodes.empty()) {
      const std::string why =
          fmt::format("old and new processes cannot work together after this change of {}", clash.keys);
      if (!clash.idle && !force_) {
        return failed(
            "nothing was restarted, as {}. `heliostat cluster restart --force` restarts all at once, which "
            "stops traffic for a few seconds",
            why);
      }
      if (std::ranges::all_of(clash.nodes, [&](NodeId id) { return std::ranges::count(nodes, id) > 0; })) {
        HELIO_TRY(restart_together(cluster, nodes, waits.ready));
        fmt::print("{} processes have restarted at once, as {}.\n", nodes.size(), why);
        return {};
      }
      fmt::print(stderr, "note: {}, so restart the rest too\n", why);
    }
    return rolling_restart(cluster, nodes, waits, [](NodeId id, Duration took) {
      fmt::print("{} is back after {:.0f} ms\n", id.name(), in_ms(took));
      std::fflush(stdout);
    });
  }

 private:
  [[nodiscard]] Result<> check_edit(const Cluster& cluster, const std::vector<NodeId>& nodes,
                                    const SettingClash& clash) const {
    for (const auto& [id, why] : clash.cannot_return) {
      if (std::ranges::count(nodes, id) > 0) return failed("{} would not come back: {}", id.name(), why);
    }
    if (!clash.disagreement.empty() && !force_)
      return failed("{}. Give every machine the same file", clash.disagreement);
    if (!clash.rewires) return {};
    // A clash under traffic needs --force anyway.
    return check_rewiring(cluster, clash.next, clash.nodes.empty() && !clash.idle && !force_);
  }

  ClusterOption cluster_;
  std::vector<std::string> chosen_;
  std::optional<std::int64_t> timeout_s_;
  bool force_ = false;
};

const RegisterCommand<ClusterRestart> kRegisteredClusterRestart;

}  // namespace
}  // namespace heliostat
