#include "cli/operator_command.h"
#include "control/controller/requests/rollback_plan.h"

namespace heliostat {
namespace {

class ScheduleRollback final : public OperatorCommand {
 public:
  Usage usage() override {
    return forceable(
        {.words = "schedule rollback",
         .summary = "Bring back the wiring from just before an earlier schedule",
         .options = {{.name = "NUMBER",
                      .target = &before_,
                      .help = "Its number in `heliostat history`; without it, the last schedule or restore",
                      .range = {{1, CallOptions::kMostRequestId}}}},
         .examples = {"heliostat schedule rollback"}});
  }

  Result<> run() override {
    const Cluster cluster = HELIO_TRY(cluster_.load());
    if (before_) {
      return change(cluster, RollBack{before_},
                    "The switches hold the earlier wiring. Automatic planning is paused until `heliostat "
                    "schedule resume`.");
    }
    const OperatorReply reply = HELIO_TRY(call(cluster, RollBack{}));
    // An earlier rollback may have done it, and planning may have gone on since.
    return present(
        reply,
        reply.text.starts_with(kNothingRolledBack)
            ? "There is no schedule to roll back. To go further back, give a number from `heliostat history`."
            : "The last schedule has been rolled back. A rollback pauses automatic planning until "
              "`heliostat schedule resume`.");
  }

 private:
  std::optional<std::int64_t> before_;
};

const RegisterCommand<ScheduleRollback> kRegisteredScheduleRollback;

}  // namespace
}  // namespace heliostat
