// Finds the largest multiple of a trace that each of several fabrics carries.
#pragma once

#include <functional>
#include <span>

#include "experiment/results/capacity.h"
#include "experiment/sim/rehearsal.h"
#include "experiment/sim/scale_search.h"
#include "formats/trace_windows.h"

namespace heliostat {

// What the search needs to know of a trace.
struct TraceLoad {
  double flow_share = 0;     // Of the bytes, those in rows with no duration. Congestion never drops them.
  ScaleRange scales;         // From one byte in all, to what a trace can hold.
  double most_in_a_row = 1;  // Of the jobs and flows that are timed, at most so many wait for each other.
  Bytes largest_row;

  // The trace has some bytes.
  static TraceLoad of(const Trace& trace);
  // Sets the largest scale, for rehearsals of so many of the trace's bytes.
  void limit_scales(double bytes_at_once);
};

struct CapacityCandidate {
  std::string name;
  Experiment experiment;  // At a scale of 1.
};

inline constexpr Duration kLongestConfirmed = 10s;
// Longer than bytes that have left their ToR can take to be counted as delivered.
inline constexpr Duration kCountingSlack = 2s;

// Up to twenty minutes, or fifty thousand rows, a trial of the whole trace takes seconds.
inline bool is_long(const Trace& trace) { return trace.length() > 20min && trace.row_count() > 50'000; }

struct CapacitySearch {
  CapacityLimits limits;
  TraceLoad load;
  RehearsalOptions rehearsal;  // Its threads are for all candidates together; 0 is every core.
  // Unless one is named, the fast engine searches wherever it can, and the full one then checks both sides of
  // the answer for a trace of up to kLongestConfirmed.
  std::optional<Engine> engine;
  // Called from several threads at once, with the newest trial last.
  std::function<void(const CapacityCandidate&, const Trials&)> on_trial;

  std::optional<TraceWindows> windows;  // If the trials play these side by side.

  // Sets `windows` if the trace is long, and little but the circuits carries over from one time to the next.
  void cut_if_long(std::span<const CapacityCandidate> candidates);
  // Candidates are searched side by side, and the results do not depend on the threads. Writes no files.
  // Fails if any trial breaks a promise.
  [[nodiscard]] Result<std::vector<Trials>> run(std::span<const CapacityCandidate> candidates) const;
};

}  // namespace heliostat
