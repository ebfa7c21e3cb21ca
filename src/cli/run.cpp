#include "cli/command.h"
#include "cli/experiment_options.h"
#include "experiment/runner/local_run.h"
#include "runtime/http/endpoint.h"

namespace heliostat {
namespace {

class Run : public Command {
 public:
  Usage usage() override {
    std::vector<Option> options = experiment_.options();
    options.push_back(
        {"--tcp", &tcp_, "Send everything by TCP and TLS, as between machines, and not over Unix sockets"});
    options.push_back(
        {"--gnmi", &gnmi_,
         "Drive each emulated device of the demand-aware spines over gNMI, in a process of its own"});
    options.push_back({"--control-only", &control_only_,
                       "Play only the trace's counters, and emulate no traffic, to time a larger fabric"});
    return {"run",
            "Start a whole cluster on this machine, replay a trace in real time, and stop it",
            options,
            {"heliostat run --trace t.csv --out r",
             "heliostat run --trace t.csv --out r --tors 256 --faults faults.toml"}};
  }

  Result<> run() override {
    Experiment experiment = HELIO_TRY(experiment_.load());
    experiment.control_only = control_only_;
    const LocalRun finished = HELIO_TRY(run_locally(experiment, {!tcp_, gnmi_}, [](const Cluster& cluster) {
      fmt::print(stderr, "{}", offer_live_page(cluster).value_or(""));
    }));
    const Result<> promises = experiment_.present(finished.summary);
    return promises ? finished.health : promises;
  }

 private:
  ExperimentOptions experiment_;
  bool tcp_ = false;
  bool gnmi_ = false;
  bool control_only_ = false;
};

const RegisterCommand<Run> kRegisteredRun;

}  // namespace
}  // namespace heliostat
