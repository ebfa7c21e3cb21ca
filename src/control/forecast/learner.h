// Ways to tell, from the bursts of one ToR, which come next.
#pragma once

#include "control/forecast/burst_history.h"

namespace heliostat::forecasting {

// How well the past bears a prediction out. Each grade earns its confidence apart from the others.
enum class Grade : std::uint8_t {
  kOnce,      // The only earlier round had it.
  kMinority,  // Some earlier rounds had it, and no fewer did not.
  kMajority,
  kAlways,
};
inline constexpr std::size_t kGrades = 4;

struct Prediction {
  PairCircuits pair;
  Grade grade = Grade::kOnce;
  Time seen;  // When the event was seen from which the times are reckoned.
  Time earliest;
  Time likeliest;
  Time latest;
};

// What a learner has made of one ToR's bursts. They are named by their lasting numbers.
struct Forecast {
  std::vector<Prediction> ahead;  // The caller removes those that it has used.
  std::ptrdiff_t bursts_seen = 0;
  std::ptrdiff_t anchor = BurstHistory::kNone;  // The burst whose end may change the times.
  Time anchor_end;                              // That the times suppose.
  int likeness = 0;                             // Of the anchor to its earlier rounds.
  Time next_phase = kLongAgo;
  Time review_at = kNever;
};

// Called when the history has changed, and at `review_at`. Returns its work in units of about 20 ns. `flight`
// is how long a circuit takes to light; bursts that begin closer together than that count as one phase.
using Learner = std::int64_t (*)(const BurstHistory& history, Time now, Duration flight, Forecast& forecast);

// Finds the latest phase in earlier rounds, and expects what followed it then.
std::int64_t learn_by_sequence(const BurstHistory& history, Time now, Duration flight, Forecast& forecast);
// Expects each pair again after its own period.
std::int64_t learn_by_period(const BurstHistory& history, Time now, Duration flight, Forecast& forecast);

}  // namespace heliostat::forecasting
