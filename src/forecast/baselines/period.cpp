#include <bitset>
#include <boost/container/static_vector.hpp>
#include <optional>

#include "forecast/learner.h"

namespace heliostat::forecasting {
namespace {

constexpr std::size_t kMostBurstsAPeriod = 6;

// Of one pair, the latest first.
using PairBursts = boost::container::static_vector<const Burst*, 3 * kMostBurstsAPeriod + 1>;

// Supposes that the pair has `lag` bursts a period, and checks that against up to three periods.
std::optional<Prediction> repeat_with_lag(const PairBursts& bursts, std::size_t lag, Duration flight) {
  const Duration period = bursts[0]->start - bursts[lag]->start;
  std::size_t agreed = 0;
  for (; agreed < 2 * lag && agreed + 1 + lag < bursts.size(); ++agreed) {
    const Duration before = bursts[agreed + 1]->start - bursts[agreed + 1 + lag]->start;
    if (abs(before - period) > flight + period / 16) break;
  }
  const bool only_period = bursts.size() == lag + 1;
  if (agreed < lag && !only_period) return std::nullopt;
  const Burst& next = *bursts[lag - 1];
  const Grade confirmed = agreed == 2 * lag ? Grade::kAlways : Grade::kMajority;
  return Prediction{.pair = {next.dst, next.circuits},
                    .grade = only_period ? (lag == 1 ? Grade::kOnce : Grade::kMinority) : confirmed,
                    .seen = bursts[0]->start,
                    .earliest = next.start + period,
                    .likeliest = next.start + period,
                    .latest = next.start + period};
}

}  // namespace

std::int64_t learn_by_period(const BurstHistory& history, Time /*now*/, Duration flight, Forecast& forecast) {
  const std::ptrdiff_t seen = history.forgotten() + history.size();
  if (std::exchange(forecast.bursts_seen, seen) == seen) return 0;
  forecast.ahead.clear();
  std::bitset<BurstHistory::kMostBursts> visited;
  for (std::ptrdiff_t latest = history.size() - 1; latest >= 0; --latest) {
    if (visited[static_cast<std::size_t>(latest)]) continue;
    PairBursts bursts;
    for (std::ptrdiff_t index = latest; index != BurstHistory::kNone;
         index = history.last_before(index, history[index].dst)) {
      visited.set(static_cast<std::size_t>(index));
      if (bursts.size() < PairBursts::capacity()) bursts.push_back(&history[index]);
    }
    for (std::size_t lag = 1; lag <= kMostBurstsAPeriod && lag < bursts.size(); ++lag) {
      const std::optional<Prediction> prediction = repeat_with_lag(bursts, lag, flight);
      if (!prediction) continue;
      forecast.ahead.push_back(*prediction);
      break;
    }
  }
  return history.size();
}

}  // namespace heliostat::forecasting
