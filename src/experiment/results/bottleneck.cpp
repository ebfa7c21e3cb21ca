#include "experiment/results/bottleneck.h"

#include <algorithm>
#include <functional>

namespace heliostat {
namespace {

constexpr double kMostOfTheDrops = 0.9;
constexpr std::size_t kMostRacksNamed = 5;

// The spans are in order of time, and have at least `least` bytes in all.
DropLog::Span shortest_with(double least, const std::vector<DropLog::Span>& spans) {
  DropLog::Span shortest{.until = Duration::max()};
  double within = 0;
  auto end = spans.begin();
  for (const DropLog::Span& first : spans) {
    for (; end != spans.end() && within < least; ++end) within += end->bytes;
    if (within < least) break;
    const Duration until = std::prev(end)->until;
    if (until - first.from < shortest.until - shortest.from) shortest = {first.from, until, within};
    within -= first.bytes;
  }
  return shortest;
}

std::vector<Bottleneck::Rack> racks_that_dropped(const DropLog& drops, double all_dropped) {
  std::vector<Bottleneck::Rack> racks;
  racks.reserve(drops.tors.size());
  for (const auto& [tor, dropped] : drops.tors)
    racks.push_back({tor, 2 * dropped.as_receiver > dropped.bytes, dropped.bytes / all_dropped});
  std::ranges::stable_sort(racks, std::greater(), &Bottleneck::Rack::share);
  const std::size_t most = std::min(racks.size(), kMostRacksNamed);
  std::size_t named = 0;
  for (double share = 0; named < most && share < kMostOfTheDrops; ++named) share += racks[named].share;
  racks.resize(named);
  return racks;
}

}  // namespace

std::optional<Bottleneck> bottleneck_of(DropLog drops) {
  if (drops.spans.empty()) return std::nullopt;
  std::ranges::stable_sort(drops.spans, {}, &DropLog::Span::from);
  double all = 0;
  for (const DropLog::Span& span : drops.spans) all += span.bytes;
  const DropLog::Span worst = shortest_with(all * kMostOfTheDrops, drops.spans);
  return Bottleneck{worst.from, worst.until, worst.bytes / all, racks_that_dropped(drops, all)};
}

}  // namespace heliostat
