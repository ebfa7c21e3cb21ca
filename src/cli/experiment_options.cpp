#include "cli/experiment_options.h"

#include "formats/schedule_file.h"

namespace heliostat {

void suggest_size(const Experiment& experiment) {
  const std::size_t named = experiment.trace.tors_named();
  if (named < 2 || named > experiment.fabric.tors / 2) return;
  fmt::print(stderr, "note: the default fabric has {} ToRs, and the trace names {}; --tors {} would fit it\n",
             experiment.fabric.tors, named, named);
}

std::vector<Option> ExperimentOptions::options() {
  std::vector<Option> all = {{"--trace", &trace, "Traffic to replay (CSV)"},
                             from.option(),
                             {"--out", &out, "Folder for the results", true}};
  std::ranges::move(fabric_options(), std::back_inserter(all));
  all.push_back(notices_option(notices));
  all.push_back(
      {"--schedule", &schedule, "Follow this schedule (JSON lines) instead of a policy, or beside --policy"});
  all.push_back({"--faults", &faults, "Faults to inject (TOML)"});
  all.push_back({"--json", &json, "Print the summary as JSON"});
  return all;
}

Result<Experiment> ExperimentOptions::load(Layout (*layout_for)(const Fabric&)) {
  HELIO_TRY(from.load(trace, fabric));
  return claim_folder(HELIO_TRY(read(layout_for)), ResultsFolder::Use::kRun);
}

Result<Experiment> ExperimentOptions::load(Fabric settled_fabric, const Layout& layout) const {
  return claim_folder(HELIO_TRY(read(std::move(settled_fabric), layout)), ResultsFolder::Use::kRecording);
}

Result<Experiment> ExperimentOptions::claim_folder(Experiment experiment, ResultsFolder::Use use) const {
  experiment.folder = HELIO_TRY(
      ResultsFolder::claim(out, use, {trace, notices, fabric, schedule, faults, from.settings_file()}));
  return experiment;
}

Result<Experiment> ExperimentOptions::read(Layout (*layout_for)(const Fabric&)) const {
  Fabric loaded = HELIO_TRY(chosen_fabric());
  if (!schedule.empty() && policy.empty()) loaded.planner.policy = Policy::kNone;
  const Layout layout = layout_for(loaded);
  Experiment experiment = HELIO_TRY(read(std::move(loaded), layout));
  experiment.plans_beside_schedule = !schedule.empty() && !policy.empty();
  from.start(experiment);
  if (rehearses) experiment.light_first_step_ahead();
  if (!policy.empty()) experiment.choose_policy(experiment.fabric.planner.policy);
  if (fabric.empty() && !tors) suggest_size(experiment);
  return experiment;
}

Result<Experiment> ExperimentOptions::read(Fabric settled_fabric, const Layout& layout) const {
  std::optional<Schedule> steps;
  if (!schedule.empty()) steps = HELIO_TRY(load_schedule(schedule, settled_fabric));
  std::vector<Fault> to_inject;
  if (!faults.empty()) to_inject = HELIO_TRY(load_faults(faults, settled_fabric, layout));
  Trace rows = HELIO_TRY((rehearses ? Trace::load_with_graph : Trace::load)(trace, settled_fabric.tors));
  NoticeFile announced =
      HELIO_TRY(NoticeFile::load(notices, settled_fabric.tors, settled_fabric.flight_time()));
  std::vector<NodeId> controllers = first_replicas(settled_fabric.consensus.replicas);
  return Experiment{.fabric = std::move(settled_fabric),
                    .layout = layout,
                    .trace = std::move(rows),
                    .notices = std::move(announced),
                    .schedule = std::move(steps),
                    .faults = std::move(to_inject),
                    .out = out,
                    .controllers = std::move(controllers)};
}

Result<> ExperimentOptions::present(const Json& summary) const {
  if (json) {
    fmt::print("{}", to_text(summary));
  } else {
    fmt::print("{}{:<10} {}\n", describe_summary(summary), "results", out);
  }
  return check_promises(summary);
}

}  // namespace heliostat
