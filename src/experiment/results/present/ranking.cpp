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

// The widest gap above the better of two figures that packets may well reverse, as bench/model_error.py
// measures it. See docs/internals/packet-engine.md.
struct Doubt {
  double gap = 0;
  double share = 0;  // Of the better figure, besides.
  double widest = std::numeric_limits<double>::infinity();

  [[nodiscard]] double above(double best) const { return std::min(gap + (best * share), widest); }
};
struct ModelError {
  Doubt usual;
  Doubt with_small_buffer;
  Doubt between_spines = usual;  // Of fabrics whose static or rotor spines differ.
};
constexpr ModelError kNoError;
constexpr ModelError kDropsError{{0.001, 3, 0.05}, {0.001, 12, 0.25}, {0.005, 3, 0.25}};
constexpr ModelError kCompletionError{{0, 0.2}, {0, 1}};
constexpr ModelError kQueueingError{{20, 1.5}, {20, 1.5}};
constexpr ModelError kBufferError{{0.15}, {0.15}};

// Less is better. A figure is clearly behind if it exceeds the best by more than both margins.
struct Measure {
  std::string_view claim;  // It has a place for kWithStart if the measure counts the needs of time zero.
  Figure (*value)(const Json& summary);
  std::string (*text)(const Json& summary);
  double least_gap;
  double least_gap_share;
  ModelError error;  // None for the measures of needs, which the rate model has no part in.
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
    Measure{"it drops", lost_share, lost_text, 1e-5, 0.02, kDropsError},
    Measure{"its unfinished flows number",
            [](const Json& s) { return figure(s.at("flows").at("unfinished")); },
            [](const Json& s) { return count(s.at("flows").at("unfinished")); }, 0, 0.02},
    // The model can err only in the network's part of a job's time, and the rest is the same for all.
    Measure{"its mean job time is", [](const Json& s) { return figure(of_jobs(s, "mean_network_ms")); },
            [](const Json& s) { return milliseconds(of_jobs(s, "mean_ms")); }, 0.01, 0.005, kCompletionError},
    Measure{"its flows finish in", completion_ms, completion_text, 0, 0.02, kCompletionError},
    Measure{"its slowest flow takes", [](const Json& s) { return figure(s.at("flows").at("max_ms")); },
            [](const Json& s) { return milliseconds(s.at("flows").at("max_ms")); }, 0.5, 0.05,
            kCompletionError},
    Measure{"its mean queueing delay is", [](const Json& s) { return figure(s.at("mean_queueing_us")); },
            [](const Json& s) { return microseconds(s.at("mean_queueing_us")); }, 20, 0.1, kQueueingError},
    Measure{"its fullest buffer reaches", buffer_share, buffer_text, 0.1, 0, kBufferError},
    // Trading rotors for demand-aware spines improves these even where that costs headroom.
    Measure{"its missed share{} is", whole_missed_share, whole_missed_text, 0.005, 0.05, kNoError, 0.1},
    Measure{"its missed share is",
            [](const Json& s) { return figure(all_needs(s.at("score")).at("missed_share")); },
            [](const Json& s) { return percent(all_needs(s.at("score")).at("missed_share")); }, 0.005, 0.05,
            kNoError, 0.1},
    Measure{"its needs never met{} are", unmet_share, unmet_text, 0.001, 0.1, kNoError, 0.1},
    Measure{"its p99 retarget time is", p99_retarget_ms,
            [](const Json& s) { return retarget_time(s.at("score"), "p99_ms"); }, 1, 0.05, kNoError, kNoGap},
};

struct Defeat {
  const Measure* measure = nullptr;
  std::size_t winner = 0;
  std::size_t loser = 0;
};

bool is_behind(const Measure& measure, const Json& own, const Json& best) {
  const Figure own_value = measure.value(own);
  const Figure best_value = measure.value(best);
  if (!own_value || !best_value || (measure.is_of_needs() && has_slower_links(best, own))) return false;
  return measure.behind(*own_value, *best_value, has_fewer_lasting_spines(best, own));
}

// Results before 0.7.0 do not say.
bool has_small_buffer(const Json& summary) { return summary.at("setup").value("small_buffer", false); }

bool is_within_error(const Measure& measure, const Json& own, const Json& best, bool errs_apart) {
  const bool small_buffer = has_small_buffer(own) || has_small_buffer(best);
  const Doubt& with_room = errs_apart ? measure.error.between_spines : measure.error.usual;
  const Doubt& doubt = small_buffer ? measure.error.with_small_buffer : with_room;
  const double best_value = measure.value(best).value_or(0);
  return measure.value(own) <= best_value + doubt.above(best_value);
}

// The entrants that are left once every measure has had its turn.
class Contest {
 public:
  Contest(std::span<const Entrant> entrants, bool allows_for_error)
      : entrants_(entrants), allows_for_error_(allows_for_error), field_(entrants.size()) {
    std::iota(field_.begin(), field_.end(), 0);
    for (const Measure& measure : kMeasures) narrow(measure);
  }

  [[nodiscard]] const std::vector<std::size_t>& field() const { return field_; }
  // That of the nearest loser by the last measure that had any.
  [[nodiscard]] const std::optional<Defeat>& last_defeat() const { return last_; }

  // The gravest gap between two of those left, which only the model's error has kept from counting.
  [[nodiscard]] std::optional<Defeat> gap_in_doubt() const {
    for (const Measure& measure : kMeasures) {
      for (const std::size_t winner : best_first(measure)) {
        for (const std::size_t loser : field_) {
          if (is_behind(measure, summary(loser), summary(winner))) return Defeat{&measure, winner, loser};
        }
      }
    }
    return std::nullopt;
  }

 private:
  [[nodiscard]] const Json& summary(std::size_t index) const { return *entrants_[index].summary; }

  // One that lacks the measure neither wins nor loses by it.
  [[nodiscard]] std::vector<std::size_t> best_first(const Measure& measure) const {
    const auto value = [&](std::size_t index) { return measure.value(summary(index)); };
    std::vector<std::size_t> order = field_;
    std::erase_if(order, [&](std::size_t index) { return !value(index); });
    std::ranges::stable_sort(order, {}, value);
    return order;
  }

  [[nodiscard]] bool beats(const Measure& measure, const Json& winner, const Json& loser) const {
    if (!is_behind(measure, loser, winner)) return false;
    if (!allows_for_error_) return true;
    // On the same static and rotor spines, the model errs alike for both. On others it can hide a gap, unless
    // the winner's figure is too slight to have one, and with a small buffer its error has no useful bound.
    const bool errs_apart =
        has_fewer_lasting_spines(winner, loser) || has_fewer_lasting_spines(loser, winner);
    if (errs_apart && (has_small_buffer(winner) || has_small_buffer(loser))) return false;
    const auto may_favour_loser = [&](const Measure& graver) {
      return is_behind(graver, winner, loser) ||
             (errs_apart && !graver.is_of_needs() && graver.value(winner) > graver.least_gap);
    };
    return !is_within_error(measure, loser, winner, errs_apart) &&
           std::none_of(kMeasures.data(), &measure, may_favour_loser);
  }

  void narrow(const Measure& measure) {
    const std::vector<std::size_t> order = best_first(measure);
    for (const std::size_t each : order | std::views::reverse) {
      const auto winner = std::ranges::find_if(
          order, [&](std::size_t index) { return beats(measure, summary(index), summary(each)); });
      if (winner == order.end()) continue;
      last_ = Defeat{&measure, *winner, each};
      std::erase(field_, each);
    }
  }

  std::span<const Entrant> entrants_;
  bool allows_for_error_;
  std::vector<std::size_t> field_;
  std::optional<Defeat> last_;
};

std::string tell(const Defeat& defeat, std::span<const Entrant> entrants) {
  const Measure& measure = *defeat.measure;
  const auto apart = [&](std::size_t i) { return counts_start_apart(entrants[i].summary->at("score")); };
  const std::string claim =
      fmt::format(fmt::runtime(measure.claim), apart(defeat.winner) || apart(defeat.loser) ? kWithStart : "");
  return fmt::format("{} {}, against {} for {}", claim, measure.text(*entrants[defeat.winner].summary),
                     measure.text(*entrants[defeat.loser].summary), entrants[defeat.loser].name);
}

std::string tell_of_tie(const Contest& contest, std::span<const Entrant> entrants) {
  std::vector<std::string> names;
  for (const std::size_t index : contest.field()) names.push_back(entrants[index].name);
  std::string text = fmt::format(
      "{} tie on this traffic; `heliostat capacity` shows which can carry more of it.", in_a_sentence(names));
  if (const std::optional<Defeat> gap = contest.gap_in_doubt()) {
    text += fmt::format(" For {}, {}, but that is within the error of the rate model.",
                        entrants[gap->winner].name, tell(*gap, entrants));
  }
  if (const std::optional<Defeat>& last = contest.last_defeat())
    text +=
        fmt::format(" The rest are behind. For {}, {}.", entrants[last->winner].name, tell(*last, entrants));
  return text;
}

}  // namespace

Ranking rank(std::span<const Entrant> entrants, TrafficModel model) {
  const Contest contest(entrants, model == TrafficModel::kRates);
  std::vector<std::size_t> leaders = contest.field();
  if (const std::optional<Defeat>& last = contest.last_defeat(); last && leaders.size() == 1)
    return {leaders, fmt::format("{} is best: {}.", entrants[last->winner].name, tell(*last, entrants))};

  const std::vector<std::size_t> favoured = Contest(entrants, false).field();
  std::ranges::stable_sort(leaders, {}, [&](std::size_t index) {
    return std::pair(std::ranges::count(favoured, index) == 0, buffer_share(*entrants[index].summary));
  });
  return {leaders, tell_of_tie(contest, entrants)};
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
