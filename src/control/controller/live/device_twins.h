// Finds one device that devices.toml lists twice, under addresses that look different. Nothing tells which
// entry is wrong, so neither may be used.
#pragma once

#include <functional>
#include <map>
#include <span>

#include "fabric/cabling.h"
#include "protocol/switch_control.h"

namespace heliostat {

// Gives a spine's newest status, or null if this leader has had none.
using StatusOfSpine = std::function<const SwitchStatus*(SpineId)>;

// Of the devices of `spines`. A device keeps the twin that it has been told of until both are known to
// differ, so that neither an election nor the death of one agent frees the other.
std::map<DeviceId, DeviceId> find_twins(const Cabling& cabling, std::span<const SpineId> spines,
                                        const StatusOfSpine& status_of);

}  // namespace heliostat
