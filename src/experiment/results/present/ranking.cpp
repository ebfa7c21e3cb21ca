#include "experiment/results/present/ranking.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>
#include <numeric>

#include "experiment/results/figures.h"

namespace heliostat {
namespace {

using Figure = std::optional<double>;

Figure figure(const Json& value) { return value.is_null() ? Figure() : value.get<double>(); }

Figure lost_share(const Json& summary) {
  const double offered = std::max(1.0, summary.at("setup").at("trace_bytes").get<double>());
  return static_cast<double>(dropped_bytes(summary) + refused_bytes(summary)) / offered;
}

std::string lost_text(const Json& summary) {
  const std::int64_t refused = refused_bytes(summary);
  const std::int64_t lost = dropped_bytes(summary) + refused;
  return (lost == 0 ? "nothing" : size(lost)) + (refused == 0 ? "" : " (refused bytes included)");
}

// The geometric mean, so that a tenth off either percentile counts alike. Times are given to 0.01 ms, and
// the offset keeps that rounding from deciding.
Figure completion_ms(const Json& summary) {
  constexpr double kOffsetMs = 0.5;
  const Figure p50 = figure(summary.at("flows").at("p50_ms"));
  const Figure p99 = figure(summary.at("flows").at("p99_ms"));
  return p50 && p99 ? std::sqrt((*p50 + kOffsetMs) * (*p99 + kOffsetMs)) : Figure();
}

std::string completion_text(const Json& summary) {
  const Json& flows = summary.at("flows");
  return fmt::format("{} at p50 and {} at p99", milliseconds(flows.at("p50_ms")),
                     milliseconds(flows.at("p99_ms")));
}

Figure buffer_share(const Json& summary) {
  return summary.at("peak_buffer_bytes").get<double>() / summary.at("setup").at("buffer_bytes").get<double>();
}

Figure unmet_share(const Json& summary) {
  const Json whole = needs_with_start(summary.at("score"));
  const Figure needs = figure(whole.at("count"));
  return needs > 0 ? whole.at("never_met").get<double>() / *needs : Figure();
}

std::string unmet_text(const Json& summary) {
  const Json whole = needs_with_start(summary.at("score"));
  return fmt::format("{} of {}", count(whole.at("never_met")), count(whole.at("count")));
}

Figure whole_missed_share(const Json& summary) {
  return figure(needs_with_start(summary.at("score")).at("missed_share"));
}

std::string whole_missed_text(const Json& summary) {
  return percent(needs_with_start(summary.at("score")).at("missed_share"));
}

std::string buffer_text(const Json& summary) {
  return fmt::format("{} of {}", size(summary.at("peak_buffer_bytes")),
                     size(summary.at("setup").at("buffer_bytes")));
}

// Less is better. A figure is clearly behind if it exceeds the best by more than both margins.
struct Measure {
  std::string_view claim;  // It has a place for kWithStart if the measure counts the needs of time zero.
  Figure (*value)(const Json& summary);
  std::string (*text)(const Json& summary);
  double least_gap;
  double least_gap_share;
  // Against a fabric that has fewer static or rotor spines, only a gap this large counts.
  std::optional<double> least_gap_in_trade;

  // What makes a need depends on the speed of the links, so on these a slower fabric has another task.
  [[nodiscard]] bool is_of_needs() const { return least_gap_in_trade.has_value(); }
  [[nodiscard]] bool behind(double own, double best, bool traded) const {
    const double gap = traded ? least_gap_in_trade.value_or(least_gap) : least_gap;
    return own > best + std::max(gap, best * least_gap_share);
  }
};

constexpr double kNoGap = std::numeric_limits<double>::infinity();

bool has_fewer_lasting_spines(const Json& summary, const Json& other) {
  return std::ranges::any_of(std::array{"static", "rotor"}, [&](const char* kind) {
    return summary.at("setup").at("spines").value(kind, 0) < other.at("setup").at("spines").value(kind, 0);
  });
}

// Results before 0.6.0 do not say.
bool has_slower_links(const Json& summary, const Json& other) {
  return summary.at("setup").value("link_gbps", kNoGap) < other.at("setup").value("link_gbps", 0.0);
}

constexpr std::array kMeasures = {
    Measure{"it drops", lost_share, lost_text, 1e-5, 0.02},
    Measure{"its unfinished flows number",
            [](const Json& s) { return figure(s.at("flows").at("unfinished")); },
            [](const Json& s) { return count(s.at("flows").at("unfinished")); }, 0, 0.02},
    Measure{"its flows finish in", completion_ms, completion_text, 0, 0.02},
    Measure{"its slowest flow takes", [](const Json& s) { return figure(s.at("flows").at("max_ms")); },
            [](const Json& s) { return milliseconds(s.at("flows").at("max_ms")); }, 0.5, 0.05},
    Measure{"its mean queueing delay is", [](const Json& s) { return figure(s.at("mean_queueing_us")); },
            [](const Json& s) { return microseconds(s.at("mean_queueing_us")); }, 20, 0.1},
    Measure{"its fullest buffer reaches", buffer_share, buffer_text, 0.1, 0},
    // Trading rotors for demand-aware spines improves these even where that costs headroom.
    Measure{"its missed share{} is", whole_missed_share, whole_missed_text, 0.005, 0.05, 0.1},
    Measure{"its missed share is",
            [](const Json& s) { return figure(all_needs(s.at("score")).at("missed_share")); },
            [](const Json& s) { return percent(all_needs(s.at("score")).at("missed_share")); }, 0.005, 0.05,
            0.1},
    Measure{"its needs never met{} are", unmet_share, unmet_text, 0.001, 0.1, 0.1},
    Measure{"its p99 retarget time is", p99_retarget_ms,
            [](const Json& s) { return retarget_time(s.at("score"), "p99_ms"); }, 1, 0.05, kNoGap},
};

struct Defeat {
  const Measure* measure = nullptr;
  std::size_t winner = 0;
  std::size_t loser = 0;
};

// Takes from `field` those that are clearly behind, and tells of the nearest of them. One that lacks the
// measure neither wins nor loses by it.
std::optional<Defeat> narrow(std::vector<std::size_t>& field, const Measure& measure,
                             std::span<const Entrant> entrants) {
  const auto value = [&](std::size_t i) { return measure.value(*entrants[i].summary); };
  std::vector<std::size_t> best_first = field;
  std::erase_if(best_first, [&](std::size_t i) { return !value(i); });
  std::ranges::stable_sort(best_first, {}, value);
  std::vector<Defeat> defeats;
  for (const std::size_t each : best_first) {
    const auto winner = std::ranges::find_if(best_first, [&](std::size_t i) {
      if (measure.is_of_needs() && has_slower_links(*entrants[i].summary, *entrants[each].summary))
        return false;
      return measure.behind(value(each).value_or(0), value(i).value_or(0),
                            has_fewer_lasting_spines(*entrants[i].summary, *entrants[each].summary));
    });
    if (winner != best_first.end()) defeats.push_back({&measure, *winner, each});
  }
  if (defeats.empty()) return std::nullopt;
  for (const Defeat& defeat : defeats) std::erase(field, defeat.loser);
  return std::ranges::min(defeats, {}, [&](const Defeat& defeat) { return value(defeat.loser); });
}

std::string tell(const Defeat& defeat, std::span<const Entrant> entrants) {
  const Measure& measure = *defeat.measure;
  const auto apart = [&](std::size_t i) { return counts_start_apart(entrants[i].summary->at("score")); };
  const std::string claim =
      fmt::format(fmt::runtime(measure.claim), apart(defeat.winner) || apart(defeat.loser) ? kWithStart : "");
  return fmt::format("{} {}, against {} for {}.", claim, measure.text(*entrants[defeat.winner].summary),
                     measure.text(*entrants[defeat.loser].summary), entrants[defeat.loser].name);
}

}  // namespace

Ranking rank(std::span<const Entrant> entrants) {
  std::vector<std::size_t> field(entrants.size());
  std::iota(field.begin(), field.end(), 0);
  std::optional<Defeat> last;
  for (const Measure& measure : kMeasures) {
    if (const std::optional<Defeat> defeat = narrow(field, measure, entrants)) last = defeat;
  }
  if (last && field.size() == 1)
    return {field, fmt::format("{} is best: {}", entrants[last->winner].name, tell(*last, entrants))};

  std::vector<std::string> names;
  names.reserve(field.size());
  for (const std::size_t i : field) names.push_back(entrants[i].name);
  std::string reason = fmt::format(
      "{} tie on this traffic; `heliostat capacity` shows which can carry more of it.", in_a_sentence(names));
  if (last)
    reason +=
        fmt::format(" The rest are behind. For {}, {}", entrants[last->winner].name, tell(*last, entrants));
  std::ranges::stable_sort(field, {}, [&](std::size_t i) { return buffer_share(*entrants[i].summary); });
  return {field, reason};
}

std::optional<double> p99_retarget_ms(const Json& summary) {
  const Json needs = all_needs(summary.at("score"));
  if (needs.at("count") == 0) return std::nullopt;
  return figure(needs.at("p99_ms")).value_or(std::numeric_limits<double>::infinity());
}

std::string in_a_sentence(std::span<const std::string> names) {
  if (names.size() == 1) return names.front();
  return fmt::format("{} and {}", fmt::join(names.first(names.size() - 1), ", "), names.back());
}

}  // namespace heliostat
