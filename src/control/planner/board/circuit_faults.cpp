#include "control/planner/board/circuit_faults.h"

namespace heliostat::planning {

void CircuitFaults::take_over(const CircuitFaults& planners) {
  spines_ = planners.spines_;
  changed_ = planners.changed_;
  outages_ = planners.outages_;
  disturbed_at_ = planners.disturbed_at_;
  now_ = planners.now_;
}

void CircuitFaults::set_unreached(Spine spine, std::vector<TorId> tors) {
  if (tors == spines_[spine].unreached) return;
  spines_[spine].unreached = std::move(tors);
  note_change(spine);
}

void CircuitFaults::advance(Time now) {
  now_ = now;
  const Conditions& conditions = board_.conditions();
  const std::tuple outages{conditions.stalled, conditions.tors_gone, board_.parts().changes()};
  if (std::exchange(outages_, outages) != outages || changed_ != 0 || conditions.tors_unheard > 0)
    disturbed_at_ = now;
  for_each_spine(std::exchange(changed_, 0), [&](Spine spine) {
    IdVector<Side, Time>& since = spines_[spine].broken_since;
    if (since.empty()) since = IdVector<Side, Time>(2 * board_.fabric().tors, kNever);
    // Only the hosts speak for a switch that is down, and one whose reports are late has not got it back.
    const bool may_mend = !holds(board_.conditions().down, spine);
    for (const Side side : since.ids()) {
      if (is_broken(Port{side, spine})) {
        since[side] = std::min(since[side], now);
      } else if (may_mend) {
        since[side] = kNever;
      }
    }
  });
}

SpineSet CircuitFaults::reaching(TorPair pair, SpineSet spines) const {
  for_each_spine(spines, [&](Spine spine) {
    const std::vector<TorId>& tors = spines_[spine].unreached;
    if (std::ranges::binary_search(tors, pair.src) || std::ranges::binary_search(tors, pair.dst))
      spines &= ~only(spine);
  });
  return spines;
}

bool CircuitFaults::is_broken(Port port) const {
  const Conditions& conditions = board_.conditions();
  return holds(conditions.failed[port.side] & ~conditions.down, port.spine) ||
         std::ranges::binary_search(spines_[port.spine].unreached, tor_of(port.side));
}

bool CircuitFaults::is_broken(CrossConnect circuit) const {
  return is_broken(Port{sender(circuit.src), circuit.spine}) ||
         is_broken(Port{receiver(circuit.dst), circuit.spine});
}

bool CircuitFaults::is_dead(CrossConnect circuit, Time asked_at) const {
  const IdVector<Side, Time>& broken_since = spines_[circuit.spine].broken_since;
  if (broken_since.empty() || !is_broken(circuit)) return false;
  const ControlSettings& control = board_.fabric().control;
  const Conditions& conditions = board_.conditions();
  Time since = std::min(broken_since[sender(circuit.src)], broken_since[receiver(circuit.dst)]);
  // An end may have died before this planner began. Only a switch that is heard shows that it has not served
  // it since.
  for (const TorId end : {circuit.src, circuit.dst}) {
    if (conditions.gone(end) && !holds(conditions.down, circuit.spine))
      since = std::min(since, conditions.gone_at[end] - control.lease);
  }
  return since <= now_ - longest_restart(control) && predates(since, asked_at, control);
}

}  // namespace heliostat::planning
