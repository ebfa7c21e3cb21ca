#include "experiment/results/present/capacity_report.h"

#include <fmt/format.h>

#include <algorithm>

#include "experiment/results/figures.h"
#include "experiment/results/present/ranking.h"
#include "experiment/results/present/report_page.h"

namespace heliostat {

// web/capacity.html, as kReportTemplate.
extern const std::string_view kCapacityTemplate;

namespace {

using Entry = CapacityReport::Entry;
using Table = std::vector<std::vector<std::string>>;

// Each scale may be 1% short, so a smaller lead proves nothing.
constexpr double kLeastLead = 1.01 + 1e-9;

std::string limited_by(const Trials& trials) {
  const Trial* beyond = trials.smallest_not_carried();
  if (beyond == nullptr) return "size of trace";
  return beyond->verdict == Trial::Verdict::kDrops ? "drops" : "completion";
}

// Of the largest trial that was carried. Null if there is none, or it was stopped.
Json summary_at_capacity(const Entry& entry) {
  const Trial* carried = entry.trials.largest_carried();
  return carried != nullptr ? carried->summary : Json();
}

std::string criterion(const CapacityReport& report) {
  const CapacityLimits& limits = report.limits;
  std::string text = fmt::format("A load is carried if at most {:g}% of its bytes are dropped",
                                 100 * limits.most_dropped_share);
  if (report.flow_share == 0) return text + ".";
  if (limits.most_completion_ms)
    text += " and every flow finishes within " + milliseconds(*limits.most_completion_ms);
  return fmt::format(
      "{}. {} of the bytes are in flows with no duration, which wait and are never dropped; "
      "--max-completion-ms sets how long they may take.",
      text, percent(report.flow_share));
}

std::string capacity_verdict(const std::vector<Entry>& entries) {
  const auto scale = [](const Entry& entry) { return entry.trials.scale(); };
  const double most = std::ranges::max(entries | std::views::transform(scale));
  if (most == 0) return "No load is small enough to meet the limits.";
  std::vector<std::string> leaders;
  const Entry* next = nullptr;
  for (const Entry& entry : entries) {
    if (scale(entry) * kLeastLead >= most) {
      leaders.push_back(entry.name);
    } else if (next == nullptr || scale(entry) > scale(*next)) {
      next = &entry;
    }
  }
  const std::string lead =
      fmt::format("{}{} {} {} times this traffic", most < 1 ? "Every candidate falls short: " : "",
                  in_a_sentence(leaders), leaders.size() == 1 ? "carries" : "tie, at about", most);
  if (next == nullptr || scale(*next) == 0) return lead + ".";
  return fmt::format("{}, {:.0f}% more than {}.", lead, 100 * (most / scale(*next) - 1), next->name);
}

std::vector<std::string> all_warnings(const CapacityReport& report) {
  std::vector<std::string> all = report.warnings;
  for (const Entry& entry : report.entries) {
    if (const double heavier = entry.trials.heaviest_carried(); heavier > entry.trials.scale()) {
      all.push_back(fmt::format("{}: {} times is carried too, but {} times is not", entry.name, heavier,
                                entry.trials.smallest_not_carried()->scale));
    }
    if (const Json summary = summary_at_capacity(entry); !summary.is_null()) {
      for (const Json& text : summary.at("warnings"))
        all.push_back(entry.name + ": " + text.get<std::string>());
    } else if (entry.trials.scale() > 0) {
      all.push_back(fmt::format("{}: at {} times, flows were still waiting seconds after the trace had ended",
                                entry.name, entry.trials.scale()));
    }
  }
  return all;
}

// A header, then a row for each entry. The last columns are as measured at its scale.
Table capacity_table(const CapacityReport& report) {
  std::vector<std::string> shown = {"direct share", "mean queueing"};
  if (report.flow_share > 0) shown = {"p50 flow completion", "slowest flow"};
  Table rows = {{"", "scale", "limited by", shown[0], shown[1], "rehearsals"}};
  for (const Entry& entry : report.entries) {
    auto& row = rows.emplace_back(std::vector<std::string>{
        entry.name, fmt::to_string(entry.trials.scale()), limited_by(entry.trials), "-", "-",
        fmt::to_string(entry.trials.all.size() + entry.trials.without_circuits.size())});
    const Json summary = summary_at_capacity(entry);
    for (const Json& measure : summary.is_null() ? Json::array() : main_measures(summary)) {
      const auto column = std::ranges::find(rows.front(), measure.at("label").get<std::string>());
      if (column != rows.front().end()) row[column - rows.front().begin()] = measure.at("text");
    }
  }
  return rows;
}

Json entry_json(const Entry& entry) {
  Json trials = Json::array();
  for (const Trial& trial : entry.trials.all) {
    const std::optional<double> slowest = trial.slowest_flow_ms();
    trials.push_back({{"scale", trial.scale},
                      {"carried", trial.carried()},
                      {"stopped", trial.summary.is_null()},
                      {"dropped_share", trial.dropped_share},
                      {"slowest_flow_ms", slowest ? Json(*slowest) : Json()}});
  }
  return {{"name", entry.name},
          {"scale", entry.trials.scale()},
          {"limited_by", limited_by(entry.trials)},
          {"series", entry.series},
          {"value", entry.value.empty() ? Json() : Json(entry.value)},
          {"trials", trials},
          {"trials_without_circuits", entry.trials.without_circuits.size()},
          {"summary", summary_at_capacity(entry)}};
}

}  // namespace

Json CapacityReport::to_json() const {
  Json candidates = Json::array();
  for (const Entry& entry : entries) candidates.push_back(entry_json(entry));
  return {
      {"version", kResultsVersion},
      {"verdict", capacity_verdict(entries)},
      {"carried", std::ranges::any_of(entries, [](const Entry& each) { return each.trials.scale() >= 1; })},
      {"subject", subject},
      {"criterion", criterion(*this)},
      {"max_dropped_share", limits.most_dropped_share},
      {"max_completion_ms", limits.most_completion_ms ? Json(*limits.most_completion_ms) : Json()},
      {"sweep", swept_key.empty() ? Json() : Json(swept_key)},
      {"warnings", all_warnings(*this)},
      {"candidates", candidates}};
}

std::string CapacityReport::describe() const {
  const Table rows = capacity_table(*this);
  std::vector<std::string> lines(rows.size());
  for (std::size_t column = 0; column < rows.front().size(); ++column) {
    const std::size_t width =
        std::ranges::max(rows | std::views::transform([&](const auto& row) { return row[column].size(); }));
    for (std::size_t i = 0; i < rows.size(); ++i) {
      lines[i] += fmt::format(fmt::runtime(column == 0 ? "{:<{}}" : "  {:>{}}"), rows[i][column], width);
    }
  }
  lines.emplace_back();
  for (const std::string& warning : all_warnings(*this)) lines.push_back("warning: " + warning);
  return fmt::format("{}\n{}\n{}\n", fmt::join(lines, "\n"), criterion(*this), capacity_verdict(entries));
}

std::string CapacityReport::page() const {
  Json data = to_json();
  data["table"] = capacity_table(*this);
  return page_with_data(kCapacityTemplate, data);
}

std::string describe_trial(const Trial& trial) {
  return fmt::format("{} times {}", trial.scale,
                     trial.carried()                           ? "is carried"
                     : trial.verdict == Trial::Verdict::kDrops ? "drops too much"
                                                               : "finishes too late");
}

}  // namespace heliostat
