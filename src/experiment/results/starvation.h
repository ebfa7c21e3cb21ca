#pragma once

#include <string>
#include <vector>

#include "formats/text/json_text.h"

namespace heliostat {

// If a live run on one machine went badly, a sentence for each thing that it was measured to be short of.
// Takes the run's summary.
std::vector<std::string> starved_by(const Json& summary);

}  // namespace heliostat
