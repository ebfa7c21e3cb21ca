#include "experiment/results/present/capacity_report.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "experiment/results/distribution.h"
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
    text += fmt::format(" and every {} finishes within {}", report.times_jobs ? "job and flow" : "flow",
                        milliseconds(*limits.most_completion_ms));
  return fmt::format(
      "{}. {} of the bytes are in flows with no duration, which wait and are never dropped; "
      "--max-completion-ms sets how long they may take.",
      text, percent(report.flow_share));
}

// As in "0.35 s to 2 s", or "0:06:10 to 6:10:00" if it ends later in a long trace.
std::string span_in_trace(Duration from, Duration until) {
  if (until < 10min)
    return fmt::format("{:g} s to {:g} s", rounded(in_ms(from) / 1000, 3), rounded(in_ms(until) / 1000, 3));
  const auto on_a_clock = [](std::int64_t seconds) {
    return fmt::format("{}:{:02}:{:02}", seconds / 3600, seconds / 60 % 60, seconds % 60);
  };
  return on_a_clock(from / 1s) + " to " + on_a_clock(std::chrono::ceil<std::chrono::seconds>(until) / 1s);
}

// How the trace was cut, and what set each candidate's limit.
std::vector<std::string> capacity_notes(const CapacityReport& report) {
  std::vector<std::string> notes;
  for (const Entry& entry : report.entries) {
    const Bottleneck* bottleneck = entry.trials.bottleneck();
    if (bottleneck == nullptr) continue;
    std::vector<std::string> racks;
    racks.reserve(bottleneck->racks.size());
    for (const Bottleneck::Rack& rack : bottleneck->racks) {
      racks.push_back(fmt::format("ToR {} ({}, {:.0f}%)", rack.tor, rack.receiving ? "receiving" : "sending",
                                  100 * rack.share));
    }
    notes.push_back(fmt::format("{}: at {} times, {:.0f}% of the drops came from {} of the trace{}{}.",
                                entry.name, entry.trials.smallest_not_carried()->scale,
                                100 * bottleneck->share, span_in_trace(bottleneck->from, bottleneck->until),
                                racks.empty() ? "" : ", most at ",
                                racks.empty() ? "" : in_a_sentence(racks)));
  }
  if (report.windows) {
    notes.push_back(
        report.windows->describe() +
        " Figures beside a scale are of the window that dropped most. --unbroken plays it whole.");
  }
  return notes;
}

Json bottleneck_json(const Bottleneck* bottleneck) {
  if (bottleneck == nullptr) return {};
  Json racks = Json::array();
  for (const Bottleneck::Rack& rack : bottleneck->racks)
    racks.push_back({{"tor", rack.tor.value}, {"receiving", rack.receiving}, {"share", rack.share}});
  return {{"from_ms", in_ms(bottleneck->from)},
          {"until_ms", in_ms(bottleneck->until)},
          {"share", bottleneck->share},
          {"tors", racks}};
}

// What a candidate's load is measured against: its price or its power.
struct Expense {
  std::optional<double> FabricCost::* amount;
  std::string_view name;
  std::string_view phrase;

  // Empty if the candidate's fabric does not state it.
  [[nodiscard]] std::optional<double> scale_for_each(const Entry& entry) const {
    const std::optional<double> spent = entry.cost.*amount;
    return spent ? std::optional(entry.trials.scale() / *spent) : std::nullopt;
  }
  [[nodiscard]] std::size_t stated_by(const std::vector<Entry>& entries) const {
    return static_cast<std::size_t>(
        std::ranges::count_if(entries, [&](const Entry& entry) { return (entry.cost.*amount).has_value(); }));
  }
};
constexpr std::array kExpenses{Expense{&FabricCost::price, "price", "for the money"},
                               Expense{&FabricCost::watts, "watts", "for the watt"}};

// Who has the highest of some figure that is in proportion to the scale.
struct Lead {
  double most = 0;
  std::vector<std::string> leaders;
  std::string margin;  // As in ", 12% more than greedy", or empty.
};

Lead lead_in(const std::vector<Entry>& entries, const auto& figure) {
  Lead lead{.most = std::ranges::max(entries | std::views::transform(figure))};
  const Entry* next = nullptr;
  for (const Entry& entry : entries) {
    if (figure(entry) * kLeastLead >= lead.most) {
      lead.leaders.push_back(entry.name);
    } else if (next == nullptr || figure(entry) > figure(*next)) {
      next = &entry;
    }
  }
  if (next != nullptr && figure(*next) > 0)
    lead.margin = fmt::format(", {:.0f}% more than {}", 100 * (lead.most / figure(*next) - 1), next->name);
  return lead;
}

// Empty unless there are several candidates, which all state the expense and of which one carries something.
std::optional<Lead> lead_for(const std::vector<Entry>& entries, const Expense& expense) {
  if (entries.size() < 2 || expense.stated_by(entries) < entries.size()) return std::nullopt;
  Lead lead = lead_in(entries, [&](const Entry& entry) { return expense.scale_for_each(entry).value_or(0); });
  return lead.most > 0 ? std::optional(std::move(lead)) : std::nullopt;
}

std::string capacity_verdict(const std::vector<Entry>& entries) {
  const auto [most, leaders, margin] =
      lead_in(entries, [](const Entry& entry) { return entry.trials.scale(); });
  if (most == 0) return "No load is small enough to meet the limits.";
  std::string text =
      fmt::format("{}{} {} {} times this traffic{}.", most < 1 ? "Every candidate falls short: " : "",
                  in_a_sentence(leaders), leaders.size() == 1 ? "carries" : "tie, at about", most, margin);
  for (const Expense& expense : kExpenses) {
    if (const std::optional<Lead> lead = lead_for(entries, expense)) {
      text += fmt::format(" The most {}: {}{}.", expense.phrase, in_a_sentence(lead->leaders), lead->margin);
    }
  }
  return text;
}

void add_cost_warnings(const std::vector<Entry>& entries, std::vector<std::string>& all) {
  for (const Entry& entry : entries) {
    for (const std::string& text : entry.cost.warnings) all.push_back(entry.name + ": " + text);
    for (const Expense& expense : kExpenses) {
      if (expense.stated_by(entries) > 0 && !expense.scale_for_each(entry)) {
        all.push_back(fmt::format("{}: its [cost] gives no {}, so nothing is ranked {}", entry.name,
                                  expense.name, expense.phrase));
      }
    }
  }
}

// Each candidate's expense, and what it carries for that as a share of what the best one does.
void add_cost_columns(const std::vector<Entry>& entries, const Expense& expense, Table& rows) {
  if (expense.stated_by(entries) == 0) return;
  const std::optional<Lead> lead = lead_for(entries, expense);
  rows.front().emplace_back(expense.name);
  if (lead) rows.front().emplace_back(expense.phrase);
  for (std::size_t i = 0; i < entries.size(); ++i) {
    const std::optional<double> spent = entries[i].cost.*expense.amount;
    rows[i + 1].push_back(count(spent ? Json(std::llround(*spent)) : Json()));
    if (lead)
      rows[i + 1].push_back(
          fmt::format("{:.0f}%", 100 * expense.scale_for_each(entries[i]).value_or(0) / lead->most));
  }
}

std::vector<std::string> all_warnings(const CapacityReport& report) {
  std::vector<std::string> all = report.warnings;
  add_cost_warnings(report.entries, all);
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
  if (report.times_jobs) shown = {"mean job time", "longest job"};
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
  for (const Expense& expense : kExpenses) add_cost_columns(report.entries, expense, rows);
  return rows;
}

Json entry_json(const Entry& entry) {
  Json trials = Json::array();
  for (const Trial& trial : entry.trials.all) {
    const std::optional<double> slowest = trial.slowest_flow_ms();
    const std::optional<double> completion = trial.completion_ms();
    trials.push_back({{"scale", trial.scale},
                      {"engine", name_of(trial.engine)},
                      {"carried", trial.carried()},
                      {"stopped", trial.summary.is_null()},
                      {"dropped_share", trial.dropped_share},
                      {"completion_ms", completion ? Json(*completion) : Json()},
                      {"slowest_flow_ms", slowest ? Json(*slowest) : Json()}});
  }
  const auto or_null = [](std::optional<double> figure) { return figure ? Json(*figure) : Json(); };
  const auto& [money, power] = kExpenses;
  return {{"name", entry.name},
          {"scale", entry.trials.scale()},
          {"limited_by", limited_by(entry.trials)},
          {"bottleneck", bottleneck_json(entry.trials.bottleneck())},
          {"price", or_null(entry.cost.price)},
          {"watts", or_null(entry.cost.watts)},
          {"scale_per_price", or_null(money.scale_for_each(entry))},
          {"scale_per_watt", or_null(power.scale_for_each(entry))},
          {"series", entry.series},
          {"value", entry.value.empty() ? Json() : Json(entry.value)},
          {"trials", trials},
          {"trials_without_circuits", entry.trials.without_circuits.size()},
          {"summary", summary_at_capacity(entry)}};
}

}  // namespace

std::string CapacityReport::Windows::describe() const {
  return fmt::format(
      "The trace is cut into {} windows of {} minutes, each rehearsed after a warm-up of {} minutes.", count,
      length / 1min, warm_up / 1min);
}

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
      {"windows", windows ? Json{{"count", windows->count},
                                 {"length_ms", in_ms(windows->length)},
                                 {"warm_up_ms", in_ms(windows->warm_up)}}
                          : Json()},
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
  std::ranges::copy(capacity_notes(*this), std::back_inserter(lines));
  for (const std::string& warning : all_warnings(*this)) lines.push_back("warning: " + warning);
  return fmt::format("{}\n{}\n{}\n", fmt::join(lines, "\n"), criterion(*this), capacity_verdict(entries));
}

std::string CapacityReport::page() const {
  Json data = to_json();
  data["table"] = capacity_table(*this);
  std::string notes = criterion(*this);
  for (const std::string& note : capacity_notes(*this)) notes += " " + note;
  data["criterion"] = notes;
  return page_with_data(kCapacityTemplate, data);
}

std::string describe_last_trial(const Trials& trials) {
  const Trial& trial = trials.all.back();
  const char* verdict = trial.carried()                           ? "is carried"
                        : trial.verdict == Trial::Verdict::kDrops ? "drops too much"
                                                                  : "finishes too late";
  const Trial* too_much = trials.smallest_not_carried();
  return fmt::format("{} times {} in the {} engine; the answer is at least {}{}", trial.scale, verdict,
                     name_of(trial.engine), trials.scale(),
                     too_much != nullptr ? fmt::format(", and below {}", too_much->scale) : "");
}

}  // namespace heliostat
