// What a running cluster says of itself, as the settings and state of a recording.
#pragma once

#include "control/operator/survey.h"
#include "fabric/fabric_state.h"
#include "protocol/node.h"

namespace heliostat {

DrainSet finished_drains(const ControllerStatus& leader);

// The spines, devices, ToRs and ports that are out of order or cut off, or were switched off after a drain.
// The survey has asked every node for its status.
DrainSet failed_parts(const Site& site, const ControllerStatus& leader, const Survey& survey);
// No drain can stand in for these, so the state lists them.
std::size_t count_failed_fibres(const ControllerStatus& leader);

// Failed parts become drains, unless that would leave some pair with no path, which no leader allows. Failed
// ToRs are marked as dead too.
FabricState state_of(const Site& site, const ControllerStatus& leader, const WiringView& wiring,
                     const DrainSet& failed);

// The reservations as they stand `age` after the views, with those of the sorted `circuits` that they hold.
// No request can reserve a dark circuit, so a pair's rate is cut to what those can carry.
std::vector<StandingJob> standing_jobs(const Fabric& fabric, std::span<const ReservationView> views,
                                       Duration age, const std::vector<Circuit>& circuits);

}  // namespace heliostat
