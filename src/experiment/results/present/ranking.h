// Which of several runs served its traffic best.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "experiment/results/summary.h"

namespace heliostat {

struct Entrant {
  std::string name;
  const Json* summary = nullptr;
};

// What found the entrants' drops, completion times and queues.
enum class TrafficModel : std::uint8_t { kRates, kPackets };

struct Ranking {
  // Indices of the entrants that no measure tells apart. First is the one that would win if the rate model
  // had no error, or else the one with most buffer to spare.
  std::vector<std::size_t> leaders;
  std::string reason;  // Whole sentences.
};

// Goes through the measures from the gravest, bytes lost, to the slightest. Each puts out the entrants that
// are clearly behind the best one left. A measure that one of them lacks is passed over. Needs two entrants.
//
// A gap within the error of the rate model puts nobody out. It may be real all the same, so the one that it
// favours, or that a hidden gap may favour, cannot lose to the other by a slighter measure.
Ranking rank(std::span<const Entrant> entrants, TrafficModel model);

// Over all needs, those that were ready too. Infinite if over 1% of them were never met, and empty if there
// were none.
std::optional<double> p99_retarget_ms(const Json& summary);

// "a", "a and b", "a, b and c".
std::string in_a_sentence(std::span<const std::string> names);

}  // namespace heliostat
