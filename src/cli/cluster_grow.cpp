#include "cli/fabric_change.h"
#include "fabric/growth.h"

namespace heliostat {
namespace {

class ClusterGrow final : public FabricChange {
 public:
  Usage usage() override {
    std::vector<Option> options = file_options();
    options.push_back(
        {"--hosts", &hosts_path_,
         "A file with one machine on each line: first those of the new real ToRs, in order, and "
         "then any for the new switches"});
    return changing_fabric(
        {.words = "cluster grow",
         .summary = "Add ToRs, demand-aware spines or fibres, with their processes, keys and shares",
         .options = std::move(options),
         .examples = {"heliostat cluster grow larger.toml --hosts more.txt"}});
  }

 private:
  Result<> change_to(const Cluster& cluster, const NextFabric& file) override {
    const Fabric& present_fabric = cluster.site->fabric;
    if (HELIO_TRY(check_growth(present_fabric, file.fabric))) return grow(cluster, file);
    const std::vector<Setting> before = list_settings(present_fabric);
    std::vector<std::string> changes;
    for (const auto& [name, value] : settings_unlike(list_settings(file.fabric), before)) {
      if (!changes_live(name))
        changes.push_back(fmt::format("{} from {} to {}", name, value_of(before, name), value));
    }
    if (!changes.empty()) {
      return bad_input(
          "nothing was applied: a growth only adds ToRs, demand-aware spines or fibres, and the file changes "
          "{}. "
          "A key that it leaves out has its default",
          fmt::join(changes, ", "));
    }
    HELIO_TRY(refuse_new_equipment(cluster));
    // As for a repeat after the restart. Only a leader shows that the folder was not just edited by hand.
    const OperatorReply reply = HELIO_TRY(call_controller(cluster, ShowWiring{}, call_));
    return present({.outcome = reply.outcome, .text = reply.outcome == Outcome::kDone ? "" : reply.text},
                   "The cluster has all those ToRs, spines and fibres already, so nothing was changed.");
  }
};

const RegisterCommand<ClusterGrow> kRegisteredClusterGrow;

}  // namespace
}  // namespace heliostat
