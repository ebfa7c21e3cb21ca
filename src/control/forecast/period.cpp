#include <boost/container/static_vector.hpp>
#include <optional>

#include "control/forecast/learner.h"

namespace heliostat::forecasting {
namespace {

constexpr std::size_t kMostBurstsAPeriod = 6;
constexpr std::size_t kMostLookedBack = 3 * kMostBurstsAPeriod;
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
  boost::container::static_vector<std::ptrdiff_t, kMostLookedBack + 1> found_;
};

bool agree(Duration span, Duration other, Duration flight) { return abs(other - span) <= flight + span / 16; }

// Of a burst that has ended. Small ones are so many that some seem to repeat by chance.
bool is_large(const Burst& burst, Duration flight) {
  return (burst.end - burst.start) * burst.circuits >= kFlightsOfJob * flight;
}

Prediction repeat(const Burst& burst, const Burst& latest, Duration after, Grade grade) {
  const Time start = burst.start + after;
  return {{burst.dst, burst.circuits}, grade, latest.start, start, start, start};
}

// Supposes that the pair has `lag` bursts a period. Two periods must agree, and a third raises the grade.
std::optional<Prediction> repeat_with_lag(PairBursts& bursts, std::size_t lag, Duration flight) {
  const Duration period = bursts[0]->start - bursts[lag]->start;
  std::size_t agreed = 0;
  for (; agreed < 2 * lag && bursts[agreed + 1 + lag] != nullptr; ++agreed) {
    const Duration before = bursts[agreed + 1]->start - bursts[agreed + 1 + lag]->start;
    if (!agree(period, before, flight)) break;
  }
  if (agreed < lag) return std::nullopt;
  const Grade after_two = is_large(*bursts[lag], flight) ? Grade::kMajority : Grade::kMinority;
  return repeat(*bursts[lag - 1], *bursts[0], period, agreed == 2 * lag ? Grade::kAlways : after_two);
}

// For a pair that also has bursts out of turn: two earlier ones that were alike, and a period apart each.
//
std::optional<Prediction> repeat_among_strays(PairBursts& bursts, Duration flight) {
  const Burst& latest = *bursts[0];
  for (std::size_t one = 1; one < kMostLookedBack && bursts[one + 1] != nullptr; ++one) {
    const Burst& last = *bursts[one];
    if (!is_large(last, flight)) continue;
    const Duration period = latest.start - last.start;
    for (std::size_t two = one + 1; two <= kMostLookedBack && bursts[two] != nullptr; ++two) {
      const Burst& before = *bursts[two];
      if (agree(period, last.start - before.start, flight) && before.circuits == last.circuits &&
          agree(last.end - last.start, before.end - before.start, flight))
        return repeat(last, latest, 2 * period, Grade::kMajority);
    }
  }
  return std::nullopt;
}

}  // namespace

std::int64_t learn_by_period(const BurstHistory& history, Time now, Duration flight, Forecast& forecast) {
  const std::ptrdiff_t seen = std::exchange(forecast.bursts_seen, history.forgotten() + history.size());
  std::int64_t work = 0;
  for (std::ptrdiff_t index = std::max<std::ptrdiff_t>(seen - history.forgotten(), 0); index < history.size();
       ++index) {
    if (history[index].start < now) continue;  // It began while this learner was left out.
    PairBursts bursts(history, index);
    std::optional<Prediction> next;
    for (std::size_t lag = 1; !next && lag <= kMostBurstsAPeriod && bursts[2 * lag] != nullptr; ++lag)
      next = repeat_with_lag(bursts, lag, flight);
    // A burst that fits no period may be a stray, and says nothing against what was expected of its pair.
    if (next) {
      std::erase_if(forecast.ahead, [&](const Prediction& old) {
        return old.pair.dst == next->pair.dst && old.likeliest <= next->likeliest + flight;
      });
    } else {
      next = repeat_among_strays(bursts, flight);
    }
    if (next && next->likeliest <= now + history.longest_pause() && forecast.ahead.size() < kMostPairsAhead)
      forecast.ahead.push_back(*next);
    work += bursts.work();
  }
  return work;
}

}  // namespace heliostat::forecasting
