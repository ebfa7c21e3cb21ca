#pragma once

#include "protocol/operator.h"

namespace heliostat {

// In order of spine.
std::vector<SpineUse> spines_used_by(const Schedule& schedule);

}  // namespace heliostat
