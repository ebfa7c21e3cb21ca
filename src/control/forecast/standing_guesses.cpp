#include "control/forecast/standing_guesses.h"

namespace heliostat {

void StandingGuesses::take(std::span<const Expectation> news) {
  for (const Expectation& guess : news) {
    std::vector<Expectation>& guesses = by_sender_[guess.src];
    count_ -= std::erase_if(guesses, [&](const Expectation& old) { return old.dst == guess.dst; });
    if (guess.circuits == 0) continue;
    guesses.push_back(guess);
    ++count_;
  }
}

std::vector<Expectation> StandingGuesses::all() const {
  std::vector<Expectation> all;
  for (const std::vector<Expectation>& guesses : by_sender_)
    all.insert(all.end(), guesses.begin(), guesses.end());
  return all;
}

std::vector<std::uint32_t> StandingGuesses::count_lit(const Stage& stage, const Forecaster::RowReader& rows) {
  const auto due = [&](TorId src, TorId dst) {
    const std::span<const PairDemand> pairs = rows(src).pairs;
    const auto pair = std::ranges::find(pairs, dst, &PairDemand::dst);
    return pair == pairs.end() ? 0 : forecasting::circuits_for(fabric_, src, dst, pair->demand().mean());
  };
  const auto expected = [&](TorId src, TorId dst) {
    const auto guess = std::ranges::find(by_sender_[src], dst, &Expectation::dst);
    return guess == by_sender_[src].end() ? 0 : guess->circuits;
  };
  // Both halves of a duplex link are lit for whichever asks for more.
  const auto is_guess = [&](const Change& change) {
    const auto [spine, src, dst] = change;
    if (!fabric_.demand_aware.duplex) return expected(src, dst) > 0 && due(src, dst) < expected(src, dst);
    return std::max(due(src, dst), due(dst, src)) < std::max(expected(src, dst), expected(dst, src));
  };
  const bool acts_on_guesses = count_ > 0 && policy_ == Policy::kAdaptive;
  std::vector<std::uint32_t> guesses;
  for (std::uint32_t index = 0; index < stage.changes.size(); ++index) {
    if (stage.changes[index].dst == kNoTor) continue;
    if (acts_on_guesses && is_guess(stage.changes[index])) {
      guesses.push_back(index);
    } else {
      ++lit_otherwise_;
    }
  }
  lit_on_guess_ += guesses.size();
  return guesses;
}

}  // namespace heliostat
