// A leader's heartbeats, and the rows that keep demand fresh, cannot wait for its packet budget. So the lower
// the budget, the longer a row has to last. All of this assumes that every ToR's row is full and always
// changing.
#pragma once

#include "protocol/node.h"

namespace heliostat {

// The packets a second that a leader needs if rows last for so long.
std::int64_t budget_for_rows(const Fabric& fabric, Duration life);
// No less than `stale_after`. Empty if the budget is too small for any useful life.
std::optional<Duration> least_row_life(const Fabric& fabric, std::int64_t packet_budget);
// What collectors and leaders take for `stale_after`. It is longer only if that or the budget has been
// lowered since the cluster was laid out.
Duration row_life(const Site& site);

}  // namespace heliostat
