#include "control/forecast/guess_list.h"

namespace heliostat::forecasting {
namespace {

// Of one ToR. No one source can fill the list, and sources that are not trusted cannot fill it together.
constexpr std::ptrdiff_t kMostGuessesOfASource = 64;
constexpr std::size_t kMostGuessesUnasked = 128;
constexpr std::size_t kMostGuesses = 256;

}  // namespace

void GuessList::open(const Guess& guess, Duration same_start) {
  const auto same_event = [&](const Guess& other) {
    return is_learner(guess.job) && other.seen == guess.seen;
  };
  const auto known = std::ranges::find_if(guesses_, [&](const Guess& other) {
    return other.job == guess.job && other.pair.dst == guess.pair.dst &&
           (same_event(other) || abs(other.start - guess.start) <= same_start);
  });
  if (known != guesses_.end()) {
    if (same_event(*known)) known->start = guess.start;
    known->until = std::max(known->until, guess.until);
    known->pair.circuits = std::max(known->pair.circuits, guess.pair.circuits);
    known->whole = std::max(known->whole, guess.whole);
    if (guess.asked <= known->asked) return;
    known->asked = guess.asked;
    known->grade = guess.grade;
    known->confidence = guess.confidence;
  } else if (guesses_.size() < (guess.asked > 0 ? kMostGuesses : kMostGuessesUnasked) &&
             std::ranges::count(guesses_, guess.job, &Guess::job) < kMostGuessesOfASource) {
    guesses_.push_back(guess);
  }
  changed_ |= guess.asked > 0;
}

void GuessList::resize(const std::function<void(Guess&)>& grow) {
  for (Guess& guess : guesses_) {
    if (!is_learner(guess.job)) grow(guess);
  }
  changed_ = true;
}

// One rise answers only the first of a source's guesses for the pair.
void GuessList::rose(PairCircuits pair, const Judge& judge) {
  boost::container::small_vector<JobId, 4> answered;
  std::erase_if(guesses_, [&](Guess& guess) {
    if (guess.pair.dst != pair.dst || std::ranges::count(answered, guess.job) > 0) return false;
    if (guess.came < guess.pair.circuits) answered.push_back(guess.job);
    if (!guess.saw(pair.circuits)) return false;
    judge(guess);
    changed_ = true;
    return true;
  });
}

// A job is also right about a pair that was sending all along. A learner is not: it predicted a rise.
void GuessList::expire(const Fabric& fabric, Time now, const RowView& row, const Judge& judge) {
  std::erase_if(guesses_, [&](Guess& guess) {
    if (std::min(guess.under_way, guess.until) > now) return false;
    guess.under_way = kNever;
    const auto pair = std::ranges::find(row.pairs, guess.pair.dst, &PairDemand::dst);
    const bool all_came = !is_learner(guess.job) && pair != row.pairs.end() &&
                          guess.saw(circuits_for(fabric, row.src, pair->dst, pair->rate));
    if (guess.until > now && !all_came) return false;
    judge(guess);
    changed_ = true;
    return true;
  });
}

void GuessList::withdraw(JobId job) {
  changed_ |= std::erase_if(guesses_, [&](const Guess& guess) { return guess.job == job; }) > 0;
}

void GuessList::publish(TorId src, std::vector<Expectation>& news) {
  if (!std::exchange(changed_, false)) return;
  boost::container::small_vector<Expectation, 16> expected;
  for (const Guess& guess : guesses_) {
    if (guess.asked == 0) continue;
    auto pair = std::ranges::find(expected, guess.pair.dst, &Expectation::dst);
    if (pair == expected.end()) pair = expected.insert(pair, {src, guess.pair.dst});
    pair->circuits = std::max(pair->circuits, guess.asked);
    pair->confidence = std::max(pair->confidence, guess.confidence);
  }
  for (const Expectation& old : published_) {
    if (std::ranges::count(expected, old.dst, &Expectation::dst) == 0) news.push_back({src, old.dst});
  }
  for (const Expectation& pair : expected) {
    const auto old = std::ranges::find(published_, pair.dst, &Expectation::dst);
    if (old == published_.end() || old->circuits != pair.circuits) news.push_back(pair);
  }
  published_.assign(expected.begin(), expected.end());
}

Time GuessList::next_expiry() const {
  Time next = kNever;
  for (const Guess& guess : guesses_) next = std::min({next, guess.under_way, guess.until});
  return next;
}

}  // namespace heliostat::forecasting
