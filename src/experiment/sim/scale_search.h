// Chooses the multiples of a trace to rehearse, so that few are needed.
#pragma once

#include "experiment/results/capacity.h"

namespace heliostat {

struct ScaleRange {
  double least = 0;  // Above 0.
  double most = 0;
  bool in_windows = false;  // Such trials are dear and take turns, so the search steps with more care.
};

// The next scale to try, of three significant digits. Empty once a scale that was carried lies within 1% of
// one that was not, or the range has run out.
std::optional<double> next_scale(const Trials& trials, const CapacityLimits& limits, ScaleRange range);

// Whether the search ends if this scale is not carried.
bool is_last_step(const Trials& trials, double scale);
// Whether the next scale is so near an earlier one that the answer will be near too.
bool closes_in(const Trials& trials, double scale);

// Scales that may well follow `scale`, the likeliest first.
std::vector<double> likely_next_scales(const Trials& trials, double scale, const CapacityLimits& limits,
                                       ScaleRange range);

// The loads below an answer that have to be tried too, heaviest first: 1% of it apart, down to an eighth.
std::vector<double> lighter_scales(double answer, ScaleRange range);
// In their place for a long trace, whose trials are dear, and whose own quiet times have lighter loads
// anyway: at most three, where no trial has been near.
std::vector<double> few_lighter_scales(const Trials& trials, ScaleRange range);

inline constexpr int kLightestPercentNearAnswer = 90;
// The loads near an answer that have yet to be tried, 1% apart and heaviest first. They are the same for all
// answers, so they can be tried while it is known only roughly.
std::vector<double> untried_scales_below(double answer, const Trials& trials, ScaleRange range);

}  // namespace heliostat
