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
    if (next.tors < current.tors)
      return bad_input(
          "{}: has {} ToRs, and the cluster {}. A cluster cannot shrink, but ToRs can be drained", path_,
          next.tors, current.tors);
    const bool grows = next.tors > current.tors;
    ApplyFabric request{list_settings(next)};
    if (grows) {
      HELIO_TRY(check_can_grow(cluster));
      std::erase_if(request.settings, [](const Setting& setting) {
        return setting.name == "tors" || setting.name.ends_with(".matchings");
      });
    }
    OperatorReply reply = HELIO_TRY(call_controller(cluster, std::move(request), call_));
    if (reply.outcome != Outcome::kDone) return present(reply, "");
    if (grows) {
      HELIO_TRY(restart_together(cluster, kTimeToGrow, [&] { return save(cluster, next); }));
      return present(reply, fmt::format("The cluster has restarted with {} ToRs.", next.tors));
    }
    if (const Result<> saved = save(cluster, next); !saved) reply.text = saved.error().message;
    return present(reply,
                   fmt::format("The settings are in force. The policy is {}.", name_of(next.planner.policy)));
  }

 private:
  static constexpr Duration kTimeToGrow = 120s;

  static Result<> check_can_grow(const Cluster& cluster) {
    const bool one_machine = std::ranges::all_of(cluster.members, [&](const Member& member) {
      return member.address.host == cluster.members.front().address.host;
    });
    std::error_code ignored;
    if (exists(cluster.folder / kTorsFileName, ignored) || has_devices(cluster.folder))
      return bad_input("nothing was applied: this command adds only emulated ToRs, on emulated switches");
    if (one_machine && find_supervisor(cluster.folder)) return {};
    return bad_input(
        "nothing was applied: more ToRs need every process restarted, and not all run under a supervisor of "
        "this "
        "folder. Stop the cluster, make this file the fabric.toml of every machine, and start it again. It "
        "keeps its "
        "log, pins and credentials");
  }

  // The file that it replaces may hold an operator's comments.
  static Result<> save(const Cluster& cluster, const Fabric& next) {
    const std::string text = to_toml(next);
    if (text == to_toml(cluster.site->fabric)) return {};
    const std::filesystem::path path = cluster.folder / Cluster::kFabricFileName;
    HELIO_TRY(replace_whole_file(path.string() + ".before", HELIO_TRY(read_whole_file(path)), kPublicFile));
    return edit_whole_file(path, [&](const std::string& /*old*/) { return text; });
  }

  std::string path_;
};

const RegisterCommand<FabricApply> kRegisteredFabricApply;

}  // namespace
}  // namespace heliostat
