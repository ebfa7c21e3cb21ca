#pragma once

#include <vector>

#include "base/enum_names.h"
#include "protocol/operator.h"

namespace heliostat {

// How many requests a leader follows for clients that have gone.
inline constexpr std::size_t kMostWatchedUnasked = 64;

// What any leader needs to follow a request until the log says how it ended.
struct UnheldRequest {
  enum class Kind : std::uint8_t { kSchedule, kScheduleThatPauses, kEarlierWiring, kPins, kPause };

  RequestId id;
  Kind kind = Kind::kSchedule;
  std::vector<Change> ports;  // As a schedule or the pins leave them.
};
constexpr auto enum_names(UnheldRequest::Kind) {
  return std::to_array<std::string_view>(
      {"schedule", "schedule that pauses", "earlier wiring", "pins", "pause"});
}

}  // namespace heliostat
