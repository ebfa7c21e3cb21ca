#include "cli/recording_option.h"

namespace heliostat {
namespace {

bool lists_as_absent(const Fabric& fabric, TorId tor) {
  const auto range = std::ranges::lower_bound(fabric.absent, tor, {}, &TorRange::last);
  return range != fabric.absent.end() && range->first <= tor;
}

bool has_drain_of(const FabricState& state, TorId tor) {
  return std::ranges::count(state.drains.parts, Drain{.tor = tor}) > 0;
}

// A cluster's file, and so a copy of it, may still list racks that an undrain has brought in.
void bring_in_racks(const Recording& recording, Fabric& fabric) {
  std::size_t brought_in = 0;
  for (const TorRange& range : std::exchange(fabric.absent, {})) {
    for (const TorId tor : range.tors()) {
      if (lists_as_absent(recording.fabric, tor) && !has_drain_of(recording.state, tor)) {
        ++brought_in;
      } else if (!fabric.absent.empty() && fabric.absent.back().last.value + 1 == tor.value) {
        fabric.absent.back().last = tor;
      } else {
        fabric.absent.push_back({tor, tor});
      }
    }
  }
  if (brought_in > 0)
    fmt::print(stderr,
               "note: the recorded cluster had brought in {} of the absent_tors, so they are present\n",
               brought_in);
}

}  // namespace

Result<> RecordingOption::load(std::string& trace, std::string& fabric) {
  if (folder_.empty()) return trace.empty() ? bad_input("--trace is required, or else --from") : Result<>();
  const Recording& recording = recording_.emplace(HELIO_TRY(Recording::load(folder_)));
  if (trace.empty()) trace = recording.trace_file();
  if (fabric.empty()) fabric = recording.settings_file();
  return {};
}

void RecordingOption::start(Experiment& experiment) const {
  if (!recording_) return;
  bring_in_racks(*recording_, experiment.fabric);
  const FabricState& whole = recording_->state;
  FabricState& kept = experiment.from.emplace(carry_over(whole, recording_->fabric, experiment.fabric));
  const auto is_taken_out = [&](TorId tor) {
    return lists_as_absent(experiment.fabric, tor) && !has_drain_of(whole, tor);
  };
  const auto has_end_taken_out = [&](const auto& each) {
    return is_taken_out(each.src) || is_taken_out(each.dst);
  };
  for (std::vector<Circuit>* circuits : {&kept.circuits, &kept.pins, &kept.waiting_pins})
    std::erase_if(*circuits, has_end_taken_out);
  for (auto& [request, circuits] : kept.jobs) {
    std::erase_if(request.pairs, has_end_taken_out);
    std::erase_if(circuits, has_end_taken_out);
  }
  std::erase_if(kept.jobs, [](const StandingJob& job) { return job.request.pairs.empty(); });
  if (kept != whole) {
    fmt::print(stderr,
               "note: a fabric differs from the recorded one, so it starts with {} circuits, {} pins and {} "
               "drains in "
               "place of {}, {} and {}\n",
               kept.circuits.size(), kept.pin_count(), kept.drain_count(), whole.circuits.size(),
               whole.pin_count(), whole.drain_count());
  }
  // An absent rack was off only because it had yet to be installed.
  std::erase_if(kept.dead_tors, [&](TorId tor) {
    return lists_as_absent(recording_->fabric, tor) && !lists_as_absent(experiment.fabric, tor);
  });
  take_out_lost_fibres(experiment.fabric, kept);
  // The set-up only commits these. Asking for them again puts their outcome in the results.
  for (const Drain& part : kept.waiting_drains.parts)
    experiment.faults.insert(experiment.faults.begin(), {.action = FaultAction::kDrain, .part = part});
  experiment.await_demand();
}

}  // namespace heliostat
