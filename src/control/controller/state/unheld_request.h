#pragma once

#include <vector>

#include "base/enum_names.h"
#include "protocol/operator.h"

namespace heliostat {

class Encoder;
class Decoder;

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

// The requests that a backup's log was following, for the log that restores it to follow in turn. Stored as
// in tagged_codec.h.
struct SavedUnheld {
  std::vector<UnheldRequest> requests;  // Oldest first.
};

// For the last field of a backup or an entry. An empty one takes no bytes, as in earlier formats.
void serialize(Encoder& out, SavedUnheld& unheld);
void serialize(Decoder& in, SavedUnheld& unheld);

}  // namespace heliostat
