// Numbers from a summary, as people like to read them. Null becomes a dash.
#pragma once

#include <string>

#include "experiment/results/summary.h"

namespace heliostat {

std::string count(const Json& whole);         // 409,600
std::string number(const Json& value);        // 1.05
std::string percent(const Json& share);       // 4.51%
std::string milliseconds(const Json& value);  // 12.5 ms
std::string microseconds(const Json& value);  // 320.5 us
std::string size(const Json& bytes);          // 1.23 TB
// A score's `all_needs`: their count and retarget times. Results of 0.4.0 give only the needs that were
// timed.
Json all_needs(const Json& score);
// One of those percentiles, which is "never" if it falls among the needs that were not met.
std::string retarget_time(const Json& score, const std::string& key);

}  // namespace heliostat
