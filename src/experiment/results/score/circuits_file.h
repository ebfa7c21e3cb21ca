#pragma once

#include <filesystem>

#include "experiment/results/score/scorer.h"

namespace heliostat {

// Adds the rows of a circuits.csv to `rows`. Ones that are readable but impossible are left to the scorer.
Result<> read_circuits_file(const std::filesystem::path& path, CircuitSorter& rows);

}  // namespace heliostat
