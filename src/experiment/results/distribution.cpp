#include "experiment/results/distribution.h"

#include <algorithm>
#include <cmath>

namespace heliostat {

std::int64_t Distribution::count_below(std::int64_t us) const {
  std::int64_t below = 0;
  for (const auto& [value, times] : counts_) below += value < us ? times : 0;
  return below;
}

Json Distribution::percentiles_ms(const std::vector<double>& shares) const {
  std::vector<std::pair<std::int64_t, std::int64_t>> sorted(counts_.begin(), counts_.end());
  std::ranges::sort(sorted);
  Json values = Json::array();
  auto at = sorted.begin();
  std::int64_t before = 0;
  for (const double share : shares) {
    const auto rank =
        std::min(count_, static_cast<std::int64_t>(std::ceil(share * static_cast<double>(count_))));
    for (; at != sorted.end() && before + at->second < rank; ++at) before += at->second;
    const bool finite = at != sorted.end() && at->first != kInfinite;
    values.push_back(finite ? Json(rounded(static_cast<double>(at->first) / 1000, 2)) : Json());
  }
  return values;
}

Json Distribution::digest() const {
  const Json values = percentiles_ms({0.5, 0.99, 1});
  return {{"count", count_}, {"p50_ms", values[0]}, {"p99_ms", values[1]}, {"max_ms", values[2]}};
}

// Scaling by a power of ten would round twice, and so sometimes differ from other tools in the last place.
double rounded(double value, int places) { return std::stod(fmt::format("{:.{}f}", value, places)); }

Json ratio(__int128 part, __int128 whole) {
  if (whole == 0) return nullptr;
  return rounded(static_cast<double>(static_cast<long double>(part) / static_cast<long double>(whole)), 5);
}

}  // namespace heliostat
