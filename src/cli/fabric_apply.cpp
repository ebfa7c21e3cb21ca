#include <algorithm>

#include "cli/operator_command.h"
#include "deploy/readiness.h"
#include "deploy/supervisor.h"
#include "drivers/gnmi/devices_file.h"
#include "drivers/tors_file.h"
#include "fabric/fabric_file.h"
#include "runtime/system/files.h"

namespace heliostat {
namespace {

class FabricApply final : public OperatorCommand {
 public:
  Usage usage() override {
    return changing(
        {.words = "fabric apply",
         .summary = "Give a running cluster new planner settings, or more ToRs, which restarts it",
         .options = {{"FILE", &path_, "A whole fabric file; without `tors`, the size stays", true}},
         .examples = {"heliostat fabric apply next.toml"}});
  }

  Result<> run() override {
    const Cluster cluster = HELIO_TRY(cluster_.load());
    const Fabric& current = cluster.site->fabric;
    const Fabric next = HELIO_TRY(load_next_fabric(path_, current));
    const bool grows = next.tors > current.tors;
    if (std::error_code ignored;
        grows && (exists(cluster.folder / kTorsFileName, ignored) || has_devices(cluster.folder)))
      return bad_input("nothing was applied: only emulated ToRs can be added, on emulated switches");
    OperatorReply reply = HELIO_TRY(call_controller(cluster, ApplyFabric{list_settings(next)}, call_));
    if (reply.outcome != Outcome::kDone || (grows && !supervised_here(cluster)))
      return present(reply, "The log is ready for more ToRs.");
    if (grows) {
      HELIO_TRY(restart_together(cluster, kTimeToGrow, [&] { return save(cluster, next); }));
      reply.text.clear();
      return present(reply, fmt::format("The cluster has restarted with {} ToRs.", next.tors));
    }
    if (const Result<> saved = save(cluster, next); !saved) reply.text = saved.error().message;
    return present(reply,
                   fmt::format("The settings are in force. The policy is {}.", name_of(next.planner.policy)));
  }

 private:
  static constexpr Duration kTimeToGrow = 120s;

  static bool supervised_here(const Cluster& cluster) {
    return find_supervisor(cluster.folder) && std::ranges::all_of(cluster.members, [&](const Member& member) {
             return member.address.host == cluster.members.front().address.host;
           });
  }

  // The file that it replaces may hold an operator's comments.
  static Result<> save(const Cluster& cluster, const Fabric& next) {
    std::string text = to_toml(next);
    if (text == to_toml(cluster.site->fabric)) return {};
    const std::filesystem::path path = cluster.folder / Cluster::kFabricFileName;
    const std::string earlier = HELIO_TRY(read_whole_file(path));
    HELIO_TRY(save_whole_file(path.string() + ".before", earlier, kPublicFile));
    return edit_whole_file(path, [&](const std::string& /*old*/) { return text; });
  }

  std::string path_;
};

const RegisterCommand<FabricApply> kRegisteredFabricApply;

}  // namespace
}  // namespace heliostat
