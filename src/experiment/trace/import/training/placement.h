#pragma once

#include "experiment/trace/import/import.h"

namespace heliostat {

// The ToR of each rank. With no number of `ranks`, there are as many as the options say.
Result<std::vector<TorId>> place_ranks(const ImportOptions& options, std::optional<std::int64_t> ranks);

}  // namespace heliostat
