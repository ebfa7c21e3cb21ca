#pragma once

#include "control/consensus/recovery.h"
#include "control/controller/state/stored_request.h"
#include "protocol/node.h"

namespace heliostat {

// Replays a stopped replica's whole log, and gives the last record of its history, if it has any. Fails if
// the log does not fit the fabric, so that no replica could serve from it.
Result<std::optional<StoredRequest>> last_request_in(const Site& site, const Recovered& disk);

}  // namespace heliostat
