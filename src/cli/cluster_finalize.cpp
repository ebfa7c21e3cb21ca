#include "cli/operator_command.h"
#include "control/operator/drain_view.h"
#include "control/operator/health.h"
#include "control/operator/release_view.h"

namespace heliostat {
namespace {

class ClusterFinalize final : public OperatorCommand {
 public:
  Usage usage() override {
    return changing({.words = "cluster finalize",
                     .summary = "Complete an upgrade, after which the earlier release can no longer run",
                     .examples = {"heliostat cluster finalize"}});
  }

  Result<> run() override {
    const Cluster cluster = HELIO_TRY(cluster_.load());
    Survey survey = status_survey(all_nodes_of(cluster));
    HELIO_TRY(conduct(cluster, survey));
    const ControllerStatus* leader = best_status(*cluster.site, replicas_of(cluster), survey);
    if (const OtherVersion& other = survey.other_version(); leader == nullptr && !other.nodes.empty())
      return failed("nothing was finalized: {}", other_version_advice(other.nodes.size(), other.release));
    if (leader == nullptr || !leader->leading)
      return failed("nothing was finalized, as no leader answers. `heliostat status` says why");

    const std::map<NodeId, Release> releases = releases_in(survey);
    for (const auto& [node, release] : releases) {
      if (release.newest <= newest_version()) continue;
      return failed(
          "nothing was finalized: {} runs Heliostat {}, but this command is of {}. Use the later one",
          node.name(), release.name, release_name());
    }
    if (leader->log_version == newest_version())
      return present({}, fmt::format("The cluster is already at version {}.", newest_version()));

    std::vector<std::string> old;
    std::vector<std::string> silent;
    std::vector<std::string> left_behind;
    const std::set<NodeId> needed = needed_nodes(cluster, *leader);
    for (const NodeId node : all_nodes_of(cluster)) {
      const auto found = releases.find(node);
      if (found != releases.end() && found->second.newest == newest_version()) continue;
      if (!needed.contains(node)) {
        left_behind.push_back(node.name());
      } else if (found == releases.end()) {
        silent.push_back(node.name() + " does not answer");
      } else {
        old.push_back(fmt::format("{} runs {}", node.name(), found->second.name));
      }
    }
    HELIO_TRY(check_none_holds_back(old, silent));
    HELIO_TRY(change(cluster, Finalize{newest_version()},
                     fmt::format("The cluster is now at version {}.", newest_version())));
    if (!left_behind.empty()) {
      fmt::print(stderr,
                 "note: before these spare or drained processes can serve, their machines need {}: {}\n",
                 release_name(), first_names(left_behind, kMostNamed));
    }
    return {};
  }

 private:
  static constexpr std::size_t kMostNamed = 12;

  static Result<> check_none_holds_back(const std::vector<std::string>& old,
                                        const std::vector<std::string>& silent) {
    std::vector<std::string> reasons;
    if (!old.empty()) {
      reasons.push_back(fmt::format("{}. Install {} there, and run `heliostat cluster restart`",
                                    first_names(old, kMostNamed), release_name()));
    }
    if (!silent.empty()) {
      reasons.push_back(fmt::format(
          "{}. Start or reconnect what is silent. If it is to stay off, drain it, or remove the replica",
          first_names(silent, kMostNamed)));
    }
    return reasons.empty() ? Result<>()
                           : failed("nothing was finalized, as {}", fmt::join(reasons, ". Also, "));
  }

  // The members, and every other process that is not drained.
  static std::set<NodeId> needed_nodes(const Cluster& cluster, const ControllerStatus& leader) {
    std::vector<DrainView> done = leader.drains;
    std::erase_if(done, [](const DrainView& drain) { return !drain.waits.empty(); });
    const std::set<NodeId> drained = drained_nodes(*cluster.site, done);
    std::set<NodeId> needed;
    for (const NodeId node : cluster.working_nodes()) {
      if (node.role != Role::kController && !drained.contains(node)) needed.insert(node);
    }
    for (const ReplicaView& member : leader.replicas) needed.insert(node_of(member.id));
    return needed;
  }
};

const RegisterCommand<ClusterFinalize> kRegisteredClusterFinalize;

}  // namespace
}  // namespace heliostat
