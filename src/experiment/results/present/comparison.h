// Several runs of one trace, side by side.
#pragma once

#include <algorithm>
#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "experiment/results/summary.h"

namespace heliostat {

struct Candidate {
  std::string name;
  std::string folder;  // Of its results, within the comparison's.
  Json summary;
  Json charts;
  std::vector<std::string> over_limits;
  // If it was played packet by packet, the fields of its summary that the rate model gave, as packets do.
  Json by_packets;

  [[nodiscard]] bool finished_requests() const;
  [[nodiscard]] bool passes() const {
    return over_limits.empty() && finished_requests() && check_promises(summary).has_value();
  }
};

struct Limits {
  std::optional<std::int64_t> most_dropped_bytes;
  std::optional<double> most_p99_ms;
  std::optional<double> most_missed_share;
  std::optional<double> least_direct_share;

  // Names each limit that the summary is beyond. A measure that does not apply to the trace is within any.
  [[nodiscard]] std::vector<std::string> exceeded_by(const Json& summary) const;
};

struct Judgement {
  std::vector<std::size_t> leaders;  // The best candidate, then any that tie with it. Empty if none passes.
  std::string headline;
  bool lost_traffic = false;          // Even under the best candidate, some of the trace did not arrive.
  std::vector<std::string> failures;  // Broken promises, gaps in a record and exceeded limits.
  std::vector<std::string> warnings;
};

// Ranks those that pass, as rank() does.
Judgement judge(std::span<const Candidate> candidates);

// The main measures of a run, as {"label", "text"} for people. Runs that stand side by side need the same
// measures, so `with_jobs` adds those of jobs even if it has none.
Json main_measures(const Json& summary, bool with_jobs = false);
bool any_has_jobs(std::span<const Candidate> candidates);

// A table and the verdict, for a terminal.
std::string describe_comparison(std::span<const Candidate> candidates);
// The contents of comparison.json.
Json comparison_json(std::span<const Candidate> candidates);

// The one run in a results folder, or all those of a comparison.
Result<std::vector<Candidate>> load_candidates(const std::filesystem::path& folder);

}  // namespace heliostat
