#include "cli/recording_option.h"

namespace heliostat {

Result<> RecordingOption::load(std::string& trace, std::string& fabric) {
  if (folder_.empty()) return trace.empty() ? bad_input("--trace is required, or else --from") : Result<>();
  const Recording& recording = recording_.emplace(HELIO_TRY(Recording::load(folder_)));
  if (trace.empty()) trace = recording.trace_file();
  if (fabric.empty()) fabric = recording.settings_file();
  return {};
}

void RecordingOption::start(Experiment& experiment) const {
  if (!recording_) return;
  // The recorded drains say which of its racks were absent. A fabric file may still list those that have
  // come.
  const std::size_t recorded = recording_->fabric.tors;
  std::erase_if(experiment.fabric.absent, [&](TorRange range) { return range.last.value < recorded; });
  for (TorRange& range : experiment.fabric.absent) range.first = std::max(range.first, TorId(recorded));
  const FabricState& whole = recording_->state;
  const FabricState& kept = experiment.from.emplace(carry_over(whole, recording_->fabric, experiment.fabric));
  if (kept != whole) {
    fmt::print(stderr,
               "note: a fabric differs from the recorded one, so it starts with {} circuits, {} pins and {} "
               "drains in "
               "place of {}, {} and {}\n",
               kept.circuits.size(), kept.pin_count(), kept.drain_count(), whole.circuits.size(),
               whole.pin_count(), whole.drain_count());
  }
  // The set-up only commits these. Asking for them again puts their outcome in the results.
  for (const Drain& part : kept.waiting_drains.parts)
    experiment.faults.insert(experiment.faults.begin(), {.action = FaultAction::kDrain, .part = part});
  experiment.await_demand();
}

}  // namespace heliostat
