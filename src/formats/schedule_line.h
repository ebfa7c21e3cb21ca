// The syntax of one line of a schedule file.
#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "fabric/fabric.h"
#include "formats/schedule_file.h"
#include "formats/text/json_line.h"

namespace heliostat {

struct ScheduleLine {
  struct Pair {
    TorId src;
    TorId dst;
  };

  Duration at{};
  std::int64_t stage = 0;
  bool blackout = false;
  std::optional<SpineId> spine;  // Demand-aware. Only a line without pairs may lack one.
  std::vector<Pair> connect;
  std::vector<Pair> disconnect;
};

// Errors name the cause only.
Result<ScheduleHeader> parse_schedule_header(simdjson::dom::object object);
Result<ScheduleLine> parse_schedule_line(simdjson::dom::object object, const Fabric& fabric);

// The `spines` of what `schedule show --json` prints, as one step that names every port of those spines.
Result<Schedule> parse_shown_wiring(simdjson::dom::array spines, const Fabric& fabric);

}  // namespace heliostat
