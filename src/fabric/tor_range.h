#pragma once

#include "base/ids.h"

namespace heliostat {

// ToRs with consecutive numbers, both ends included.
struct TorRange {
  TorId first;
  TorId last;

  [[nodiscard]] auto tors() const { return id_range<TorId>(first.value, last.value + 1U); }
  friend auto operator<=>(const TorRange&, const TorRange&) = default;
};

}  // namespace heliostat
