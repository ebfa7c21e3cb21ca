#include "cli/operator_command.h"

namespace heliostat {
namespace {

class ReplicaClearHalt final : public OperatorCommand {
 public:
  Usage usage() override {
    return changing(
        {.words = "replica clear-halt",
         .summary =
             "Accept that the log has lost epochs which a switch holds, and rewire the switches to the log",
         .examples = {"heliostat replica clear-halt"}});
  }

  Result<> run() override { return change(HELIO_TRY(cluster_.load()), ClearHalt{}, "The halt is cleared."); }
};

const RegisterCommand<ReplicaClearHalt> kRegisteredReplicaClearHalt;

}  // namespace
}  // namespace heliostat
