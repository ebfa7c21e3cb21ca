// The contents of summary.json. docs/results.md describes each field.
#pragma once

#include <string>
#include <vector>

#include "base/result.h"
#include "formats/text/json_text.h"

namespace heliostat {

inline constexpr int kResultsVersion = 1;
// Begins each warning that says why a record is not complete.
inline constexpr std::string_view kIncomplete = "the record is incomplete: ";
// A warning that fails a comparison.
inline constexpr std::string_view kScheduleUnfinished = "the switches never came to hold the whole schedule";

// Whether the record holds all of its run and nothing else. If not, the summary's score is null.
inline bool is_complete(const Json& summary) { return summary.value("complete", true); }

// Whether the fast engine made it, which tests no promise but that every byte and circuit is accounted for.
inline bool is_fast(const Json& summary) { return summary.at("setup").value("engine", Json()) == "fast"; }

// Whether its hosts played only counters, so that its counts of bytes say nothing.
inline bool is_control_only(const Json& summary) { return summary.at("setup").value("control_only", false); }

// Of all causes.
std::int64_t dropped_bytes(const Json& summary);
std::int64_t refused_bytes(const Json& summary);  // 0 if the feeders ran elsewhere.

// Begins the warning of a step that could not be carried out under the trace's traffic.
inline constexpr std::string_view kScheduleHeld = "the schedule was held back: ";
// Begins that of a drain or a reservation that could not, or of a job's rows that never started.
inline constexpr std::string_view kStillWaiting = "still waiting when the traffic ended: ";
bool leaves_request_unfinished(std::string_view warning);

// A few lines for a person to read.
std::string describe_summary(const Json& summary);

// A sentence for each.
std::vector<std::string> broken_promises(const Json& summary);

// The warnings that say why the record is not complete.
std::vector<std::string> record_gaps(const Json& summary);

// Fails, naming each, if the summary lists broken promises or its record has gaps.
Result<> check_promises(const Json& summary);

}  // namespace heliostat
