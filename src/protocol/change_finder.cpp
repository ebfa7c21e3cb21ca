#include "protocol/change_finder.h"

#include <algorithm>

#include "base/search.h"

namespace heliostat {
namespace {

// A change of less than this part of a link cannot matter much to a circuit, and waits for the ToR's turn.
constexpr std::int64_t kLargeChangeDivisor = 8;
constexpr Duration kRestlessFor = 20ms;

// Turns bytes into rates for one stretch of time, with no division for each pair.
class RatesOver {
 public:
  explicit RatesOver(Duration span) : factor_((kRateNanosPerByte << kFraction) / span.count()) {}

  Rate operator()(Bytes bytes) const {
    const __int128 rate = (static_cast<__int128>(bytes.value) * factor_) >> kFraction;
    return Rate(static_cast<std::int64_t>(std::min<__int128>(rate, INT32_MAX)));
  }

 private:
  static constexpr int kFraction = 48;
  std::int64_t factor_;
};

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
  const Rate before = sample_start < start ? RatesOver(start - sample_start)(pair.earlier) : Rate(level.rate);
  const auto [low, high] =
      std::minmax({before < least_heavy() ? Rate() : before, RatesOver(schedule_.period())(pair.newest)});
  // The read after a change shows the rest of that change.
  if (high - low < large_change_ || level.changed_at == start) return false;
  // A rate that keeps swinging is averaged anyway, so a further swing can wait unless it doubles or halves
  // it.
  return low * 2 <= high || schedule_.turn_after(src, start) - level.changed_at > kRestlessFor;
}

void ChangeFinder::take_sample(TorId src, Time start, Time end, std::span<const ArrivalRun> runs,
                               std::span<const TorId> changed) {
  Levels& known = levels_[src.value - first_.value];
  const RatesOver rate_of(end - start);
  // Which pairs are heavy is close to random, so they are picked out without a branch.
  if (heavy_.size() < runs.size()) heavy_.resize(runs.size());
  std::size_t count = 0;
  for (const ArrivalRun& run : runs) {
    const Rate rate = rate_of(run.bytes);
    heavy_[count] = {run.dst, rate};
    count += std::size_t{rate >= least_heavy()};
  }
  auto kept = known.begin();
  for (const Level& level : std::span(heavy_).first(count)) {
    while (kept != known.end() && kept->dst < level.dst) kept = known.erase(kept);
    if (kept == known.end() || kept->dst != level.dst) kept = known.insert(kept, level);
    (kept++)->rate = level.rate;
  }
  known.erase(kept, known.end());
  for (const TorId dst : changed) {
    const auto level = first_from(known, dst, &Level::dst);
    if (level != known.end() && level->dst == dst) level->changed_at = end;
  }
}

}  // namespace heliostat
