#include "cli/operator_command.h"
#include "formats/schedule_file.h"
#include "runtime/system/start_time.h"

namespace heliostat {
namespace {

class ScheduleApply final : public OperatorCommand {
 public:
  Usage usage() override {
    return with_dry_run(
        {.words = "schedule apply",
         .summary = "Commit a schedule to a running cluster, and wait until the switches hold it",
         .options = {{"FILE", &path_, "Schedule file (JSON lines), or what `schedule show --json` printed",
                      true},
                     {"--keep-planning", &keep_planning_,
                      "Do not pause automatic planning, which may then move these circuits"},
                     {.name = "--at",
                      .target = &at_,
                      .help = "When the schedule begins, as Unix time in seconds; without it, now",
                      .range = {{0, kLatestUnixTime}}}},
         .examples = {"heliostat schedule apply plan.jsonl"}});
  }

  Result<> run() override {
    const Cluster cluster = HELIO_TRY(cluster_.load());
    ApplySchedule request{.start = start_time(at_), .pause_planning = !keep_planning_};
    request.schedule = HELIO_TRY(load_schedule(path_, cluster.site->fabric, &request.whole_wiring));
    return change(cluster, std::move(request),
                  keep_planning_ ? "Committed, and the switches hold it."
                                 : "Committed, and the switches hold it. Automatic planning is paused until "
                                   "`heliostat schedule resume`.");
  }

 private:
  std::string path_;
  std::optional<double> at_;
  bool keep_planning_ = false;
};

const RegisterCommand<ScheduleApply> kRegisteredScheduleApply;

}  // namespace
}  // namespace heliostat
