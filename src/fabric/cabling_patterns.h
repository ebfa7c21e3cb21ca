// Generates the fibres of the demand-aware spines, the same on every machine.
//
// People lay fibres by these lists, so a change to what a pattern generates breaks every fabric built on it.
#pragma once

#include "base/result.h"
#include "fabric/fabric.h"

namespace heliostat {

// Fails if devices of that many ports cannot be joined in the fabric's pattern, or it takes too many.
Result<> check_pattern_fits(const Fabric& fabric);

// One spine's fibres, sorted. Ports count from 1, and devices from 0 across all spines. The pattern must fit.
std::vector<Fibre> generate_fibres(const Fabric& fabric, SpineId spine);

}  // namespace heliostat
