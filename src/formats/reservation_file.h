// Reads the pairs of a reservation (CSV).
#pragma once

#include "fabric/reservation.h"
#include "formats/text/line_reader.h"

namespace heliostat {

// Fails if there are none, as a request with none would release the job.
Result<std::vector<ReservedPair>> read_reserved_pairs(LineReader lines, std::size_t tors);

}  // namespace heliostat
