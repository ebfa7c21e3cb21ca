#pragma once

#include "base/units.h"

namespace heliostat {

// The traffic for which some ToRs' links have had no room.
struct Overflow {
  static constexpr Bytes kMostQueued{std::int64_t{1} << 46};  // In one report, so that sums cannot wrap.

  ByteCounter dropped;    // For a full buffer, since the count began.
  Bytes queued;           // Now.
  bool has_sent = false;  // Whether they have had any traffic at all since the count began.
  bool lingers = false;   // Whether one is slow to give up a circuit, so that no drops mean nothing.
  Duration age{};         // Of the oldest count, if that is overdue.

  [[nodiscard]] bool well_formed() const {
    return queued >= Bytes() && queued <= kMostQueued && age >= Duration();
  }
  friend bool operator==(const Overflow&, const Overflow&) = default;
};

}  // namespace heliostat
