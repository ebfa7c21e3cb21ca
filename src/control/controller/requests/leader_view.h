#pragma once

#include "control/controller/live/demand_table.h"
#include "control/controller/live/switch_links.h"
#include "control/controller/requests/fibre_count.h"

namespace heliostat {

// What a leader knows of the fabric. The references outlive all that is given this.
struct LeaderView {
  const Site& site;
  const CommittedState& state;
  const DemandTable& demand;
  const SwitchLinks& switches;

  // The traffic that needs another way if the circuit goes. For a duplex link, that of both directions.
  [[nodiscard]] Rate load_of(const Circuit& circuit) const;
  // The count, with no room on the fibres that the switches report as failed.
  [[nodiscard]] FibreCount on_working_fibres(FibreCount count) const;
  // Whether the leader does not hear the switch, while some host that it does hear still uses it.
  [[nodiscard]] bool serves_unheard(Time now, SpineId spine) const;
  // Whether its switch serves, and none of its ports has failed.
  [[nodiscard]] bool can_light(const Circuit& circuit) const {
    return switches.usable(circuit.spine) && !switches.failed(circuit);
  }
};

}  // namespace heliostat
