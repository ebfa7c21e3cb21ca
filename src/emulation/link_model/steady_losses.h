#pragma once

#include "protocol/steady_model.h"

namespace heliostat {

// A SteadyModel.
SteadyLosses steady_losses(const Site& site, const Outages& outages, std::span<const LoadChange> loads);

}  // namespace heliostat
