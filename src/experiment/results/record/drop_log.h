#pragma once

#include <map>
#include <vector>

#include "base/ids.h"
#include "base/units.h"

namespace heliostat {

// When and where bytes were dropped. They are counted in doubles, as several runs together may drop more than
// an integer holds.
struct DropLog {
  struct Span {
    Duration from{};
    Duration until{};
    double bytes = 0;
  };
  struct AtTor {
    double bytes = 0;
    double as_receiver = 0;  // The part that was on its way to this ToR, or through it.
  };

  std::vector<Span> spans;      // In no order. Each has some bytes.
  std::map<TorId, AtTor> tors;  // Only those that dropped some.

  // Adds the drops of another run, which began at `start`.
  void add(const DropLog& other, Duration start) {
    for (const Span& span : other.spans) spans.push_back({start + span.from, start + span.until, span.bytes});
    for (const auto& [tor, dropped] : other.tors) {
      tors[tor].bytes += dropped.bytes;
      tors[tor].as_receiver += dropped.as_receiver;
    }
  }
};

}  // namespace heliostat
