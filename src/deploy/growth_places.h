// Decides where the processes run that a growth adds. Every other stays where it is.
#pragma once

#include "deploy/placement.h"

namespace heliostat {

// The first of `machines` go to the new real ToRs, in order. New switches are spread over the rest, and over
// the machines that have switches already. Refuses a roster that would not survive the loss of a machine, or
// fit its packet budget, unless the present one does not either.
Result<LocalPlacement> place_growth(const Cluster& cluster, const Fabric& next,
                                    const std::vector<std::string>& machines);

// The cluster as it would be loaded with these files.
Cluster with_files(const Cluster& cluster, Fabric fabric, Roster roster);

}  // namespace heliostat
