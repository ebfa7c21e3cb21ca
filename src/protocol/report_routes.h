// How a new need reaches the leader. It takes one route, which depends on the cluster alone.
#pragma once

#include "protocol/node.h"

namespace heliostat {

// Whether hosts send their urgent reports straight to the leader, which saves a hop. Their collectors then
// get those rows with the next periodic report. Otherwise the collectors gather them, which saves the
// leader's packets.
bool reports_to_leader(const Site& site);
// The least time between two urgent reports of a host.
Duration urgent_report_gap(const Site& site);

}  // namespace heliostat
