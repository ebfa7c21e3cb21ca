// The options, input checks and printed summary that `run` and `rehearse` share.
#pragma once

#include "cli/command.h"
#include "cli/fabric_options.h"
#include "cli/recording_option.h"
#include "deploy/core_plan.h"
#include "experiment/results/experiment.h"
#include "experiment/results/summary.h"

namespace heliostat {

inline Layout on_one_machine(const Fabric& fabric) { return live_layout(fabric.tors); }

// Idle ToRs still report, so a small trace on the default fabric takes far longer than it need. Says so.
void suggest_size(const Experiment& experiment);

inline Option notices_option(std::string& path) {
  return {"--notices", &path, "What job schedulers announce of the trace, and when (CSV)"};
}

struct ExperimentOptions : FabricOptions {
  std::string trace;
  std::string notices;
  std::string out;
  std::string schedule;
  std::string faults;
  RecordingOption from;
  bool json = false;
  bool rehearses = false;  // Only then may the trace have a graph.

  // Bound to the members above.
  std::vector<Option> options();

  // Checks every input, and claims the output folder. Earlier results stay as they are.
  [[nodiscard]] Result<Experiment> load(Layout (*layout_for)(const Fabric&) = on_one_machine);
  // The same for a cluster whose fabric and layout are settled; ignores `fabric`, `tors` and `policy`.
  [[nodiscard]] Result<Experiment> load(Fabric settled_fabric, const Layout& layout) const;
  // Only checks the inputs.
  [[nodiscard]] Result<Experiment> read(Layout (*layout_for)(const Fabric&)) const;

  // Prints what ExperimentRunner::conclude() returned, and fails if a promise was broken.
  [[nodiscard]] Result<> present(const Json& summary) const;

 private:
  [[nodiscard]] Result<Experiment> read(Fabric settled_fabric, const Layout& layout) const;
  [[nodiscard]] Result<Experiment> claim_folder(Experiment experiment, ResultsFolder::Use use) const;
};

}  // namespace heliostat
