#include "experiment/results/present/comparison.h"

#include <algorithm>
#include <cmath>

#include "experiment/results/figures.h"
#include "experiment/results/present/ranking.h"
#include "experiment/results/result_files.h"

namespace heliostat {
namespace {

// What of the trace did not arrive, if anything.
std::optional<std::string> losses(const Json& summary) {
  std::vector<std::string> parts;
  if (const std::int64_t dropped = dropped_bytes(summary); dropped > 0)
    parts.push_back(size(dropped) + " was dropped");
  if (const Json& refused = summary.at("bytes").at("refused"); refused > 0)
    parts.push_back(size(refused) + " was refused");
  if (const Json& flows = summary.at("flows").at("unfinished"); flows > 0)
    parts.push_back(fmt::format("{} {} never finished", count(flows), flows == 1 ? "flow" : "flows"));
  return parts.empty() ? std::nullopt : std::optional(in_a_sentence(parts));
}

// A fabric that turns a request down keeps capacity that the others give up, so its figures flatter it. A
// request that ended as replaced gave way to another of the same run, or to its own time limit.
std::vector<std::string> requests_turned_down(const Json& summary) {
  std::vector<std::string> all;
  for (const char* kind : {"drains", "reservations"}) {
    for (const Json& request : summary.value(kind, Json::array())) {
      const std::string answer = request.at("outcome");
      if (answer != "invalid" && answer != "refused") continue;
      all.push_back(fmt::format("the request to {} {} was {}", request.at("action").get<std::string>(),
                                request.contains("job") ? "for job " + request.at("job").get<std::string>()
                                                        : request.at("name").get<std::string>(),
                                answer));
    }
  }
  return all;
}

std::string outcome(const Candidate& only) {
  const Json& summary = only.summary;
  if (!is_complete(summary) && broken_promises(summary).empty())
    return "The record is incomplete, so there is no score.";
  if (!only.over_limits.empty()) return "A limit was exceeded.";
  if (!broken_promises(summary).empty()) return "A promise was broken.";
  if (!only.finished_requests()) return "A schedule, drain or reservation was not finished.";
  std::string text = is_fast(summary) ? "The fast engine tests no promises. " : "Every promise was kept. ";
  if (is_control_only(summary)) text = "No traffic was emulated, so no promise about it was tested. ";
  const std::optional<double> p99 = p99_retarget_ms(summary);
  const Json whole = needs_with_start(summary.at("score"));
  if (!p99) {
    text += "No pair needed a circuit";
  } else if (std::isinf(*p99) || whole.at("p99_ms").is_null()) {
    const Json needs = std::isinf(*p99) ? all_needs(summary.at("score")) : whole;
    text += fmt::format("{} of {} needs{} never got a circuit", count(needs.at("never_met")),
                        count(needs.at("count")), std::isinf(*p99) ? "" : ", with those of time zero,");
  } else if (*p99 == 0) {
    text += "99% of needs found their circuit lit";
  } else {
    text += "99% of needs had a circuit within " + milliseconds(*p99);
  }
  if (is_control_only(summary)) return text + ".";
  return fmt::format("{}, and {}.", text, losses(summary).value_or("nothing was dropped"));
}

void list_troubles(const Candidate& candidate, const std::string& prefix, Judgement& verdict) {
  for (const std::string& text : broken_promises(candidate.summary))
    verdict.failures.push_back(prefix + text);
  for (const std::string& text : candidate.over_limits) verdict.failures.push_back(prefix + text);
  for (const std::string& text : requests_turned_down(candidate.summary))
    verdict.failures.push_back(prefix + text);
  for (const std::string text : candidate.summary.at("warnings")) {
    const bool fails = text.starts_with(kIncomplete) || leaves_request_unfinished(text);
    (fails ? verdict.failures : verdict.warnings).push_back(prefix + text);
  }
}

// Results before 0.6.0 have no digest.
bool ran_same_trace(const Json& setup, const Json& other) {
  if (setup.contains("input_digest") && other.contains("input_digest"))
    return setup.at("input_digest") == other.at("input_digest");
  return std::ranges::all_of(
      std::array{"trace_rows", "trace_bytes", "trace_ms", "trace_digest"}, [&](const char* key) {
        return !setup.contains(key) || !other.contains(key) || setup.at(key) == other.at(key);
      });
}

// Packets judge only if all have had them.
Ranking rank_by_best_model(std::span<const Candidate> candidates, std::span<const std::size_t> passing) {
  const bool by_packets = std::ranges::none_of(
      passing, [&](std::size_t index) { return candidates[index].by_packets.is_null(); });
  std::vector<Json> summaries;
  summaries.reserve(passing.size());
  std::vector<Entrant> entrants;
  for (const std::size_t index : passing) {
    entrants.push_back({candidates[index].name, &summaries.emplace_back(candidates[index].summary)});
    if (by_packets) summaries.back().update(candidates[index].by_packets, true);
  }
  Ranking ranking = rank(entrants, by_packets ? TrafficModel::kPackets : TrafficModel::kRates);
  if (by_packets) ranking.reason += " This goes by packets, whose figures can differ from the rate model's.";
  return ranking;
}

Result<Candidate> load_run(const std::filesystem::path& folder) {
  Json summary = HELIO_TRY(read_result_file(folder / kSummaryFile));
  Json charts = HELIO_TRY(read_result_file(folder / kChartsFile));
  return Candidate{.name = folder.string(), .summary = std::move(summary), .charts = std::move(charts)};
}

}  // namespace

bool Candidate::finished_requests() const {
  return requests_turned_down(summary).empty() &&
         std::ranges::none_of(summary.at("warnings").get<std::vector<std::string>>(),
                              leaves_request_unfinished);
}

std::vector<std::string> Limits::exceeded_by(const Json& summary) const {
  std::vector<std::string> exceeded;
  const Json& score = summary.at("score");
  const auto check = [&](bool is_beyond, std::string_view measure, const std::string& value,
                         const std::string& limit) {
    if (is_beyond) exceeded.push_back(fmt::format("{} is {}, and the limit is {}", measure, value, limit));
  };
  if (const std::int64_t lost = dropped_bytes(summary) + refused_bytes(summary); most_dropped_bytes) {
    check(
        lost > *most_dropped_bytes,
        refused_bytes(summary) > 0 ? "the number of bytes dropped or refused" : "the number of bytes dropped",
        count(lost), count(*most_dropped_bytes));
  }
  // The needs of time zero come all at once, so they may wait longer than others. But they must be met.
  const Json whole = needs_with_start(score);
  if (most_p99_ms && whole.at("p99_ms").is_null() && whole.at("count") > 0) {
    const bool apart = !all_needs(score).at("p99_ms").is_null();
    check(true, fmt::format("p99 retarget time{}", apart ? kWithStart : ""), "never",
          milliseconds(*most_p99_ms));
  } else if (most_p99_ms) {
    check(p99_retarget_ms(summary) > *most_p99_ms, "p99 retarget time", retarget_time(score, "p99_ms"),
          milliseconds(*most_p99_ms));
  }
  if (const Json later = all_needs(score).at("missed_share"); most_missed_share) {
    const bool plain = later > *most_missed_share;
    const Json& share = plain ? later : whole.at("missed_share");
    check(share > *most_missed_share, fmt::format("the missed share{}", plain ? "" : kWithStart),
          percent(share), percent(*most_missed_share));
  }
  if (const Json& share = score.at("direct_share"); least_direct_share && share.is_number()) {
    check(share < *least_direct_share, "the direct share", percent(share), percent(*least_direct_share));
  } else if (least_direct_share) {
    check(*least_direct_share > 0, "the direct share", "unknown (no row has a duration and a named pair)",
          percent(*least_direct_share));
  }
  return exceeded;
}

Judgement judge(std::span<const Candidate> candidates) {
  Judgement verdict;
  std::vector<std::size_t> passing;
  for (const Candidate& candidate : candidates) {
    if (candidate.passes()) passing.push_back(&candidate - candidates.data());
    list_troubles(candidate, candidates.size() > 1 ? candidate.name + ": " : "", verdict);
    if (is_fast(candidate.summary) != is_fast(candidates.front().summary)) {
      verdict.warnings.push_back(fmt::format("only one of {} and {} is from the fast engine",
                                             candidates.front().name, candidate.name));
    }
    if (is_control_only(candidate.summary) != is_control_only(candidates.front().summary)) {
      verdict.warnings.push_back(
          fmt::format("only one of {} and {} emulated traffic, so their bytes do not compare",
                      candidates.front().name, candidate.name));
    }
    if (!ran_same_trace(candidate.summary.at("setup"), candidates.front().summary.at("setup"))) {
      verdict.warnings.push_back(
          fmt::format("{} and {} ran different traces", candidates.front().name, candidate.name));
    }
  }
  verdict.leaders = passing;
  if (candidates.size() == 1) {
    verdict.headline = outcome(candidates.front());
  } else if (passing.empty()) {
    verdict.headline = "No candidate passes.";
  } else if (passing.size() == 1) {
    verdict.headline = fmt::format("{} is the only candidate that passes.", candidates[passing.front()].name);
  } else if (std::ranges::any_of(passing,
                                 [&](std::size_t at) { return is_control_only(candidates[at].summary); })) {
    verdict.headline = "These are not ranked, as a run that emulated no traffic has no drops to compare.";
  } else {
    const Ranking ranking = rank_by_best_model(candidates, passing);
    verdict.headline = ranking.reason;
    verdict.leaders.clear();
    for (const std::size_t leader : ranking.leaders) verdict.leaders.push_back(passing[leader]);
  }
  verdict.lost_traffic = !verdict.leaders.empty() && losses(candidates[verdict.leaders.front()].summary);
  return verdict;
}

bool any_has_jobs(std::span<const Candidate> candidates) {
  return std::ranges::any_of(candidates, [](const Candidate& each) { return each.summary.contains("jobs"); });
}

Json main_measures(const Json& summary, bool with_jobs) {
  Json measures = Json::array();
  const auto add = [&](std::string_view label, const std::string& text) {
    measures.push_back({{"label", label}, {"text", text}});
  };
  const Json& score = summary.at("score");
  if (with_jobs || summary.contains("jobs")) {
    add("mean job time", milliseconds(of_jobs(summary, "mean_ms")));
    add("longest job", milliseconds(of_jobs(summary, "max_ms")));
  }
  add("p50 retarget", retarget_time(score, "p50_ms"));
  add("p99 retarget", retarget_time(score, "p99_ms"));
  add("needs ready", percent(all_needs(score).value("ready_share", Json())));  // Results of 0.3.0 lack it.
  add("needs never met", count(all_needs(score).at("never_met")));
  add("missed share", percent(all_needs(score).at("missed_share")));
  const auto with_start = [&](const char* key) {
    return counts_start_apart(score) ? needs_with_start(score).at(key) : Json();
  };
  add(fmt::format("needs never met{}", kWithStart), count(with_start("never_met")));
  add(fmt::format("missed share{}", kWithStart), percent(with_start("missed_share")));
  add("direct share", percent(score.at("direct_share")));
  add("moves per need", number(score.at("moves_per_need")));
  add("circuits lit in vain", count(score.at("circuits_in_vain")));
  add("stale circuits", count(score.value("circuits_stale", Json())));  // Older results lack it.
  const auto add_of_traffic = [&](std::string_view label, const std::string& text) {
    add(label, is_control_only(summary) ? "-" : text);
  };
  add_of_traffic("delivered", size(summary.at("bytes").at("delivered")));
  add_of_traffic("dropped", size(dropped_bytes(summary)));
  add_of_traffic("mean queueing", microseconds(summary.at("mean_queueing_us")));
  add_of_traffic("fullest buffer", size(summary.at("peak_buffer_bytes")));
  add("p50 flow completion", milliseconds(summary.at("flows").at("p50_ms")));
  add("p99 flow completion", milliseconds(summary.at("flows").at("p99_ms")));
  add("slowest flow", milliseconds(summary.at("flows").at("max_ms")));
  return measures;
}

std::string describe_comparison(std::span<const Candidate> candidates) {
  constexpr std::size_t kLeastWidth = 10;
  std::vector<std::string> lines = {fmt::format("{:26}", "")};
  for (const Json& measure : main_measures(candidates.front().summary, any_has_jobs(candidates))) {
    lines.push_back(fmt::format("{:26}", measure.at("label").get<std::string>()));
  }
  for (const Candidate& candidate : candidates) {
    auto line = lines.begin();
    const auto add_cell = [&](const std::string& text) {
      *line++ += fmt::format("  {:>{}}", text, std::max(kLeastWidth, candidate.name.size()));
    };
    add_cell(candidate.name);
    for (const Json& measure : main_measures(candidate.summary, any_has_jobs(candidates)))
      add_cell(measure.at("text"));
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
                       {"by_packets", candidate.by_packets},
                       {"summary", candidate.summary}});
  }
  Json leaders = Json::array();
  for (const std::size_t leader : verdict.leaders) leaders.push_back(candidates[leader].name);
  return {{"version", kResultsVersion},
          {"verdict", verdict.headline},
          {"best", leaders.empty() ? Json() : leaders.front()},
          {"tied", leaders.size() > 1 ? leaders : Json::array()},
          {"candidates", entries}};
}

Result<std::vector<Candidate>> load_candidates(const std::filesystem::path& folder) {
  std::error_code ignored;
  if (!exists(folder / kComparisonFile, ignored)) return std::vector{HELIO_TRY(load_run(folder))};
  const Json comparison = HELIO_TRY(read_result_file(folder / kComparisonFile));
  std::vector<Candidate> candidates;
  for (const Json& entry : comparison.at("candidates")) {
    Candidate candidate = HELIO_TRY(load_run(folder / entry.at("folder").get<std::string>()));
    if (candidate.summary != entry.at("summary")) {
      return bad_input("{}: another run has replaced these results since the comparison", candidate.name);
    }
    candidate.name = entry.at("name");
    candidate.over_limits = entry.at("over_limits");
    candidate.by_packets = entry.value("by_packets", Json());
    candidates.push_back(std::move(candidate));
  }
  if (candidates.empty()) return bad_input("{}: it has no candidates", (folder / kComparisonFile).string());
  return candidates;
}

}  // namespace heliostat
