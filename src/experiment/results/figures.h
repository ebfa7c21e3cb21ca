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
// A figure of a summary's jobs, which is null if it has none.
inline Json of_jobs(const Json& summary, const char* key) {
  return summary.contains("jobs") ? summary.at("jobs").at(key) : Json();
}
// The score, with the count and retarget times of its `all_needs`, which results of 0.4.0 lack. If every need
// began at time zero, the figures are those of `with_start`.
Json all_needs(const Json& score);
// A score's `with_start`, or the same as above for results that lack it.
Json needs_with_start(const Json& score);
// Whether those are other needs than all_needs() has. A figure of theirs is then named with kWithStart after
// it, so that a name never stands for two figures.
bool counts_start_apart(const Json& score);
inline constexpr std::string_view kWithStart = " with start";
// One of those percentiles, which is "never" if it falls among the needs that were not met.
std::string retarget_time(const Json& score, const std::string& key);

}  // namespace heliostat
