// Regular patterns, in which ToRs have many peers at once.
#pragma once

#include <memory>

#include "experiment/trace/generate/layer.h"

namespace heliostat {

// A pattern's own amounts, which a workload may replace. Rates are in links.
struct Pattern {
  std::size_t width = 0;  // The size of a group, or the peers of a ToR.
  double pair_links = 0;
  double background_links = 0;
};

// Empty if the shape is not a pattern.
std::optional<Pattern> pattern_of(Shape shape);

// The pairs of the scene's workload, which is a pattern. Fails if there would be too many.
Result<std::unique_ptr<Layer>> make_pattern(Scene& scene);

}  // namespace heliostat
