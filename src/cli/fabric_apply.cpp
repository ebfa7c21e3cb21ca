#include "cli/fabric_change.h"
#include "deploy/machine_loss.h"
#include "fabric/growth.h"
#include "runtime/clients/fabric_request.h"
#include "runtime/system/files.h"

namespace heliostat {
namespace {

class FabricApply final : public FabricChange {
 public:
  Usage usage() override {
    std::vector<Option> options = file_options();
    options.push_back({"--cancel-growth", &cancel_growth_,
                       "Withdraw every larger size that was applied, and has not been started"});
    return changing_fabric(
        {.words = "fabric apply",
         .summary =
             "Give a running cluster new planner settings, or more ToRs, spines or fibres, which restarts it",
         .options = std::move(options),
         .examples = {"heliostat fabric apply next.toml"}});
  }

 private:
  Result<> change_to(const Cluster& cluster, const NextFabric& file) override {
    const Fabric& next = file.fabric;
    const bool grows = HELIO_TRY(check_growth(cluster.site->fabric, next));
    if (grows && cancel_growth_) {
      return bad_input(
          "nothing was applied, as the file is a growth. To withdraw one, give --cancel-growth the present "
          "fabric.toml");
    }
    if (grows && is_supervised_here(cluster)) return grow(cluster, file);
    if (grows && on_one_machine(cluster)) {
      // It may have no supervisor because it is not running, which is then the thing to say.
      const OperatorReply running =
          HELIO_TRY(call_controller(cluster, ShowWiring{}, {.timeout_s = call_.timeout_s}));
      if (running.outcome != Outcome::kDone) return present(running, "");
    }
    ApplyFabric request = HELIO_TRY(request_for_log_alone(cluster, file));
    HELIO_TRY(refuse_new_equipment(cluster));
    request.cancels_growths = cancel_growth_;
    OperatorReply reply = HELIO_TRY(call_controller(cluster, request, call_));
    if (reply.outcome != Outcome::kDone || grows) return present(reply, "The log is ready for more ToRs.");
    if (const Result<> saved = save(cluster, next); !saved) reply.text = saved.error().message;
    return present(reply,
                   fmt::format("The settings are in force. The policy is {}.", name_of(next.planner.policy)));
  }

  static Result<> save(const Cluster& cluster, const Fabric& next) {
    std::string text = to_toml(next);
    if (text == to_toml(cluster.site->fabric)) return {};
    const std::filesystem::path path = cluster.folder / Cluster::kFabricFileName;
    HELIO_TRY(keep_earlier_file(path));
    return edit_whole_file(path, [&](const std::string& /*old*/) { return text; });
  }
};

const RegisterCommand<FabricApply> kRegisteredFabricApply;

}  // namespace
}  // namespace heliostat
