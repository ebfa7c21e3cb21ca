#include <boost/container/static_vector.hpp>

#include "forecast/learner.h"

namespace heliostat::forecasting {
namespace {

using Index = std::ptrdiff_t;
constexpr Index kNoBurst = BurstHistory::kNone;

constexpr Index kAnchorsTried = 6;  // The latest bursts may be one-off traffic.
constexpr Index kContext = 8;
constexpr std::size_t kCandidates = 12;
constexpr std::size_t kRounds = 3;
constexpr int kPhasesAhead = 3;
constexpr std::size_t kMostFollowers = 32;
constexpr int kWidestSpreadFlights = 4;
constexpr int kLongestOverrunFlights = 32;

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

  std::int64_t predict(Predictions& out) {
    const Index last = history_.size() - 1;
    for (Index anchor = last; anchor >= 0 && anchor > last - kAnchorsTried; --anchor) {
      const Rounds rounds = find_rounds(anchor);
      if (rounds.empty()) continue;
      for (std::size_t round = 0; round < rounds.size(); ++round) follow(anchor, rounds[round], round);
      conclude(history_[anchor], rounds.size(), out);
      break;
    }
    return steps_ / 4;
  }

 private:
  // The latest first.
  Rounds find_rounds(Index anchor) {
    boost::container::static_vector<std::pair<Index, int>, kCandidates> candidates;
    int best = 0;
    for (Index earlier = history_.previous(anchor); earlier != kNoBurst && candidates.size() < kCandidates;
         earlier = history_.previous(earlier)) {
      candidates.emplace_back(earlier, likeness(anchor, earlier));
      best = std::max(best, candidates.back().second);
    }
    Rounds rounds;
    for (const auto& [earlier, score] : candidates) {
      if (score > 0 && score * 3 >= best * 2 && rounds.size() < kRounds) rounds.push_back(earlier);
    }
    return rounds;
  }

  // Counts the bursts around `anchor` that stood around `earlier` too, twice if they wanted as many circuits.
  // Zero if they are so few that it may be chance.
  int likeness(Index anchor, Index earlier) {
    const Duration shift = history_[anchor].start - history_[earlier].start;
    if (shift <= 2 * flight_) return 0;
    int found = 0;
    int exact = history_[anchor].circuits == history_[earlier].circuits ? 1 : 0;
    for (Index near = std::max<Index>(anchor - kContext, 0); near < history_.size(); ++near) {
      if (near == anchor) continue;
      const Burst& burst = history_[near];
      const Duration slack = std::min(flight_ + abs(history_[anchor].start - burst.start) / 3, shift / 2);
      const Index twin = burst_near(near, burst.start - shift, slack);
      if (twin == kNoBurst) continue;
      ++found;
      exact += history_[twin].circuits == burst.circuits ? 1 : 0;
    }
    return found >= 2 ? found + exact : 0;
  }

  // An earlier burst of the same pair that began at about that time.
  Index burst_near(Index burst, Time start, Duration slack) {
    do {
      ++steps_;
      burst = history_.previous(burst);
    } while (burst != kNoBurst && history_[burst].start > start + slack);
    return burst != kNoBurst && history_[burst].start >= start - slack ? burst : kNoBurst;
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
    steps_ += 4;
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
  void conclude(const Burst& anchor, std::size_t rounds, Predictions& out) {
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
                     .latest = std::min(follower.starts.back(), usual + spread) + follower.overrun});
    }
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
  std::int64_t steps_ = 0;
};

}  // namespace

std::int64_t learn_by_sequence(const BurstHistory& history, Time now, Duration flight, Predictions& out) {
  return SequenceSearch(history, now, flight).predict(out);
}

}  // namespace heliostat::forecasting
