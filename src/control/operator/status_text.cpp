#include <fmt/format.h>

#include "control/operator/health.h"
#include "control/operator/views.h"

namespace heliostat {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::size_t kMostNamesShown = 12;

std::string name_list(const Json& names) {
  return names.empty() ? "none" : first_names(names, kMostNamesShown);
}

std::string replicas_text(const Json& status) {
  std::vector<std::string> each;
  for (const Json& member : status.at("replicas"))
    each.push_back(fmt::format("{} {}", member.at("id").dump(), member.at("state").get<std::string>()));
  const Json& epoch = status.at("epoch");
  return fmt::format("{}; term {}, epoch {}", fmt::join(each, ", "), status.at("term").dump(),
                     epoch.is_null() ? "unknown" : epoch.dump());
}

std::string planning_text(const Json& status) {
  if (status.at("leader").is_null()) return "unknown without a leader";
  return fmt::format("{}{}; {}, {} and {} left", status.at("policy").get<std::string>(),
                     status.at("planning_paused") == true ? ", PAUSED" : "",
                     counted(status.at("pins"), "pin"),
                     counted(status.at("schedule_steps_left"), "schedule step"),
                     counted(status.at("target_changes_left"), "target change"));
}

std::string switches_text(const Json& switches) {
  std::uint64_t serving = 0;
  std::uint64_t moving = 0;
  std::uint64_t stuck = 0;
  for (const Json& view : switches) {
    serving += view.at("serving").get<bool>() ? 1 : 0;
    moving += view.at("moving_ports").get<std::uint64_t>();
    stuck += view.at("stuck_ports").get<std::uint64_t>();
  }
  return fmt::format("{} of {} demand-aware serving; {} moving, {} stuck", serving, switches.size(),
                     counted(moving, "port"), stuck);
}

}  // namespace

std::string status_text(const Json& status) {
  std::string text;
  const auto line = [&](std::string_view label, const std::string& value) {
    text += fmt::format("{:<13}{}\n", label, value);
  };
  const bool answered = !status.at("replicas").empty();
  line("Cluster", fmt::format("{}; {} on {}", status.at("healthy") == true ? "healthy" : "NOT healthy",
                              counted(status.at("tors"), "ToR"), counted(status.at("hosts"), "host")));
  for (std::size_t i = 0; const std::string trouble : status.at("troubles")) {
    if (status.at("trouble_kinds")[i++] != name_of(Trouble::kRefusing)) line("Trouble", trouble);
  }
  if (!answered && !status.at("other_version").is_null()) return text;  // No more is known.
  for (const std::string note : status.at("notes")) line("Note", note);
  line("Schedules", status.at("accepting_schedules") == true
                        ? "accepted"
                        : "REFUSED: " + status.at("refusal").get<std::string>());
  if (answered) {
    line("Replicas", replicas_text(status));
    line("Planning", planning_text(status));
  }
  if (const Json& jobs = status.at("reservations"); !jobs.empty()) {
    std::vector<std::string> each;
    for (const Json& job : jobs)
      each.push_back(
          fmt::format("{} ({})", job.at("job").get<std::string>(), counted(job.at("circuits"), "circuit")));
    line("Reserved", first_names(each, kMostNamesShown));
  }
  if (!status.at("switches").empty()) line("Switches", switches_text(status.at("switches")));
  line("Dark packets", fmt::format("{}{}", status.at("dark_link_packets").dump(),
                                   status.at("missing").empty() ? "" : ", at the switches that answer"));
  Json missing = status.at("missing");
  if (!answered) missing.insert(missing.begin(), "every controller");
  line("Missing", name_list(missing));
  line("Stale", answered ? name_list(status.at("stale")) : "unknown");
  line("Slow", answered ? name_list(status.at("slow")) : "unknown");
  return text;
}

}  // namespace heliostat
