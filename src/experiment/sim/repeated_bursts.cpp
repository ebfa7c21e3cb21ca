#include "experiment/sim/repeated_bursts.h"

#include <boost/container/flat_map.hpp>

#include "control/forecast/forecaster.h"

namespace heliostat {
namespace {

constexpr int kBurstsToLearn = 3;  // Two make a guess, and the third can earn it trust.

struct PairBursts {
  Rate rate;  // Of the rows that overlap now.
  Duration until{};
  int bursts = 0;
};

// As the forecaster's, it ends once the ToR has wanted no circuit for a while.
struct TorBursts {
  boost::container::flat_map<TorId, PairBursts> pairs;
  Duration last_burst{};
};

}  // namespace

bool has_repeated_bursts(const Trace& trace, const Fabric& fabric) {
  if (fabric.planner.policy != Policy::kAdaptive || fabric.planner.learning == Learning::kNone) return false;
  const Rate bar = fabric.planner.threshold(fabric.link) * 7 / 8;  // A meter may read a little high.
  IdVector<TorId, TorBursts> tors(fabric.tors);
  const auto rows = trace.rows(TorId(0), TorId(fabric.tors));
  while (const std::optional<TraceRow> row = rows->next()) {
    if (row->dst == kAllTors) continue;
    TorBursts& tor = tors[row->src];
    if (row->start > tor.last_burst + kForecastMemory) {
      for (auto pair = tor.pairs.begin(); pair != tor.pairs.end();)
        pair = pair->second.until < row->start ? tor.pairs.erase(pair) : std::next(pair);
    }
    PairBursts& pair = tor.pairs[row->dst];
    const Duration length = std::max(row->duration, fabric.data_plane.counter_period());
    if (row->start > pair.until) pair.rate = Rate();
    const bool was_bursting = pair.rate >= bar;
    pair.rate = std::min(bar, pair.rate + row->bytes / length);
    pair.until = std::max(pair.until, row->start + length);
    if (pair.rate < bar) continue;
    tor.last_burst = std::max(tor.last_burst, pair.until);
    if (!was_bursting && ++pair.bursts == kBurstsToLearn) return true;
  }
  return false;
}

}  // namespace heliostat
