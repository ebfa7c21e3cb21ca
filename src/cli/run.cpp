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
    return {"run",
            "Start a whole cluster on this machine, replay a trace in real time, and stop it",
            options,
            {"heliostat run --trace t.csv --out r",
             "heliostat run --trace t.csv --out r --tors 256 --faults faults.toml"}};
  }

  Result<> run() override {
    const Experiment experiment = HELIO_TRY(experiment_.load());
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
};

const RegisterCommand<Run> kRegisteredRun;

}  // namespace
}  // namespace heliostat
