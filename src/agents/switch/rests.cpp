#include "agents/switch/rests.h"

namespace heliostat {

void RestingCircuits::take(Time now, const SwitchRest& rest) {
  if (rest.number < number_) return;
  number_ = rest.number;
  lapses_at_ = now + lasts_;
  replace(rest.circuits);
}

void RestingCircuits::leader_changed() {
  number_ = 0;
  expire(kNever);
}

void RestingCircuits::expire(Time now) {
  if (now < lapses_at_) return;
  lapses_at_ = kNever;
  replace({});
}

void RestingCircuits::replace(std::vector<Circuit> circuits) {
  std::vector<Circuit> changed;
  std::ranges::set_symmetric_difference(circuits_, circuits, std::back_inserter(changed));
  for (const Circuit& circuit : changed) to_step_.add(circuit.src);
  circuits_ = std::move(circuits);
}

}  // namespace heliostat
