// Which of a backup's pins, reservations and other circuits a restore brings back.
//
// A backup holds what operators had asked for, which may be more than the fibres can carry: a pin may have
// been waiting for another circuit's. The equipment may also have changed since, or parts been drained. So
// the circuits are taken in order of standing for as long as they fit, and the notes name the rest.
#pragma once

#include "control/controller/requests/restore_plan.h"

namespace heliostat {

// Fills in the wiring, pins and reservations of `plan`. `present` is a backup of the log as it is now, and
// `drains` are those that will hold. Fails if one of them covers a pin.
Checked<> restore_circuits(const Site& site, const CommittedState& state, const Backup& present,
                           const Backup& backup, const DrainSet& drains, RestorePlan& plan);

}  // namespace heliostat
