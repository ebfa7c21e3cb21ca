// Follows one pair of ToRs through time, and finds its needs.
#pragma once

#include <cstdint>
#include <vector>

#include "experiment/results/distribution.h"
#include "experiment/results/score/circuit_row.h"
#include "experiment/trace/fine_rate.h"
#include "fabric/need.h"

namespace heliostat {

// Rates here are in bits a second, and times in microseconds. Their product is millionths of a bit.
using Microbits = __int128;

struct ScoredTimes {
  std::int64_t dark_us = 0;
  // Traffic counts as offered and direct only between these.
  std::int64_t from_us = 0;
  std::int64_t to_us = 0;
};

// A stretch in which a pair is due its k-th circuit.
struct ScoredNeed {
  std::int64_t k = 0;
  std::int64_t levels = 1;  // Needs that no fabric has the spines to meet share one entry, from `k` upward.
  std::int64_t onset_us = 0;
  std::int64_t met_us = Distribution::kInfinite;
  std::int64_t noticed_us = CircuitRow::kUnknown;  // By the ToR, if the circuit that met it says so.
  bool cold = false;                               // Its circuit was not lit already.
  bool served = false;                             // Its circuit is lit now...
  std::int64_t served_since_us = 0;                // ...and has been since then.
  std::int64_t breaks = 0;
  Microbits wanted = 0;
  Microbits missed = 0;
  Microbits while_dark = 0;  // Wanted in the first dark time: missed by a controller that only reacts.
};

struct PairTimeline {
  FineRate rate = 0;
  std::int64_t lit = 0;
  std::int64_t rows_open = 0;  // Of the trace and of circuits.
  std::int64_t now_us = 0;
  std::int64_t circuit_rate = 0;
  bool shares_a_spine = true;                          // Otherwise it is due no circuit, whatever its rate.
  std::int64_t last_needed_us = CircuitRow::kUnknown;  // Of the circuit lit last.
  Microbits offered = 0;
  Microbits direct = 0;
  Microbits carried_each = 0;     // By each lit circuit, if they share the traffic evenly.
  std::vector<ScoredNeed> needs;  // In rising order of `k`.

  // How many circuits the present rate deserves.
  [[nodiscard]] std::int64_t due() const { return shares_a_spine ? circuits_due(rate, circuit_rate) : 0; }
  // Lets time pass at the present rate and number of circuits. Appends the needs that turn out to have
  // ended at `now_us`, if they lasted long enough to count.
  void advance(std::int64_t until_us, const ScoredTimes& times, std::vector<ScoredNeed>& ended);
  // Ends the needs for more than `due` circuits, likewise.
  void end_needs_above(std::int64_t due, std::vector<ScoredNeed>& ended);

 private:
  void open_needs_up_to(std::int64_t due);
  void accrue(ScoredNeed& need, std::int64_t until_us, const ScoredTimes& times) const;
};

}  // namespace heliostat
