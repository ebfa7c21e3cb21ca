#pragma once

#include "protocol/node.h"

namespace heliostat {

inline void measure_guesses(const GuessTotals& totals, std::vector<Metric>& metrics) {
  for (const auto& [cause, count] :
       {std::pair("guess", totals.lit_on_guess), {"other", totals.lit_otherwise}}) {
    metrics.push_back(
        Metric::counter("controller_circuits_total", "Circuits that this replica committed as leader", count)
            .with("cause", cause));
  }
  for (const GuessScore& score : totals.sources) {
    const std::string source = (score.job ? "job:" : "") + score.source;
    for (const Metric& metric : {
             Metric::counter("controller_guesses_right_total", "Circuits guessed whose traffic came",
                             score.right),
             Metric::counter("controller_guesses_wrong_total", "Circuits guessed whose traffic did not come",
                             score.wrong),
             Metric::counter("controller_guesses_late_total", "Circuits announced after their traffic began",
                             score.late),
             Metric::gauge("controller_guess_confidence_ratio", "Share of recent guesses that were right",
                           score.confidence_percent / 100.0),
         }) {
      metrics.push_back(metric.with("source", source));
    }
  }
}

}  // namespace heliostat
