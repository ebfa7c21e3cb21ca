// A long trace, cut into spans of time that can be rehearsed apart.
#pragma once

#include <span>
#include <vector>

#include "formats/trace.h"

namespace heliostat {

// The windows cover each moment of the trace that has traffic exactly once. Each is played with a warm-up of
// the traffic before it, so that it does not begin with dark circuits and empty buffers. Thread-safe.
class TraceWindows {
 public:
  struct Window {
    Duration played_from{};  // Where its warm-up begins.
    Duration from{};
    Duration until{};
    std::uint64_t rows_before = 0;  // So many of the trace's first rows are over when the warm-up begins.
    double busiest_tor = 0;         // The most bytes that any ToR sends, or is sent, with the warm-up.
    double bytes = 0;               // Of all ToRs, with the warm-up.
  };

  // The trace has no graph, and `warm_up` is no longer than `length`. Takes memory in proportion to the
  // number of windows times the number of ToRs.
  TraceWindows(Trace trace, Duration length, Duration warm_up);

  [[nodiscard]] Duration length() const { return length_; }
  [[nodiscard]] Duration warm_up() const { return warm_up_; }
  [[nodiscard]] std::span<const Window> busiest_first() const { return windows_; }
  // The window's traffic with `scale` times the bytes, timed from the start of its warm-up. A row that
  // reaches beyond the window is cut, and keeps its rate.
  [[nodiscard]] Result<Trace> rows_of(const Window& window, double scale, std::size_t tors) const;

 private:
  Trace trace_;
  Duration length_;
  Duration warm_up_;
  std::vector<Window> windows_;
};

}  // namespace heliostat
