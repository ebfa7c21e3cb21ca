#include "cli/operator_command.h"
#include "control/operator/operator_call.h"
#include "control/operator/views.h"

namespace heliostat {
namespace {

class ScheduleShow final : public OperatorCommand {
 public:
  Usage usage() override {
    return reading(
        {.words = "schedule show",
         .summary =
             "Show the circuits that are committed, and read back from the switches those that are lit",
         .options = {{"--circuits", &every_circuit_, "List the circuits, and not only how many there are"}},
         .examples = {"heliostat schedule show --circuits"}});
  }

  Result<> run() override {
    const Cluster cluster = HELIO_TRY(cluster_.load());
    const auto [reply, wiring] = HELIO_TRY(read_wiring(cluster, call_));
    fmt::print("{}", json_ ? wiring.dump() + "\n" : wiring_text(wiring, every_circuit_));
    return check_outcome(reply);
  }

 private:
  bool every_circuit_ = false;
};

const RegisterCommand<ScheduleShow> kRegisteredScheduleShow;

}  // namespace
}  // namespace heliostat
