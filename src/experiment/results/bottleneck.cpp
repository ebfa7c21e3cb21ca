#include "experiment/results/bottleneck.h"

#include <algorithm>
#include <cmath>

namespace heliostat {
namespace {

constexpr double kMostOfTheDrops = 0.9;
constexpr std::size_t kMostRacksNamed = 5;

struct DropsSoFar {
  double at_ms = 0;
  double dropped = 0;  // In the series' rates times milliseconds.
};

std::vector<DropsSoFar> drops_over_time(const Json& series, double counted_from_ms) {
  std::vector<double> times = series.value("time_ms", std::vector<double>());
  std::vector<double> rates(times.size());
  for (const auto& [name, column] : series.items()) {
    for (std::size_t row = 0; name.starts_with("dropped_") && row < rates.size(); ++row)
      rates[row] += column.at(row).get<double>();
  }
  std::vector<DropsSoFar> all{{counted_from_ms, 0}};
  for (std::size_t row = 0; row < rates.size(); ++row) {
    const DropsSoFar last = all.back();
    if (times[row] > last.at_ms)
      all.push_back({times[row], last.dropped + (rates[row] * (times[row] - last.at_ms))});
  }
  return all;
}

std::vector<Bottleneck::Rack> racks_that_dropped(const Json& worst_tors, double all_dropped) {
  std::vector<Bottleneck::Rack> racks;
  for (double named = 0; const Json& tor : worst_tors) {
    const double dropped = tor.at("dropped_bytes");
    if (dropped <= 0 || named >= kMostOfTheDrops || racks.size() == kMostRacksNamed) break;
    racks.push_back({TorId(tor.at("tor").get<std::size_t>()),
                     2 * tor.at("dropped_as_receiver_bytes").get<double>() > dropped, dropped / all_dropped});
    named += racks.back().share;
  }
  return racks;
}

Duration from_series(double ms) { return Duration(std::llround(ms * 1e6)); }

}  // namespace

std::optional<Bottleneck> take_bottleneck(Json& summary, Duration counted_from) {
  const Json charts = std::move(summary.at("charts"));
  summary.erase("charts");
  const std::vector<DropsSoFar> drops = drops_over_time(charts.at("series"), in_ms(counted_from));
  const double all = drops.back().dropped;
  if (all <= 0) return std::nullopt;
  DropsSoFar first = drops.front();
  DropsSoFar last = drops.back();
  for (const DropsSoFar& start : drops) {
    const auto end =
        std::ranges::lower_bound(drops, start.dropped + (all * kMostOfTheDrops), {}, &DropsSoFar::dropped);
    if (end == drops.end()) break;
    if (end->at_ms - start.at_ms >= last.at_ms - first.at_ms) continue;
    first = start;
    last = *end;
  }
  return Bottleneck{from_series(first.at_ms), from_series(last.at_ms), (last.dropped - first.dropped) / all,
                    racks_that_dropped(charts.at("worst_tors"), static_cast<double>(dropped_bytes(summary)))};
}

}  // namespace heliostat
