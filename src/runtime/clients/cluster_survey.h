#pragma once

#include "control/operator/survey.h"
#include "runtime/cluster/cluster.h"

namespace heliostat {

// Conducts a status_survey() of all the cluster's processes. If it has many boxes, their records come through
// the collectors, and only the hosts that those do not hear are dialled, unless they are drained.
Result<Survey> survey_cluster(const Cluster& cluster);
// Conducts a survey that asks hosts for their drops. Those whose addresses a box's share lacks are asked
// through the collectors.
Result<> conduct_among_hosts(const Cluster& cluster, Survey& survey);

}  // namespace heliostat
