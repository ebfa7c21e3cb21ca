// The one verdict on a cluster, which the `status` command, the API and the live page all give.
#pragma once

#include <nlohmann/json.hpp>

namespace heliostat {

inline constexpr std::string_view kRefusedTrouble = "Schedules are refused: ";

// Sets `troubles` (the gravest first), `healthy` (there are none) and `notes` from the other fields of a
// status_json(), and from those of TrafficView if it has them.
void judge_health(nlohmann::ordered_json& view);

// "1 pin", "2 pins".
std::string counted(std::uint64_t count, std::string_view noun);

}  // namespace heliostat
