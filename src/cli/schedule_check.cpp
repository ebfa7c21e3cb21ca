#include "cli/command.h"
#include "control/controller/requests/equipment.h"
#include "control/controller/requests/fibre_count.h"
#include "fabric/fabric_file.h"
#include "formats/schedule_file.h"

namespace heliostat {
namespace {

class ScheduleCheck final : public Command {
 public:
  Usage usage() override {
    return {.words = "schedule check",
            .summary = "Check a schedule file against a fabric, and name its conflicts by line",
            .options = {{"FILE", &path_, "Schedule file (JSON lines)", true},
                        {"--fabric", &fabric_path_, "Fabric file (TOML); without it, the default fabric"},
                        {"--tors", &tors_, "Number of ToRs, in place of the fabric's"},
                        {"--json", &json_, "Print JSON"}},
            .examples = {"heliostat schedule check plan.jsonl --tors 64"}};
  }

  Result<> run() override {
    const Site site(HELIO_TRY(load_fabric(fabric_path_, tors_)), {});
    const Schedule schedule = HELIO_TRY(load_schedule(path_, site.fabric));
    if (const Checked<> fits = check_equipment(site, schedule); !fits)
      return bad_input("{}: {}", path_, fits.error().message);
    FibreCount count(site);
    std::size_t changes = 0;
    for (const ScheduleStep& step : schedule.steps) {
      changes += step.stage.changes.size();
      for (const Change& change : step.stage.changes) count.apply(change);
    }
    const std::size_t steps = schedule.steps.size();
    const std::size_t circuits = count.wiring().circuits().size();
    const Duration length = steps == 0 ? 0s : schedule.steps.back().at;
    if (json_) {
      fmt::print(R"({{"staged": {}, "steps": {}, "changes": {}, "length_us": {}, "final_circuits": {}}})"
                 "\n",
                 schedule.staged, steps, changes, whole_us(length), circuits);
    } else {
      fmt::print("{}: no conflicts\n{}: {}, changes: {}, the last at {} ms; circuits at the end: {}\n", path_,
                 schedule.staged ? "stages" : "steps", steps, changes, in_ms(length), circuits);
    }
    return {};
  }

 private:
  std::string path_;
  std::string fabric_path_;
  std::optional<std::int64_t> tors_;
  bool json_ = false;
};

const RegisterCommand<ScheduleCheck> kRegisteredScheduleCheck;

}  // namespace
}  // namespace heliostat
