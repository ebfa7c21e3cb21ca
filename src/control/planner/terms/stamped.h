#pragma once

#include <bit>
#include <cstdint>

#include "base/units.h"

namespace heliostat::planning {

// A 16-bit value and a time, rounded down to a tick of 66 microseconds, in one word.
template <class T>
class Stamped {
 public:
  Stamped() = default;
  Stamped(T value, Time time)
      : word_((time.time_since_epoch().count() & ~kValueMask) | std::bit_cast<std::uint16_t>(value)) {}

  [[nodiscard]] T value() const { return std::bit_cast<T>(static_cast<std::uint16_t>(word_)); }
  [[nodiscard]] Time time() const { return Time(Duration(word_ & ~kValueMask)); }

 private:
  static constexpr std::int64_t kValueMask = 0xffff;

  std::int64_t word_ = 0;
};

}  // namespace heliostat::planning
