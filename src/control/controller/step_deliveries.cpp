#include "control/controller/step_deliveries.h"

#include <algorithm>

namespace heliostat {
namespace {

// Once a switch is quiet, Succession needs up to this long to find a replica that reaches it.
constexpr Duration kTimeToCompareReach = 1s;

}  // namespace

StepDeliveries::StepDeliveries(const CommittedState& state, const SwitchLinks& switches)
    : state_(state), switches_(switches) {}

void StepDeliveries::add(Time now, Duration at, std::span<const Change> changes, bool inherited) {
  // A switch that has been given no move yet answers only its next heartbeat.
  const ControlSettings& control = state_.fabric().control;
  const Time late_from = inherited ? now : now + control.heartbeat() + control.stuck_after;
  const std::ptrdiff_t first = std::ssize(awaited_);
  std::optional<SpineId> last;
  for (const Change& change : changes) {
    const SpineId spine = change.spine;
    if (std::exchange(last, spine) == spine ||
        std::ranges::count(awaited_ | std::views::drop(first), spine, &Awaited::spine) > 0)
      continue;
    awaited_.push_back({spine, state_.spine(spine).last.epoch, at, now, late_from});
    // Any answer to this leader will do.
    if (inherited) awaited_.back().since = switches_.began_at();
  }
}

std::optional<Duration> StepDeliveries::settle(Time now) {
  std::optional<Duration> late;
  for (Awaited& awaited : awaited_) {
    const bool acts = switches_.acts_on(awaited.spine, awaited.since, awaited.epoch);
    const bool acted = std::exchange(awaited.acts, acts);
    if (acts && !acted && now >= awaited.late_from) late = std::min(awaited.at, late.value_or(awaited.at));
  }
  // A switch may answer before it finds that its device does not.
  std::erase_if(awaited_, [&](const Awaited& awaited) {
    if (!awaited.acts) return is_given_up(now, awaited);
    return now >= awaited.late_from || switches_.finished(awaited.spine, awaited.epoch);
  });
  return late;
}

bool StepDeliveries::is_given_up(Time now, const Awaited& awaited) const {
  const Time idle_from =
      std::min(std::max(switches_.moving_at(awaited.spine), switches_.began_at()), awaited.since);
  return now >= std::max(idle_from, cut_off_at_) + state_.fabric().control.quiet_after + kTimeToCompareReach +
                    switches_.time_to_start(awaited.spine);
}

std::optional<SpineId> StepDeliveries::overdue(Time now) const {
  if (awaited_.empty() || now < awaited_.front().late_from) return std::nullopt;
  return awaited_.front().spine;
}

}  // namespace heliostat
