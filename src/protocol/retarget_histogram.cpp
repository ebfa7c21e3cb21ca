#include "protocol/retarget_histogram.h"

#include <numeric>

namespace heliostat {

std::uint64_t RetargetHistogram::count() const {
  return std::reduce(counts.begin(), counts.end(), never_met);
}

std::optional<Duration> RetargetHistogram::quantile(double share, Duration dark) const {
  if (count() == 0) return std::nullopt;
  double rank = share * static_cast<double>(count());
  Duration low{};
  for (std::size_t i = 0; i < kBounds; ++i) {
    const Duration high = bound(i, dark);
    const auto here = static_cast<double>(counts[i]);
    if (here > 0 && rank <= here)
      return low + std::chrono::duration_cast<Duration>((high - low) * (rank / here));
    rank -= here;
    low = high;
  }
  return std::nullopt;
}

}  // namespace heliostat
