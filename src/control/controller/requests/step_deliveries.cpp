#include "control/controller/requests/step_deliveries.h"

#include <algorithm>

namespace heliostat {
namespace {

// Once a switch is quiet, Succession needs up to this long to find a replica that reaches it.
constexpr Duration kTimeToCompareReach = 1s;

}  // namespace

void StepDeliveries::add(Time now, Duration at, std::span<const Change> changes, Kind kind) {
  const bool inherited = kind == Kind::kInherited;
  // A switch that has been given no move yet answers only its next heartbeat.
  const ControlSettings& control = state_.fabric().control;
  const Time late_from = inherited ? now : now + control.heartbeat() + control.stuck_after;
  const std::ptrdiff_t first = std::ssize(awaited_);
  auto awaited = awaited_.end();
  for (const Change& change : changes) {
    const SpineId spine = change.spine;
    if (awaited == awaited_.end() || awaited->spine != spine)
      awaited = std::ranges::find(awaited_.begin() + first, awaited_.end(), spine, &Awaited::spine);
    if (awaited == awaited_.end()) {
      // For an inherited step, any answer to this leader will do.
      const Time since = inherited ? switches_.began_at() : now;
      awaited = awaited_.insert(awaited, {spine, state_.spine(spine).last.epoch, at, since, late_from});
    }
    if (kind != Kind::kStage && state_.intents().waits(spine, change.src))
      awaited->unstaged.push_back(change.src);
  }
}

std::optional<Duration> StepDeliveries::settle(Time now, bool forced) {
  std::optional<Duration> late;
  for (Awaited& awaited : awaited_) {
    std::vector<TorId>& senders = awaited.unstaged;
    while (!senders.empty() && !state_.intents().waits(awaited.spine, senders.back())) senders.pop_back();
    const bool acts = senders.empty() && switches_.acts_on(awaited.spine, awaited.since, awaited.epoch);
    const bool acted = std::exchange(awaited.acts, acts);
    if (acts && !acted && now >= awaited.late_from) late = std::min(awaited.at, late.value_or(awaited.at));
  }
  // A switch may answer before it finds that its device does not.
  std::erase_if(awaited_, [&](const Awaited& awaited) {
    if (!awaited.acts)
      return is_given_up(now, awaited) && (forced || !view_.serves_unheard(now, awaited.spine));
    return now >= awaited.late_from || switches_.finished(awaited.spine, awaited.epoch);
  });
  return late;
}

bool StepDeliveries::is_given_up(Time now, const Awaited& awaited) const {
  const Time idle_from = std::max(switches_.moving_at(awaited.spine), switches_.began_at());
  return now >= std::max(idle_from, cut_off_at_) + state_.fabric().control.quiet_after + kTimeToCompareReach +
                    switches_.time_to_start(awaited.spine);
}

std::optional<SpineId> StepDeliveries::overdue(Time now) const {
  if (awaited_.empty() || now < awaited_.front().late_from) return std::nullopt;
  return awaited_.front().spine;
}

}  // namespace heliostat
