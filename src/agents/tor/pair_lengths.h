// How long a host's heavy pairs have lately lasted.
#pragma once

#include <array>
#include <cstdint>

#include "base/units.h"

namespace heliostat {

// A histogram that forgets. A pair that reaches the horizon is lasting, and any other is brief.
class PairLengths {
 public:
  explicit PairLengths(Duration horizon) : step_(horizon / kSteps) {}

  [[nodiscard]] Duration horizon() const { return step_ * kSteps; }
  void add(Time now, Duration length);
  // The least age from which most pairs go on for `more`. It is zero until some pair has ended.
  [[nodiscard]] Duration age_to_go_on_for(Duration more) const;

 private:
  static constexpr std::int64_t kSteps = 112;

  Duration step_;
  std::array<std::int64_t, kSteps + 1> weights_{};  // The last is of the lasting pairs.
  std::int64_t added_ = 0;                          // Since the weights were last halved.
  Time halved_at_ = kLongAgo;
};

}  // namespace heliostat
