#pragma once

#include "fabric/schedule.h"

namespace heliostat {

// What each transmit port that the schedule names holds after its last step, in order of spine and port.
std::vector<Change> final_ports(const Schedule& schedule);

}  // namespace heliostat
