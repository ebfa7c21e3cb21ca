#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>
#include <cerrno>
#include <thread>

#include "cli/operator_command.h"
#include "deploy/readiness.h"
#include "deploy/supervisor.h"
#include "fabric/fabric_file.h"
#include "runtime/clients/fabric_request.h"
#include "runtime/system/clock.h"
#include "runtime/system/files.h"

namespace heliostat {
namespace {

class FabricApply final : public OperatorCommand {
 public:
  Usage usage() override {
    return changing(
        {.words = "fabric apply",
         .summary = "Give a running cluster new planner settings, or more ToRs, which restarts it",
         .options = {{"FILE", &path_, "A whole fabric file; without `tors`, the size stays", true},
                     {"--cancel-growth", &cancel_growth_,
                      "Withdraw every larger size that was applied, and has not been started"}},
         .examples = {"heliostat fabric apply next.toml"}});
  }

  Result<> run() override {
    const auto folder = HELIO_TRY(cluster_.load()).folder;
    const Descriptor turn = HELIO_TRY(wait_for_turn(folder));
    const Cluster cluster = HELIO_TRY(cluster_.load());  // As the command before this one has left it.
    const Fabric& current = cluster.site->fabric;
    const NextFabric file = HELIO_TRY(load_next_fabric(path_, current));
    const Fabric& next = file.fabric;
    const bool grows = next.tors > current.tors;
    ApplyFabric request = HELIO_TRY(fabric_request(cluster, file));
    request.cancels_growths = cancel_growth_;
    OperatorReply reply = HELIO_TRY(call_controller(cluster, request, call_));
    if (reply.outcome != Outcome::kDone || (grows && !supervised_here(cluster)))
      return present(reply, "The log is ready for more ToRs.");
    if (grows) {
      const Result<> restarted =
          restart_together(cluster, all_nodes_of(cluster), kTimeToGrow, [&] { return save(cluster, next); });
      if (!restarted) {
        return failed(
            "{}. The file's planner settings are in force, and the log is ready for {} ToRs. To go on, "
            "repeat the command",
            restarted.error().message, next.tors);
      }
      reply.text.clear();
      return present(reply, fmt::format("The cluster has restarted with {} ToRs.", next.tors));
    }
    if (const Result<> saved = save(cluster, next); !saved) reply.text = saved.error().message;
    return present(reply,
                   fmt::format("The settings are in force. The policy is {}.", name_of(next.planner.policy)));
  }

 private:
  static constexpr Duration kTimeToGrow = 120s;

  // The commit, the saving of the file and the restart are one step for other commands in this folder. Where
  // it cannot be locked, the log still accepts whichever size the file ends with.
  [[nodiscard]] Result<Descriptor> wait_for_turn(const std::filesystem::path& folder) const {
    Descriptor lock = open_file(folder, O_RDONLY | O_DIRECTORY).value_or(Descriptor());
    const auto give_up = clock_now() + std::chrono::duration<double>(call_.timeout_s);
    while (flock(lock.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK) {
      if (clock_now() >= give_up)
        return failed("nothing was applied: another `fabric apply` is still running in {}", folder.string());
      std::this_thread::sleep_for(10ms);
    }
    return lock;
  }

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
  bool cancel_growth_ = false;
};

const RegisterCommand<FabricApply> kRegisteredFabricApply;

}  // namespace
}  // namespace heliostat
