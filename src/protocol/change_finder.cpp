#include "protocol/change_finder.h"

#include <algorithm>

#include "base/search.h"

namespace heliostat {
namespace {

// A change of less than this part of a link cannot matter much to a circuit, and waits for the ToR's turn.
constexpr std::int64_t kLargeChangeDivisor = 8;
constexpr Duration kRestlessFor = 20ms;
constexpr Rate kFastestLevel{INT32_MAX};

}  // namespace

ChangeFinder::ChangeFinder(const Site& site, HostId host)
    : schedule_(site, host),
      large_change_(site.fabric.link / kLargeChangeDivisor),
      first_(site.layout.first_tor(host)),
      levels_(site.layout.tors_of(host).size()) {}

bool ChangeFinder::stands_out(TorId src, Time sample_start, Time end, const Counted& pair) const {
  const Time start = end - schedule_.period();
  const std::span<const Level> known = levels(src);
  const auto found = first_from(known, pair.dst, &Level::dst);
  const Level level = found != known.end() && found->dst == pair.dst ? *found : Level();
  const Rate before = sample_start < start ? pair.earlier / (start - sample_start) : Rate(level.rate);
  const auto [low, high] = std::minmax({before < least_heavy() ? Rate() : std::min(before, kFastestLevel),
                                        std::min(pair.newest / schedule_.period(), kFastestLevel)});
  // The read after a change shows the rest of that change.
  if (high - low < large_change_ || level.changed_at == start) return false;
  // A rate that keeps swinging is averaged anyway, so a further swing can wait unless it doubles or halves
  // it.
  return low * 2 <= high || schedule_.turn_after(src, start) - level.changed_at > kRestlessFor;
}

void ChangeFinder::take_sample(TorId src, Time start, Time end, std::span<const ArrivalRun> runs,
                               std::span<const TorId> changed) {
  std::vector<Level>& known = levels_[src.value - first_.value];
  const Duration span = std::max<Duration>(end - start, 1us);
  const Bytes least = (least_heavy() - Rate(1)) * span;  // Spares most pairs the division.
  scratch_.clear();
  auto old = known.begin();
  for (const ArrivalRun& run : runs) {
    if (run.bytes < least) continue;
    const Rate rate = std::min(run.bytes / span, kFastestLevel);
    if (rate < least_heavy()) continue;
    while (old != known.end() && old->dst < run.dst) ++old;
    scratch_.push_back(
        {run.dst, rate, old != known.end() && old->dst == run.dst ? old->changed_at : kLongAgo});
  }
  known = scratch_;
  for (const TorId dst : changed) {
    const auto level = first_from(known, dst, &Level::dst);
    if (level != known.end() && level->dst == dst) level->changed_at = end;
  }
}

}  // namespace heliostat
