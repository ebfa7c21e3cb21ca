#include "cli/allocator.h"
#include "cli/command.h"
#include "cli/experiment_options.h"
#include "cli/rehearsal_flags.h"

namespace heliostat {
namespace {

class Rehearse : public Command {
 public:
  Usage usage() override {
    std::vector<Option> options = experiment_.options();
    rehearsal_.append_to(options);
    return {
        "rehearse",
        "Replay a trace through a whole cluster in virtual time",
        options,
        {"heliostat rehearse --trace t.csv --out r",
         "heliostat rehearse --trace t.csv --out r --tors 512 --schedule plan.jsonl --faults faults.toml"}};
  }

  Result<> run() override {
    const Experiment experiment = HELIO_TRY(experiment_.load(rehearsed_layout));
    prefer_huge_pages();
    return experiment_.present(HELIO_TRY(rehearse(experiment, rehearsal_.chosen())));
  }

 private:
  ExperimentOptions experiment_{.rehearses = true};
  RehearsalFlags rehearsal_;
};

const RegisterCommand<Rehearse> kRegisteredRehearse;

}  // namespace
}  // namespace heliostat
