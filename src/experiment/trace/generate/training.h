// Jobs that repeat their phases, as training jobs do, and the notices of their scheduler.
#pragma once

#include <memory>

#include "experiment/trace/generate/layer.h"

namespace heliostat {

// Neither look-alikes nor bad notices change the rest of the traffic, so that it can be scored alone.
Result<std::unique_ptr<Layer>> make_training(const Workload& workload);

}  // namespace heliostat
