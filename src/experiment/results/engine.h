#pragma once

#include "base/enum_names.h"

namespace heliostat {

// What plays a rehearsal: every process, or delays in place of all but the planner and the ToRs.
enum class Engine : std::uint8_t { kFull, kFast };
constexpr auto enum_names(Engine /*tag*/) { return std::to_array<std::string_view>({"full", "fast"}); }

}  // namespace heliostat
