#include "cli/operator_command.h"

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
    // Without a number, an earlier rollback may have done it, and planning may have gone on since.
    return change(HELIO_TRY(cluster_.load()), RollBack{before_},
                  before_
                      ? "The switches hold the earlier wiring. Automatic planning is paused until `heliostat "
                        "schedule resume`."
                      : "The last schedule has been rolled back. A rollback pauses automatic planning until "
                        "`heliostat schedule resume`.");
  }

 private:
  std::optional<std::int64_t> before_;
};

const RegisterCommand<ScheduleRollback> kRegisteredScheduleRollback;

}  // namespace
}  // namespace heliostat
