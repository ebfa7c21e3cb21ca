#include "experiment/sim/scale_search.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

namespace heliostat {
namespace {

constexpr double kStep = 1.01 + 1e-9;      // The slack is for 1.01 / 1.00 in binary.
constexpr std::size_t kMostEstimates = 8;  // After as many trials it only bisects, which always ends.
// Until the answer has been passed, the step from one scale to the next doubles with each trial. But nothing
// can stop a window during its warm-up, which makes far too heavy a load dear.
constexpr std::size_t kWindowedTrialsForStride = 3;

// The nearest number of three significant digits, or the nearest below or above.
double three_digits(double scale, double (*round)(double) = std::round) {
  const int exponent = static_cast<int>(std::floor(std::log10(scale))) - 2;
  return std::stod(fmt::format("{}e{}", round(scale / std::pow(10.0, exponent)), exponent));
}

// Completion times grow about as a power of the bytes.
std::optional<double> estimate(const Trials& trials, const CapacityLimits& limits) {
  const Trial* low = trials.largest_carried();
  const Trial* high = trials.smallest_not_carried();
  if (!limits.most_completion_ms || trials.all.size() >= kMostEstimates) return std::nullopt;
  if (high != nullptr &&
      (high->verdict == Trial::Verdict::kDrops || high->completion_ms() <= limits.most_completion_ms))
    return std::nullopt;

  const double limit_ms = *limits.most_completion_ms;
  const double low_ms = low != nullptr ? low->completion_ms().value_or(0) : 0;
  if (high == nullptr) return low_ms > 0 ? low->scale * limit_ms / low_ms : std::optional<double>();
  const double high_ms = high->completion_ms().value_or(0);
  if (low_ms == 0) return high->scale * limit_ms / high_ms;
  return low->scale *
         std::pow(high->scale / low->scale, std::log(limit_ms / low_ms) / std::log(high_ms / low_ms));
}

// Where a power law through the drops of the two heaviest loads that were carried reaches the limit. Trials
// that drop too much are stopped, and so tell nothing of the curve.
std::optional<double> extrapolate_drops(const Trials& trials, const CapacityLimits& limits) {
  const Trial* low = trials.largest_carried();
  if (low == nullptr || trials.all.size() >= kMostEstimates) return std::nullopt;
  const Trial* lower = trials.heaviest_below(low);
  if (lower == nullptr || lower->dropped_share == 0 || lower->dropped_share >= low->dropped_share)
    return std::nullopt;
  return low->scale *
         std::pow(low->scale / lower->scale, std::log(limits.most_dropped_share / low->dropped_share) /
                                                 std::log(low->dropped_share / lower->dropped_share));
}

}  // namespace

std::optional<double> next_scale(const Trials& trials, const CapacityLimits& limits, ScaleRange range) {
  if (trials.all.empty()) return three_digits(std::min(1.0, range.most));
  const Trial* low = trials.largest_carried();
  const Trial* high = trials.smallest_not_carried();
  const double bottom = low != nullptr ? low->scale : three_digits(range.least);
  const double top = high != nullptr ? high->scale : three_digits(range.most);
  if (top <= bottom * kStep) return std::nullopt;

  const double stride =
      std::pow(2.0, 1 + ((trials.all.size() - 1) / (range.in_windows ? kWindowedTrialsForStride : 1)));
  double blind = high == nullptr ? bottom * stride : low == nullptr ? top / stride : std::sqrt(bottom * top);
  // A sharper knee may lie ahead than the drops so far show, so the curve only ever shortens a step.
  if (range.in_windows) blind = std::min(blind, extrapolate_drops(trials, limits).value_or(blind));
  // A trial closer than 1% to either end would teach less than one at that distance.
  const double lowest = three_digits(bottom * kStep, std::floor);
  const double highest = three_digits(top / kStep, std::ceil);
  const double wanted = std::clamp(estimate(trials, limits).value_or(blind), bottom, top);
  return lowest >= highest ? lowest : std::clamp(three_digits(wanted), lowest, highest);
}

bool is_last_step(const Trials& trials, double scale) {
  return trials.scale() < scale && scale <= trials.scale() * kStep;
}

bool closes_in(const Trials& trials, double scale) {
  return std::ranges::any_of(trials.all,
                             [&](const Trial& trial) { return std::abs(trial.scale - scale) < scale / 10; });
}

std::vector<double> likely_next_scales(const Trials& trials, double scale, const CapacityLimits& limits,
                                       ScaleRange range) {
  // An estimate is often within 1%. Otherwise the next depends on times that are not known yet.
  std::vector<double> scales;
  if (estimate(trials, limits)) {
    for (const double step : {kStep, 1.007, 1.004}) {
      scales.push_back(three_digits(scale * step, std::floor));
      scales.push_back(three_digits(scale / step, std::ceil));
      if (!closes_in(trials, scale)) break;
    }
    return scales;
  }
  // Until the answer has been passed, a guess could be a far heavier load than any that is needed.
  if (trials.smallest_not_carried() == nullptr) return scales;
  for (const Trial& outcome :
       {Trial{.scale = scale}, Trial{.scale = scale, .verdict = Trial::Verdict::kDrops}}) {
    Trials supposed = trials;
    supposed.all.push_back(outcome);
    if (const std::optional<double> next = next_scale(supposed, limits, range)) scales.push_back(*next);
  }
  return scales;
}

std::vector<double> lighter_scales(double answer, ScaleRange range) {
  std::vector<double> scales;
  for (int percent = 99; percent >= 12; --percent) {
    if (const double scale = answer * percent / 100; scale > range.least)
      scales.push_back(three_digits(scale));
  }
  return scales;
}

std::vector<double> few_lighter_scales(const Trials& trials, ScaleRange range) {
  std::vector<double> scales;
  // Each band is as far below the answer as it is wide.
  for (const double below : {0.06, 0.12, 0.24}) {
    const double top = trials.scale() * (1 - below);
    const double bottom = trials.scale() * (1 - (2 * below));
    const auto within = [&](const Trial& trial) { return bottom <= trial.scale && trial.scale <= top; };
    if (bottom > range.least && std::ranges::none_of(trials.all, within))
      scales.push_back(three_digits((bottom + top) / 2));
  }
  return scales;
}

std::vector<double> untried_scales_below(double answer, const Trials& trials, ScaleRange range) {
  std::vector<double> scales;
  const double lightest = std::max(answer * kLightestPercentNearAnswer / 100, range.least);
  if (answer <= lightest) return scales;
  for (auto power = static_cast<int>(std::floor(std::log(answer) / std::log(kStep)));
       std::pow(kStep, power) > lightest; --power) {
    const double scale = three_digits(std::pow(kStep, power));
    const auto is_near = [&](const Trial& trial) { return std::abs(trial.scale - scale) < scale / 200; };
    if (std::ranges::none_of(trials.all, is_near) && std::ranges::count(scales, scale) == 0)
      scales.push_back(scale);
  }
  return scales;
}

}  // namespace heliostat
