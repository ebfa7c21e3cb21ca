#pragma once

#include "fabric/fabric.h"
#include "protocol/traffic.h"

namespace heliostat {

// Cuts time into the rounds by which receivers charge their capacity.
class Rounds {
 public:
  explicit Rounds(const Fabric& fabric) : length_(fabric.data_plane.frame_period) {}

  [[nodiscard]] Duration length() const { return length_; }
  [[nodiscard]] std::int64_t number_at(Time time) const { return time.time_since_epoch() / length_; }
  [[nodiscard]] Time start_of(std::int64_t round) const { return Time(round * length_); }
  [[nodiscard]] RoundSpan span(Time start, Time end, bool steady) const {
    const std::int64_t first = number_at(start);
    const auto parts_to = [&](Time time) {
      return (time - Time(first * length_)) * RoundSpan::kParts / length_;
    };
    return {Round(first), static_cast<std::uint16_t>(std::min(parts_to(end), RoundSpan::kMostParts)),
            static_cast<std::uint8_t>(parts_to(start)), steady};
  }
  // The number behind a label seen in round `current`. One from a clock that is ahead counts as current.
  [[nodiscard]] static std::int64_t number_of(Round label, std::int64_t current) {
    return current - std::max<std::int64_t>(static_cast<std::int16_t>(current - label.value), 0);
  }

 private:
  Duration length_;
};

}  // namespace heliostat
