#pragma once

#include <filesystem>

#include "base/result.h"
#include "fabric/fabric.h"
#include "protocol/pace.h"

namespace heliostat {

// A leader's heartbeats, and the rows that keep demand fresh, cannot wait for its packet budget. This raises
// `stale_after` until both fit, even if every ToR's row is full and always changing. It fails if the fabric
// file, which may be empty, sets a lower value, or if none would do. It also fails if a role's peers would
// have to write so seldom that they seemed to have failed.
Result<> fit_to_budget(Fabric& fabric, const std::filesystem::path& fabric_file, const PacketBudget& budget);
// The same checks for a cluster whose files may have been edited. It raises nothing.
Result<> check_budget(const Fabric& fabric, const PacketBudget& budget);
// Fails if they would not fit with more ToRs, unless they do not fit already.
Result<> check_budget_after_growth(const Fabric& present, const Fabric& next, std::int64_t packet_budget);

}  // namespace heliostat
