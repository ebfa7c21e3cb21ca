#include "control/operator/health.h"

#include <fmt/format.h>

#include <algorithm>

#include "control/operator/traffic_view.h"

namespace heliostat {
namespace {

using Json = nlohmann::ordered_json;
using Sentences = std::vector<std::string>;

constexpr double kMostDroppedShare = 0.001;  // As in the HeliostatDrops alert.
constexpr std::uint64_t kVotersToSurviveOneLoss = 3;

void add_count(Sentences& list, std::uint64_t count, std::string_view noun, std::string_view predicate) {
  if (count > 0) list.push_back(fmt::format("{} {}", counted(count, noun), predicate));
}

std::string setting_words(const Json& settings) {
  Sentences each;
  for (const auto& [name, value] : settings.items())
    each.push_back(fmt::format("{} = {}", name, value.get<std::string>()));
  return fmt::to_string(fmt::join(each, ", "));
}

void judge_drops(const Json& view, Sentences& troubles) {
  const Json drops = view.value("drops", Json());
  if (drops.is_null() || drops.at("share") <= kMostDroppedShare) return;
  troubles.push_back(fmt::format("{:.3g}% of the traffic of the last {} s was dropped, mostly as {}",
                                 100 * drops.at("share").get<double>(), TrafficView::kWindow / 1s,
                                 drops.at("main_cause").get<std::string>()));
}

void judge_ports(const Json& view, Sentences& troubles) {
  constexpr std::size_t kMostNamed = 8;
  Sentences names;
  for (const Json& spine : view.at("switches")) {
    for (const Json& port : spine.at("failed_ports")) {
      names.push_back(fmt::format("spine {} {} ToR {}", spine.at("spine").dump(),
                                  port.at("side") == "receive" ? "to" : "from", port.at("tor").dump()));
    }
  }
  const std::size_t count = names.size();
  if (count > kMostNamed) {
    names.resize(kMostNamed);
    names.emplace_back("and more");
  }
  add_count(troubles, count, "switch port", fmt::format("failed: {}", fmt::join(names, ", ")));
}

void judge_voters(const Json& view, Sentences& troubles, Sentences& notes) {
  if (view.at("voters").is_null()) return;
  const std::uint64_t voters = view.at("voters");
  const std::uint64_t wanted = view.at("voters_wanted");
  if (voters >= wanted) return;
  const bool fragile = voters < kVotersToSurviveOneLoss;
  (fragile ? troubles : notes)
      .push_back(fmt::format(
          "Only {} of the {} that consensus.replicas asks for{}. `heliostat replica add` adds one",
          counted(voters, "voter"), wanted, fragile ? ": one more failure stops the controller" : ""));
}

void judge_settings(const Json& view, Sentences& troubles, Sentences& notes) {
  for (const Json& replica : view.at("replicas")) {
    if (replica.at("other_settings").empty()) continue;
    troubles.push_back(
        fmt::format("controller:{} has {}, unlike the leader. Give the replicas one fabric.toml, then run "
                    "`heliostat cluster restart controller`",
                    replica.at("id").dump(), setting_words(replica.at("other_settings"))));
  }
  if (const Json& unused = view.at("unused_settings"); !unused.empty()) {
    notes.push_back(fmt::format("The fabric.toml read here has {}, which the leader does not use",
                                setting_words(unused)));
  }
}

}  // namespace

std::string counted(std::uint64_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

void judge_health(Json& view) {
  const auto idle = [](const Json& spine) { return spine.at("serving") == false; };
  const auto out_of_step = [](const Json& replica) {
    const Json& state = replica.at("state");
    return state != "leader" && state != "follower" && state != "missing" && state != "waiting";
  };
  Sentences troubles;
  Sentences notes;
  add_count(troubles, view.at("dark_link_packets"), "packet", "met a dark link, which breaks a promise");
  add_count(troubles, view.value("unreachable_pairs", std::uint64_t{0}), "pair",
            "of ToRs with no static or rotor path");
  if (view.at("accepting_schedules") == false)
    troubles.push_back(std::string(kRefusedTrouble) + view.at("refusal").get<std::string>());
  add_count(troubles, view.at("missing").size(), "node", "missing");
  judge_drops(view, troubles);
  add_count(troubles, view.at("stale").size(), "ToR host", "with stale demand");
  add_count(troubles, std::ranges::count_if(view.at("switches"), idle), "demand-aware spine", "not serving");
  judge_ports(view, troubles);
  add_count(troubles, std::ranges::count_if(view.at("replicas"), out_of_step), "replica", "out of step");
  if (view.at("planning_paused") == true)
    notes.emplace_back("Automatic planning is paused. `heliostat schedule resume` starts it");
  if (view.at("policy") == "none")
    notes.emplace_back("The policy is none, so no circuit follows the traffic");
  judge_voters(view, troubles, notes);
  judge_settings(view, troubles, notes);
  if (const std::string why = view.at("schedule_waits"); !why.empty())
    notes.push_back("The schedule is held: " + why);
  if (const std::string why = view.at("learner_waits"); !why.empty())
    notes.push_back("A learner waits: " + why);
  if (const std::string why = view.at("resume_risk"); !why.empty())
    notes.push_back("Resuming is at risk: " + why);
  view["healthy"] = troubles.empty();
  view["troubles"] = troubles;
  view["notes"] = notes;
}

}  // namespace heliostat
