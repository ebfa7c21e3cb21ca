#include "control/planner/demand/rows.h"

namespace heliostat::planning {
namespace {

PairEntry& entry_for(auto& pairs, TorId dst) {
  const auto place = std::ranges::lower_bound(pairs, dst, {}, &PairEntry::dst);
  return place != pairs.end() && place->dst == dst ? *place : *pairs.insert(place, {.dst = dst});
}

}  // namespace

void Row::assign(Time now, const RowView& row) {
  heard_at = now;
  free_buffer = row.free_buffer;
  remainder = row.remainder;
  congested = row.congested;
  boost::container::small_vector<PairEntry, kUsualPairs> guesses;
  if (guessed) std::ranges::copy_if(pairs, std::back_inserter(guesses), &PairEntry::guessed);
  guessed = !guesses.empty();
  pairs.resize(row.pairs.size(), boost::container::default_init);
  std::ranges::transform(row.pairs, pairs.data(),
                         [](const PairDemand& pair) { return PairEntry{pair.rate, pair.dst, pair.share}; });
  for (const PairEntry& guess : guesses) {
    PairEntry& entry = entry_for(pairs, guess.dst);
    entry.guessed = guess.guessed;
    entry.guess_worth = guess.guess_worth;
  }
}

PairEntry Row::set_guess(const Expectation& guess) {
  PairEntry& entry = entry_for(pairs, guess.dst);
  entry.guessed = guess.circuits;
  entry.guess_worth = static_cast<std::uint8_t>(worth_of_guess(std::min<int>(guess.confidence, 100)));
  guessed = true;
  const PairEntry result = entry;
  if (entry.guessed == 0 && entry.rate == ShortRate()) pairs.erase(pairs.begin() + (&entry - pairs.data()));
  return result;
}

}  // namespace heliostat::planning
