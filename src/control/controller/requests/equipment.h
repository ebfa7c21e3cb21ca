// Holds operators' requests to what the equipment can carry: its ports and cabling, and whether circuits are
// duplex.
#pragma once

#include "control/controller/state/committed_state.h"
#include "protocol/node.h"

namespace heliostat {

inline bool limits_nothing(const Site& site) {
  return site.cabling.plain() && site.cabling.has_all_ports() && !site.fabric.demand_aware.duplex;
}

// On a duplex fabric, the pins and unpins with both directions of each.
SetPins with_whole_links(const Fabric& fabric, SetPins request);
// For a duplex fabric: the stage with both directions of each link that it makes in `wiring`, or removes.
Stage with_whole_links(const Wiring& wiring, const Stage& stage);

// Refuses a schedule, a restore or pins that ask for a circuit that the equipment cannot carry, and names it.
// Only their own circuits and the pins count against a bundle's fibres, as the planner's make way.
Checked<> check_equipment(const Site& site, const CommittedState& state, const Entry& entry);
// The same, for a cluster with no pins.
Checked<> check_equipment(const Site& site, const Schedule& schedule);

// The log may have been written for other equipment. The first gives the circuits that must go for the rest
// to fit, and gives fibres first to those that are `favoured`. The second gives the pinned and reserved
// circuits that cannot be had. All are sorted. A schedule's changes are judged when their turn comes.
struct Misfit {
  Circuit circuit;
  std::string why;
};
std::vector<Misfit> misfits_in(const Site& site, const Wiring& wiring,
                               std::span<const Circuit> favoured = {});
std::vector<Misfit> locked_misfits(const Site& site, const CommittedState& state);
// The pinned and reserved circuits but for those.
std::vector<Circuit> locked_but_for(const CommittedState& state, std::span<const Misfit> misfits);

}  // namespace heliostat
