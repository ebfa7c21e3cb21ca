#include "agents/switch/rests.h"

namespace heliostat {

void RestingCircuits::take(Time now, const SwitchRest& rest) {
  if (rest.number < number_ || rest.number == lapsed_ || (rest.renews && rest.number != number())) return;
  number_ = rest.number;
  lapses_at_ = now + std::max(control_.stuck_after, std::min(rest.lasts, control_.quiet_after));
  if (!rest.renews) replace(rest.circuits);
}

void RestingCircuits::leader_changed() {
  expire(kNever);
  number_ = lapsed_ = 0;
}

void RestingCircuits::expire(Time now) {
  if (now < lapses_at_) return;
  lapses_at_ = kNever;
  if (!circuits_.empty()) lapsed_ = number_;
  replace({});
}

void RestingCircuits::replace(std::vector<Circuit> circuits) {
  std::vector<Circuit> changed;
  std::ranges::set_symmetric_difference(circuits_, circuits, std::back_inserter(changed));
  for (const Circuit& circuit : changed) to_step_.add(circuit.src);
  circuits_ = std::move(circuits);
}

}  // namespace heliostat
