#include <boost/container/static_vector.hpp>
#include <optional>

#include "control/forecast/learner.h"

namespace heliostat::forecasting {
namespace {

constexpr std::size_t kMostBurstsAPeriod = 6;
constexpr std::size_t kMostPairsAhead = 128;
constexpr std::int64_t kWorkPerPair = 6;

// The bursts of one pair, the latest first. They are looked up only as far back as they are asked for.
class PairBursts {
 public:
  PairBursts(const BurstHistory& history, std::ptrdiff_t latest) : history_(history), found_{latest} {}

  // Null if there are not so many.
  const Burst* operator[](std::size_t back) {
    while (found_.size() <= back && found_.back() != BurstHistory::kNone)
      found_.push_back(history_.last_before(found_.back(), history_[found_.front()].dst));
    return back < found_.size() && found_[back] != BurstHistory::kNone ? &history_[found_[back]] : nullptr;
  }
  [[nodiscard]] std::int64_t work() const { return kWorkPerPair + 2 * std::ssize(found_); }

 private:
  const BurstHistory& history_;
  boost::container::static_vector<std::ptrdiff_t, 3 * kMostBurstsAPeriod + 1> found_;
};

// Supposes that the pair has `lag` bursts a period. Two periods must agree, and a third raises the grade.
std::optional<Prediction> repeat_with_lag(PairBursts& bursts, std::size_t lag, Duration flight) {
  const Duration period = bursts[0]->start - bursts[lag]->start;
  std::size_t agreed = 0;
  for (; agreed < 2 * lag && bursts[agreed + 1 + lag] != nullptr; ++agreed) {
    const Duration before = bursts[agreed + 1]->start - bursts[agreed + 1 + lag]->start;
    if (abs(before - period) > flight + period / 16) break;
  }
  if (agreed < lag) return std::nullopt;
  const Burst& next = *bursts[lag - 1];
  const Time start = next.start + period;
  return Prediction{.pair = {next.dst, next.circuits},
                    .grade = agreed == 2 * lag ? Grade::kAlways : Grade::kMajority,
                    .seen = bursts[0]->start,
                    .earliest = start,
                    .likeliest = start,
                    .latest = start};
}

}  // namespace

std::int64_t learn_by_period(const BurstHistory& history, Time now, Duration flight, Forecast& forecast) {
  const std::ptrdiff_t seen = std::exchange(forecast.bursts_seen, history.forgotten() + history.size());
  std::int64_t work = 0;
  for (std::ptrdiff_t index = std::max<std::ptrdiff_t>(seen - history.forgotten(), 0); index < history.size();
       ++index) {
    if (history[index].start < now) continue;  // It began while this learner was left out.
    std::erase_if(forecast.ahead, [&](const Prediction& old) { return old.pair.dst == history[index].dst; });
    PairBursts bursts(history, index);
    std::optional<Prediction> next;
    for (std::size_t lag = 1; !next && lag <= kMostBurstsAPeriod && bursts[2 * lag] != nullptr; ++lag)
      next = repeat_with_lag(bursts, lag, flight);
    if (next && next->likeliest <= now + history.longest_pause() && forecast.ahead.size() < kMostPairsAhead)
      forecast.ahead.push_back(*next);
    work += bursts.work();
  }
  return work;
}

}  // namespace heliostat::forecasting
