// How a dry run asks the link model, which lies in a layer above it.
#pragma once

#include "protocol/node.h"

namespace heliostat {

// What steady loads lose once every relay's queue has settled.
struct SteadyLosses {
  IdVector<TorId, Rate> unsent;  // By sender, whose buffer takes the first of it.
  Rate total;                    // With what is lost on the way.
  Duration work{};               // Counted, and not timed.
};

// The loads are in order of sender. Their times are ignored.
using SteadyModel = SteadyLosses (*)(const Site& site, const Outages& outages,
                                     std::span<const LoadChange> loads);

}  // namespace heliostat
