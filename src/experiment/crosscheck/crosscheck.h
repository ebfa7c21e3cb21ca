// Compares the rate model, as a results folder shows it, with the packet engine on the same trace and
// circuits.
#pragma once

#include <filesystem>
#include <functional>
#include <string>

#include "experiment/results/summary.h"

namespace heliostat::packet {

// `progress` is told the share of the trace that is done. docs/internals/packet-engine.md describes what is
// returned.
Result<Json> crosscheck(const std::filesystem::path& trace_file, const std::filesystem::path& results,
                        const std::function<void(double share)>& progress = {});

// The same as a table.
std::string describe_crosscheck(const Json& comparison);

}  // namespace heliostat::packet
