#include <boost/container/static_vector.hpp>

#include "control/forecast/learner.h"

namespace heliostat::forecasting {
namespace {

using Index = std::ptrdiff_t;
constexpr Index kNoBurst = BurstHistory::kNone;

constexpr Index kAnchorsTried = 6;  // The latest bursts may be one-off traffic.
constexpr Index kContext = 8;
constexpr Index kDisorder = 8;  // How far a burst's place among its neighbours may differ between rounds.
constexpr std::size_t kCandidates = 20;
constexpr std::size_t kRounds = 5;
constexpr int kPhasesAhead = 3;
constexpr std::size_t kMostFollowers = 32;
constexpr int kWidestSpreadFlights = 4;
constexpr int kLongestOverrunFlights = 32;

constexpr std::int64_t kWorkPerSearch = 6;
constexpr std::int64_t kWorkPerCandidate = 10;

using Rounds = boost::container::static_vector<Index, kRounds>;

// A pair that followed the anchor in earlier rounds, and when each of them would have it start now.
struct Follower {
  PairCircuits pair;
  std::size_t last_round = 0;
  boost::container::static_vector<Time, kRounds> starts;
  Duration overrun{};  // By which the anchor has outlasted that of the latest such round.
};

// The anchor is the latest burst whose surroundings have been seen before. Its rounds are those earlier
// bursts of the same pair.
class SequenceSearch {
 public:
  SequenceSearch(const BurstHistory& history, Time now, Duration flight)
      : history_(history), now_(now), flight_(flight) {}

  [[nodiscard]] std::int64_t work() const { return work_; }

  // Returns false, and changes nothing, if the burst has no earlier rounds. Likewise if it comes before the
  // next phase is due and fits the past less well than the last anchor, as one-off traffic does.
  bool predict_from(Index anchor, Forecast& forecast) {
    const Rounds rounds = find_rounds(anchor);
    const bool untimely = history_[anchor].start < forecast.next_phase - 2 * flight_;
    const bool is_new = history_.forgotten() + anchor != forecast.anchor;
    if (rounds.empty() || (is_new && untimely && best_ < forecast.likeness)) return false;
    forecast.likeness = best_;
    for (std::size_t round = 0; round < rounds.size(); ++round) follow(anchor, rounds[round], round);
    const Burst& burst = history_[anchor];
    const Burst& then = history_[rounds.front()];
    forecast.ahead.clear();
    forecast.next_phase = conclude(burst, rounds.size(), forecast.ahead);
    forecast.anchor = burst.end == kNever ? history_.forgotten() + anchor : kNoBurst;
    forecast.anchor_end = burst.start + (then.end - then.start);
    const bool waits = burst.end == kNever && now_ < forecast.anchor_end + kLongestOverrunFlights * flight_;
    forecast.review_at = waits ? std::max(now_, forecast.anchor_end) + 2 * flight_ : kNever;
    return true;
  }

 private:
  // The latest first.
  Rounds find_rounds(Index anchor) {
    const TorId dst = history_[anchor].dst;
    const auto perfect = static_cast<int>(2 * (history_.size() - std::max<Index>(anchor - kContext, 0)) - 1);
    boost::container::static_vector<std::pair<Index, int>, kCandidates> candidates;
    best_ = 0;
    std::size_t perfect_rounds = 0;
    work_ += kWorkPerSearch;
    for (Index earlier = history_.last_before(anchor, dst); earlier != kNoBurst;
         earlier = history_.last_before(earlier, dst)) {
      const int score = likeness(anchor, earlier);
      candidates.emplace_back(earlier, score);
      best_ = std::max(best_, score);
      perfect_rounds += score * 6 >= perfect * 5 ? 1 : 0;
      if (candidates.size() == kCandidates || perfect_rounds == kRounds) break;
    }
    Rounds rounds;
    for (const auto& [earlier, score] : candidates) {
      if (score > 0 && score * 4 >= best_ * 3 && rounds.size() < kRounds) rounds.push_back(earlier);
    }
    return rounds;
  }

  // Counts the bursts around `anchor` that stood around `earlier` too, twice if they wanted as many circuits.
  // Zero if they are so few that it may be chance.
  int likeness(Index anchor, Index earlier) {
    work_ += kWorkPerCandidate;
    int found = 0;
    int exact = 0;
    for (Index near = std::max<Index>(anchor - kContext, 0); near < history_.size(); ++near) {
      const Index twin = near == anchor ? kNoBurst : twin_of(near, anchor, earlier);
      if (twin == kNoBurst) continue;
      ++found;
      exact += history_[twin].circuits == history_[near].circuits ? 1 : 0;
    }
    if (found < 2 || history_[anchor].start - history_[earlier].start <= 2 * flight_) return 0;
    return found + exact + (history_[anchor].circuits == history_[earlier].circuits ? 1 : 0);
  }

  // The same pair's burst that stood to `earlier` about as `near` stands to `anchor`, in order and in time.
  [[nodiscard]] Index twin_of(Index near, Index anchor, Index earlier) const {
    const std::span<const TorId> receivers = history_.receivers();
    const TorId dst = receivers[static_cast<std::size_t>(near)];
    const Index place = earlier + (near - anchor);
    for (Index twin = std::min(place + kDisorder, near - 1); twin >= std::max<Index>(place - kDisorder, 0);
         --twin) {
      if (receivers[static_cast<std::size_t>(twin)] != dst) continue;
      const Duration offset = history_[near].start - history_[anchor].start;
      if (abs(history_[twin].start - history_[earlier].start - offset) <= flight_ + abs(offset) / 3)
        return twin;
    }
    return kNoBurst;
  }

  void follow(Index anchor, Index earlier, std::size_t round) {
    const Burst& then = history_[earlier];
    Time phase = then.start;
    int phases = 0;
    for (Index next = earlier + 1; next < history_.size(); ++next) {
      const Burst& burst = history_[next];
      if (burst.start > phase + flight_) {
        phase = burst.start;
        if (++phases > kPhasesAhead) return;
      }
      if (phases > 0) add_follower(history_[anchor], then, burst, round);
    }
  }

  // What came after the anchor's end is timed from its end, so that a slow phase delays the next.
  void add_follower(const Burst& anchor, const Burst& then, const Burst& burst, std::size_t round) {
    ++work_;
    const bool after_end = then.end <= burst.start + flight_ / 2;
    const Time start =
        burst.start + (after_end && anchor.end != kNever ? anchor.end - then.end : anchor.start - then.start);
    const auto known = std::ranges::find(followers_, burst.dst, [](const Follower& f) { return f.pair.dst; });
    if (known != followers_.end()) {
      if (std::exchange(known->last_round, round) != round) known->starts.push_back(start);
    } else if (followers_.size() < kMostFollowers) {
      Follower& follower = followers_.emplace_back(Follower{{burst.dst, burst.circuits}, round, {start}});
      if (after_end && anchor.end == kNever) {
        follower.overrun = std::clamp<Duration>((now_ - anchor.start) - (then.end - then.start), 0s,
                                                kLongestOverrunFlights * flight_);
      }
    }
  }

  // Looks no further than the first phase that most rounds had, so a job that has ended costs one phase.
  // Returns when that is due.
  Time conclude(const Burst& anchor, std::size_t rounds, std::vector<Prediction>& out) {
    const Duration spread = kWidestSpreadFlights * flight_;
    Time horizon = kNever;
    for (Follower& follower : followers_) {
      std::ranges::sort(follower.starts);
      if (follower.starts.size() * 2 > rounds && usual_start(follower) > anchor.start + 2 * flight_)
        horizon = std::min(horizon, usual_start(follower) + spread);
    }
    for (const Follower& follower : followers_) {
      const Time usual = usual_start(follower);
      if (usual > horizon || has_come(follower.pair.dst, usual)) continue;
      out.push_back({.pair = follower.pair,
                     .grade = grade_of(follower.starts.size(), rounds),
                     .seen = anchor.start,
                     .earliest = std::max(follower.starts.front(), usual - spread),
                     .likeliest = usual + follower.overrun,
                     .latest = std::min(follower.starts.back(), usual + spread) + follower.overrun});
    }
    return horizon == kNever ? kLongAgo : horizon - spread;
  }

  [[nodiscard]] bool has_come(TorId dst, Time expected) const {
    for (Index index = history_.size() - 1; index >= 0; --index) {
      if (history_[index].start < expected - 2 * flight_) break;
      if (history_[index].dst == dst) return true;
    }
    return false;
  }

  static Time usual_start(const Follower& follower) {
    return follower.starts[(follower.starts.size() - 1) / 2];
  }

  static Grade grade_of(std::size_t votes, std::size_t rounds) {
    if (votes == rounds) return rounds == 1 ? Grade::kOnce : Grade::kAlways;
    return votes * 2 > rounds ? Grade::kMajority : Grade::kMinority;
  }

  const BurstHistory& history_;
  Time now_;
  Duration flight_;
  boost::container::static_vector<Follower, kMostFollowers> followers_;
  int best_ = 0;  // The highest likeness in the last search for rounds.
  std::int64_t work_ = 0;
};

}  // namespace

std::int64_t learn_by_sequence(const BurstHistory& history, Time now, Duration flight, Forecast& forecast) {
  SequenceSearch search(history, now, flight);
  const Index seen =
      std::exchange(forecast.bursts_seen, history.forgotten() + history.size()) - history.forgotten();
  const Index first_new = std::max<Index>({seen, history.size() - kAnchorsTried, 0});
  for (Index anchor = history.size() - 1; anchor >= first_new; --anchor) {
    if (search.predict_from(anchor, forecast)) return search.work();
  }
  // Nothing new is known, so the times change only if the anchor has ended out of time, or is overdue.
  const Index anchor = forecast.anchor - history.forgotten();
  if (anchor >= 0 && history[anchor].end == kNever && now < forecast.review_at) return search.work();
  const bool renewed =
      anchor >= 0 &&
      (history[anchor].end == kNever || abs(history[anchor].end - forecast.anchor_end) > flight / 2) &&
      search.predict_from(anchor, forecast);
  if (!renewed) {
    forecast.anchor = kNoBurst;
    forecast.review_at = kNever;
  }
  return search.work();
}

}  // namespace heliostat::forecasting
