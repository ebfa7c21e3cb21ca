#include "report/present/comparison.h"

#include <algorithm>
#include <limits>

#include "report/figures.h"
#include "report/result_files.h"

namespace heliostat {
namespace {

// Infinite if over 1% of needs were never met, and 0 if there were none.
double p99_ms(const Json& summary) {
  const Json& score = summary.at("score");
  if (score.at("needs_timed") == 0) return 0;
  return score.at("p99_ms").is_null() ? std::numeric_limits<double>::infinity()
                                      : score.at("p99_ms").get<double>();
}

auto rank(const Candidate& candidate) {
  const Json& summary = candidate.summary;
  return std::tuple(!candidate.passes(), dropped_bytes(summary), p99_ms(summary),
                    summary.at("mean_queueing_us"));
}

std::string advantage(const Candidate& best, const Candidate& next) {
  const Json& ours = best.summary;
  const Json& theirs = next.summary;
  const auto against = [&](std::string_view measure, const auto& text) {
    return fmt::format("{} is best: {} {}, against {} for {}.", best.name, measure, text(ours), text(theirs),
                       next.name);
  };
  if (!next.passes()) return fmt::format("{} is the only candidate that passes.", best.name);
  if (dropped_bytes(ours) != dropped_bytes(theirs)) {
    return against("it drops", [](const Json& summary) { return size(dropped_bytes(summary)); });
  }
  if (p99_ms(ours) != p99_ms(theirs)) {
    return against("its p99 retarget time is",
                   [](const Json& summary) { return retarget_time(summary.at("score"), "p99_ms"); });
  }
  if (rank(best) != rank(next)) {
    return against("its mean queueing delay is",
                   [](const Json& summary) { return microseconds(summary.at("mean_queueing_us")); });
  }
  return fmt::format("{} and {} do equally well.", best.name, next.name);
}

std::string outcome(const Candidate& only) {
  const Json& summary = only.summary;
  if (!only.passes()) return only.over_limits.empty() ? "A promise was broken." : "A limit was exceeded.";
  std::string text = "Every promise was kept. ";
  if (std::isinf(p99_ms(summary))) {
    text += fmt::format("{} of {} needs never got a circuit", count(summary.at("score").at("never_met")),
                        count(summary.at("score").at("needs_timed")));
  } else if (summary.at("score").at("needs_timed") == 0) {
    text += "No pair had to wait for a circuit";
  } else {
    text += "99% of needs had a circuit within " + milliseconds(p99_ms(summary));
  }
  const std::int64_t dropped = dropped_bytes(summary);
  return fmt::format("{}, and {} was dropped.", text, dropped == 0 ? "nothing" : size(dropped));
}

void list_troubles(const Candidate& candidate, const std::string& prefix, Judgement& verdict) {
  for (const std::string& text : broken_promises(candidate.summary))
    verdict.failures.push_back(prefix + text);
  for (const std::string& text : candidate.over_limits) verdict.failures.push_back(prefix + text);
  for (const Json& text : candidate.summary.at("warnings"))
    verdict.warnings.push_back(prefix + text.get<std::string>());
}

Result<Candidate> load_run(const std::filesystem::path& folder) {
  Json summary = HELIO_TRY(read_result_file(folder / kSummaryFile));
  Json charts = HELIO_TRY(read_result_file(folder / kChartsFile));
  return Candidate{.name = folder.string(), .summary = std::move(summary), .charts = std::move(charts)};
}

}  // namespace

std::vector<std::string> Limits::exceeded_by(const Json& summary) const {
  std::vector<std::string> exceeded;
  const Json& score = summary.at("score");
  const auto check = [&](bool is_beyond, std::string_view measure, const std::string& value,
                         const std::string& limit) {
    if (is_beyond) exceeded.push_back(fmt::format("{} is {}, and the limit is {}", measure, value, limit));
  };
  if (const std::int64_t dropped = dropped_bytes(summary); most_dropped_bytes) {
    check(dropped > *most_dropped_bytes, "the number of bytes dropped", count(dropped),
          count(*most_dropped_bytes));
  }
  if (most_p99_ms) {
    check(p99_ms(summary) > *most_p99_ms, "p99 retarget time", retarget_time(score, "p99_ms"),
          milliseconds(*most_p99_ms));
  }
  if (const Json& share = score.at("missed_share"); most_missed_share && share.is_number()) {
    check(share > *most_missed_share, "the missed share", percent(share), percent(*most_missed_share));
  }
  if (const Json& share = score.at("direct_share"); least_direct_share && share.is_number()) {
    check(share < *least_direct_share, "the direct share", percent(share), percent(*least_direct_share));
  }
  return exceeded;
}

Judgement judge(std::span<const Candidate> candidates) {
  Judgement verdict;
  const auto trace_of = [](const Candidate& candidate) {
    const Json& setup = candidate.summary.at("setup");
    return std::pair(setup.at("trace_rows"), setup.at("trace_bytes"));
  };
  std::vector<const Candidate*> ranked;
  for (const Candidate& candidate : candidates) {
    ranked.push_back(&candidate);
    list_troubles(candidate, candidates.size() > 1 ? candidate.name + ": " : "", verdict);
    if (trace_of(candidate) != trace_of(candidates.front())) {
      verdict.warnings.push_back(
          fmt::format("{} and {} ran different traces", candidates.front().name, candidate.name));
    }
  }
  std::ranges::sort(ranked, {},
                    [&](const Candidate* each) { return std::pair(rank(*each), each - candidates.data()); });
  if (ranked.front()->passes()) verdict.best = ranked.front() - candidates.data();
  if (ranked.size() == 1) {
    verdict.headline = outcome(*ranked.front());
  } else {
    verdict.headline = verdict.best ? advantage(*ranked[0], *ranked[1]) : "No candidate passes.";
  }
  return verdict;
}

Json main_measures(const Json& summary) {
  Json measures = Json::array();
  const auto add = [&](std::string_view label, const std::string& text) {
    measures.push_back({{"label", label}, {"text", text}});
  };
  const Json& score = summary.at("score");
  add("p50 retarget", retarget_time(score, "p50_ms"));
  add("p99 retarget", retarget_time(score, "p99_ms"));
  add("needs never met", count(score.at("never_met")));
  add("missed share", percent(score.at("missed_share")));
  add("direct share", percent(score.at("direct_share")));
  add("moves per need", number(score.at("moves_per_need")));
  add("circuits lit in vain", count(score.at("circuits_in_vain")));
  add("stale circuits", count(score.value("circuits_stale", Json())));  // Older results lack it.
  add("delivered", size(summary.at("bytes").at("delivered")));
  add("dropped", size(dropped_bytes(summary)));
  add("mean queueing", microseconds(summary.at("mean_queueing_us")));
  add("fullest buffer", size(summary.at("peak_buffer_bytes")));
  add("p50 flow completion", milliseconds(summary.at("flows").at("p50_ms")));
  return measures;
}

std::string describe_comparison(std::span<const Candidate> candidates) {
  constexpr std::size_t kLeastWidth = 10;
  std::vector<std::string> lines = {fmt::format("{:20}", "")};
  for (const Json& measure : main_measures(candidates.front().summary)) {
    lines.push_back(fmt::format("{:20}", measure.at("label").get<std::string>()));
  }
  for (const Candidate& candidate : candidates) {
    auto line = lines.begin();
    const auto add_cell = [&](const std::string& text) {
      *line++ += fmt::format("  {:>{}}", text, std::max(kLeastWidth, candidate.name.size()));
    };
    add_cell(candidate.name);
    for (const Json& measure : main_measures(candidate.summary)) add_cell(measure.at("text"));
  }
  const Judgement verdict = judge(candidates);
  lines.emplace_back();
  for (const std::string& warning : verdict.warnings) lines.push_back("warning: " + warning);
  return fmt::format("{}\n{}\n", fmt::join(lines, "\n"), verdict.headline);
}

Json comparison_json(std::span<const Candidate> candidates) {
  const Judgement verdict = judge(candidates);
  Json entries = Json::array();
  for (const Candidate& candidate : candidates) {
    entries.push_back({{"name", candidate.name},
                       {"folder", candidate.folder},
                       {"passes", candidate.passes()},
                       {"over_limits", candidate.over_limits},
                       {"summary", candidate.summary}});
  }
  return {{"version", kResultsVersion},
          {"verdict", verdict.headline},
          {"best", verdict.best ? Json(candidates[*verdict.best].name) : Json()},
          {"candidates", entries}};
}

Result<std::vector<Candidate>> load_candidates(const std::filesystem::path& folder) {
  std::error_code ignored;
  if (!exists(folder / kComparisonFile, ignored)) return std::vector{HELIO_TRY(load_run(folder))};
  const Json comparison = HELIO_TRY(read_result_file(folder / kComparisonFile));
  std::vector<Candidate> candidates;
  for (const Json& entry : comparison.at("candidates")) {
    Candidate candidate = HELIO_TRY(load_run(folder / entry.at("folder").get<std::string>()));
    candidate.name = entry.at("name");
    candidate.over_limits = entry.at("over_limits");
    candidates.push_back(std::move(candidate));
  }
  if (candidates.empty()) return bad_input("{}: it has no candidates", (folder / kComparisonFile).string());
  return candidates;
}

}  // namespace heliostat
