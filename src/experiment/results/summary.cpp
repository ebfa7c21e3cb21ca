#include "experiment/results/summary.h"

#include <fmt/format.h>

#include <span>
#include <utility>
#include <vector>

#include "experiment/results/figures.h"
#include "experiment/results/starvation.h"
#include "formats/text/fields.h"

namespace heliostat {
namespace {

using Lines = std::vector<std::string>;

void add(Lines& lines, std::string_view label, const std::string& text) {
  lines.push_back(fmt::format("{:<10} {}\n", label, text));
}

// Three items to a line.
void add_list(Lines& lines, std::string_view label, std::span<const std::string> items) {
  while (!items.empty()) {
    const auto line = items.first(std::min<std::size_t>(items.size(), 3));
    items = items.subspan(line.size());
    add(lines, std::exchange(label, ""),
        fmt::format("{}{}", fmt::join(line, ", "), items.empty() ? "" : ","));
  }
}

// "circuit 31.00%, static 2.00%", for the parts that are not zero.
std::string shares(const Json& parts, std::int64_t whole) {
  Lines items;
  for (const auto& [name, bytes] : parts.items()) {
    if (bytes != 0)
      items.push_back(fmt::format("{} {}", name, percent(bytes.get<double>() / static_cast<double>(whole))));
  }
  return items.empty() ? "" : fmt::format(" ({})", fmt::join(items, ", "));
}

void describe_retargets(const Json& summary, Lines& lines) {
  if (!is_complete(summary)) return add(lines, "retarget", "no score, as the record is incomplete");
  const Json& score = summary.at("score");
  const Json needs = all_needs(score).at("count");
  if (needs == 0) {
    add(lines, "retarget", "no needs to time");
  } else {
    add(lines, "retarget",
        fmt::format("p50 {}, p99 {}, p99.9 {}, max {}; {} needs, {} ready, {} never met",
                    retarget_time(score, "p50_ms"), retarget_time(score, "p99_ms"),
                    retarget_time(score, "p999_ms"), retarget_time(score, "max_ms"), count(needs),
                    percent(all_needs(score).at("ready_share")), count(all_needs(score).at("never_met"))));
    if (score.at("needs_timed") != needs && !score.at("p99_ms").is_null()) {
      add(lines, "",
          fmt::format("of the {} whose circuit was not lit already, p50 {}, p99 {}",
                      count(score.at("needs_timed")), milliseconds(score.at("p50_ms")),
                      milliseconds(score.at("p99_ms"))));
    }
  }
  if (counts_start_apart(score)) {
    const Json whole = needs_with_start(score);
    add(lines, "with start",
        fmt::format("{} needs, with those of time zero: {} never met, missed share {}",
                    count(whole.at("count")), count(whole.at("never_met")),
                    percent(whole.at("missed_share"))));
  }
  Lines steps;
  for (const auto& [name, step] : summary.at("retarget_steps").items()) {
    if (step.at("count") != 0)
      steps.push_back(fmt::format("{} {}/{}", name, step.at("p50_ms").dump(), step.at("p99_ms").dump()));
  }
  add_list(lines, "p50/p99 ms", steps);
  add(lines, "circuits",
      fmt::format("{} lit, {} a need; missed share {} (floor {}), direct share {}",
                  count(score.at("circuits")), number(score.at("moves_per_need")),
                  percent(all_needs(score).at("missed_share")), percent(score.at("floor_share")),
                  percent(score.at("direct_share"))));
}

// Results of 0.3.0 have none.
void describe_guesses(const Json& summary, Lines& lines) {
  constexpr std::size_t kMostListed = 5;
  const Json guesses = summary.at("control").value("guesses", Json::object());
  if (guesses.empty() || (guesses.at("circuits_lit") == 0 && guesses.at("sources").empty())) return;
  Lines items{count(guesses.at("circuits_lit")) + " circuits lit on a guess"};
  const Json& sources = guesses.at("sources");
  for (std::size_t index = 0; index < std::min(sources.size(), kMostListed); ++index) {
    const Json& source = sources[index];
    const std::int64_t right = source.at("right");
    items.push_back(fmt::format("{}{} right on {} of {}", source.at("kind") == "job" ? "job " : "",
                                source.at("name").get<std::string>(), count(right),
                                count(right + source.at("wrong").get<std::int64_t>())));
  }
  if (sources.size() > kMostListed)
    items.push_back(fmt::format("{} more jobs", sources.size() - kMostListed));
  add_list(lines, "guesses", items);
}

void describe_traffic(const Json& summary, Lines& lines) {
  const Json& bytes = summary.at("bytes");
  const std::int64_t dropped = dropped_bytes(summary);
  const bool refused = bytes.at("refused") > 0;
  add(lines, "accepted",
      size(bytes.at("accepted")) + (refused ? "; refused " + size(bytes.at("refused")) : ""));
  add(lines, "delivered",
      size(bytes.at("delivered")) + shares(bytes.at("delivered_by_path"), bytes.at("delivered")));
  add(lines, "dropped", size(dropped) + shares(bytes.at("dropped"), dropped));
  add(lines, "queueing",
      fmt::format("mean {}; fullest buffer {} of {}", microseconds(summary.at("mean_queueing_us")),
                  size(summary.at("peak_buffer_bytes")), size(summary.at("setup").at("buffer_bytes"))));
  if (const Json& flows = summary.at("flows"); flows.at("count") != 0 && is_complete(summary)) {
    add(lines, "flows",
        fmt::format("{}, {} unfinished; completion p50 {}, p99 {}", count(flows.at("count")),
                    count(flows.at("unfinished")), milliseconds(flows.at("p50_ms")),
                    milliseconds(flows.at("p99_ms"))));
  }
  if (!summary.contains("jobs")) return;
  constexpr std::size_t kMostJobsShown = 5;
  const Json& jobs = summary.at("jobs");
  if (jobs.at("count") != 1) {
    add(lines, "jobs",
        fmt::format("{}, {} unfinished; mean time {}, p50 {}, p99 {}", count(jobs.at("count")),
                    count(jobs.at("unfinished")), milliseconds(jobs.at("mean_ms")),
                    milliseconds(jobs.at("p50_ms")), milliseconds(jobs.at("p99_ms"))));
  }
  for (std::size_t index = 0; index < std::min(jobs.at("longest").size(), kMostJobsShown); ++index) {
    const Json& job = jobs.at("longest").at(index);
    const std::string name = in_quotes(job.at("job").get<std::string>());
    add(lines, "job",
        job.at("time_ms").is_null()
            ? name + " never finished"
            : fmt::format("{} took {}, of which the network cost {}", name, milliseconds(job.at("time_ms")),
                          milliseconds(job.at("network_ms"))));
  }
}

// Only a live run has one.
void describe_cost(const Json& summary, Lines& lines) {
  if (!summary.contains("cost")) return;
  Lines roles;
  for (const auto& [role, cost] : summary.at("cost").items()) {
    roles.push_back(fmt::format("{} {}/{}", role, number(cost.at("cores")), count(cost.at("memory_mib"))));
  }
  add_list(lines, "cores/MiB", roles);
}

}  // namespace

std::int64_t dropped_bytes(const Json& summary) {
  std::int64_t total = 0;
  for (const Json& bytes : summary.at("bytes").at("dropped")) total += bytes.get<std::int64_t>();
  return total;
}

std::int64_t refused_bytes(const Json& summary) {
  const Json& refused = summary.at("bytes").at("refused");
  return refused.is_null() ? 0 : refused.get<std::int64_t>();
}

bool leaves_request_unfinished(std::string_view warning) {
  return warning == kScheduleUnfinished || warning.starts_with(kScheduleHeld) ||
         warning.starts_with(kStillWaiting);
}

std::string describe_summary(const Json& summary) {
  Lines lines;
  const Json& setup = summary.at("setup");
  add(lines, summary.at("kind").get<std::string>(),
      fmt::format("{} ToRs, policy {}, {} of trace", count(setup.at("tors")),
                  setup.at("policy").get<std::string>(), milliseconds(setup.at("trace_ms"))));
  describe_retargets(summary, lines);
  describe_guesses(summary, lines);
  if (!is_control_only(summary)) describe_traffic(summary, lines);
  add(lines, "control",
      is_fast(summary) ? "stages " + count(summary.at("stages"))
                       : fmt::format("{} reports a second; stages {}, term changes {}",
                                     count(summary.at("reports_per_second")), count(summary.at("stages")),
                                     count(summary.at("control").at("term_changes"))));
  describe_cost(summary, lines);
  for (const Json& fault : summary.at("faults")) {
    const Json& target = fault.at("target");
    add(lines, "fault",
        fmt::format("{} {} at {}", fault.at("action").get<std::string>(),
                    target.is_null() ? "skipped, as no replica led" : target.get<std::string>(),
                    milliseconds(fault.at("at_ms"))));
  }
  for (const Json& drain : summary.value("drains", Json::array())) {
    const Json& done = drain.at("done_ms");
    add(lines, drain.at("action").get<std::string>(),
        fmt::format("{} at {}: {}", drain.at("name").get<std::string>(), milliseconds(drain.at("at_ms")),
                    done.is_null() ? "not done" : "done at " + milliseconds(done)));
  }
  for (const Json& warning : summary.at("warnings")) add(lines, "warning", warning.get<std::string>());
  for (const std::string& cause : starved_by(summary)) add(lines, "starved", cause);
  if (is_fast(summary) && summary.at("broken_promises").empty()) {
    add(lines, "promises",
        "not tested by the fast engine; every byte is accounted for, and every circuit was possible");
    return fmt::to_string(fmt::join(lines, ""));
  }
  if (is_control_only(summary)) {
    add(lines, "promises",
        fmt::format("{}: {} impossible circuits; those about traffic were not tested",
                    summary.at("broken_promises").empty() ? "none broken" : "BROKEN",
                    count(summary.at("score").at("impossible"))));
    return fmt::to_string(fmt::join(lines, ""));
  }
  add(lines, "promises",
      fmt::format("{}: {} dark-link packets, {} impossible circuits, {} unreachable pairs",
                  !summary.at("broken_promises").empty() ? "BROKEN"
                  : is_complete(summary)                 ? "all kept, every byte accounted for"
                                                         : "none broken in what was recorded",
                  count(summary.at("dark_link_packets")), count(summary.at("score").at("impossible")),
                  count(summary.at("unreachable_pairs"))));
  return fmt::to_string(fmt::join(lines, ""));
}

std::vector<std::string> broken_promises(const Json& summary) {
  Lines broken;
  for (const Json& entry : summary.at("broken_promises")) {
    broken.push_back(fmt::format("promise {} was broken: {}", entry.at("promise").dump(),
                                 entry.at("text").get<std::string>()));
  }
  return broken;
}

std::vector<std::string> record_gaps(const Json& summary) {
  Lines gaps = summary.at("warnings");
  std::erase_if(gaps, [](const std::string& warning) { return !warning.starts_with(kIncomplete); });
  return gaps;
}

Result<> check_promises(const Json& summary) {
  Lines failures = broken_promises(summary);
  std::ranges::move(record_gaps(summary), std::back_inserter(failures));
  if (!failures.empty()) return failed("{}", fmt::join(failures, "\n"));
  return {};
}

}  // namespace heliostat
