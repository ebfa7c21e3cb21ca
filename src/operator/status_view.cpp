#include <fmt/format.h>

#include <algorithm>

#include "operator/views.h"

namespace heliostat {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::size_t kMostNamesShown = 12;

const ControllerStatus* status_of(const Survey& survey, NodeId replica) {
  const auto* reply = survey.answer<OperatorReply>(replica);
  return reply != nullptr && reply->status ? &*reply->status : nullptr;
}

// As when it has just woken from a pause, and has not heard of the election that it slept through.
bool is_deposed(const ControllerStatus& status, const Survey& survey) {
  return status.leading && std::ranges::any_of(status.replicas, [&](const ReplicaView& member) {
           const ControllerStatus* other = status_of(survey, node_of(member.id));
           return other != nullptr && other->term > status.term;
         });
}

Json replicas_json(const ControllerStatus& best, const Survey& survey, Json& missing) {
  Json all = Json::array();
  for (const ReplicaView& member : best.replicas) {
    const ControllerStatus* own = status_of(survey, node_of(member.id));
    const char* state = member.trusted ? "follower" : "catching up";
    if (!member.voter) state = "learner";
    if (best.leading && !member.heard && member.id != best.replica) state = "cut off";
    if (!best.leading) state = "waiting";
    if (best.leading && member.id == best.replica) state = "leader";
    if (own == nullptr) {
      state = "missing";
      missing.push_back(node_of(member.id).name());
    }
    all.push_back({{"id", member.id.value},
                   {"state", state},
                   {"term", own != nullptr ? Json(own->term.value) : Json()},
                   {"epoch", own != nullptr ? Json(own->epoch.value) : Json()}});
  }
  return all;
}

Json switches_json(const ControllerStatus& best, const Survey& survey) {
  Json all = Json::array();
  for (const SwitchView& view : best.switches) {
    // What the leader last heard may be older than what the switch has told a client since.
    const auto* own = survey.answer<Record>(node_of(view.spine));
    all.push_back({{"spine", view.spine.value},
                   {"serving", view.serving},
                   {"committed_epoch", view.committed.value},
                   {"applied_epoch", own != nullptr ? Json(own->applied.value) : Json()},
                   {"settled_epoch", view.settled.value},
                   {"moving_ports", view.moving},
                   {"stuck_ports", view.stuck}});
  }
  return all;
}

void add_hosts(const Layout& layout, const std::vector<HostId>& hosts, Json& names) {
  for (const HostId host : hosts) {
    names.push_back(fmt::format("{} (ToRs {}-{})", node_of(host).name(), layout.first_tor(host),
                                layout.end_tor(host).value - 1));
  }
}

std::string name_list(const Json& names) {
  const auto all = names.get<std::vector<std::string>>();
  if (all.empty()) return "none";
  const std::string shown = fmt::format("{}", fmt::join(all | std::views::take(kMostNamesShown), ", "));
  return all.size() <= kMostNamesShown ? shown
                                       : fmt::format("{}, and {} more", shown, all.size() - kMostNamesShown);
}

}  // namespace

void ask_replicas(std::span<const NodeId> replicas, Survey& survey) {
  for (const NodeId replica : replicas) survey.ask(replica, OperatorRequest{.body = ShowStatus{}});
}

const ControllerStatus* best_status(std::span<const NodeId> replicas, const Survey& survey) {
  const auto rank = [](const ControllerStatus& status) {
    return std::tuple(status.leading, !status.refusal.empty(), status.term, status.epoch);
  };
  const ControllerStatus* best = nullptr;
  for (const NodeId replica : replicas) {
    const ControllerStatus* status = status_of(survey, replica);
    if (status == nullptr || is_deposed(*status, survey)) continue;
    if (best == nullptr || rank(*status) > rank(*best)) best = status;
  }
  return best;
}

void ask_for_status(const Site& site, std::span<const NodeId> replicas, Survey& survey) {
  ask_replicas(replicas, survey);
  for (const SpineId spine : site.fabric.spines()) survey.ask(node_of(spine), RecordRequest{});
}

Json status_json(const Site& site, std::span<const NodeId> replicas, const Survey& survey) {
  const ControllerStatus nobody{.refusal = "no controller replica answers; start them"};
  const ControllerStatus* found = best_status(replicas, survey);
  const ControllerStatus& best = found != nullptr ? *found : nobody;
  Json missing = Json::array();
  Json stale = Json::array();
  Json slow = Json::array();
  Json members = replicas_json(best, survey, missing);
  for (const std::uint32_t index : best.silent_collectors)
    missing.push_back(NodeId{Role::kCollector, index}.name());
  std::uint64_t dark_link_packets = 0;
  for (const SpineId spine : site.fabric.spines()) {
    const auto* record = survey.answer<Record>(node_of(spine));
    if (record == nullptr) missing.push_back(node_of(spine).name());
    if (record != nullptr) dark_link_packets += record->ledger.dark_link_packets;
  }
  add_hosts(site.layout, best.missing_hosts, missing);
  add_hosts(site.layout, best.stale_hosts, stale);
  add_hosts(site.layout, best.slow_hosts, slow);

  const std::string refusal =
      best.leading || !best.refusal.empty() ? best.refusal : "the leader does not answer this client";
  const bool in_step = std::ranges::all_of(members, [](const Json& member) {
    return member["state"] == "leader" || member["state"] == "follower";
  });
  const bool serving = std::ranges::all_of(best.switches, &SwitchView::serving);
  return {{"healthy", refusal.empty() && in_step && serving && missing.empty() && stale.empty() &&
                          dark_link_packets == 0},
          {"accepting_schedules", refusal.empty()},
          {"refusal", refusal},
          {"leader", best.leading ? Json(best.replica.value) : Json()},
          {"term", best.term.value},
          {"epoch", best.epoch.value},
          {"policy", name_of(site.fabric.planner.policy)},
          {"planning_paused", best.paused},
          {"pins", best.pins},
          {"schedule_steps_left", best.schedule_steps_left},
          {"target_changes_left", best.target_changes_left},
          {"tors", site.fabric.tors},
          {"hosts", site.layout.hosts},
          {"dark_link_packets", dark_link_packets},
          {"replicas", std::move(members)},
          {"learner_waits", best.learner_waits},
          {"spare_voters", ""},  // Programs written for 0.3.0 read it.
          {"resume_risk", best.resume_risk},
          {"switches", switches_json(best, survey)},
          {"missing", std::move(missing)},
          {"stale", std::move(stale)},
          {"slow", std::move(slow)}};
}

std::string status_text(const Json& status) {
  const auto number = [](const Json& object, const char* key) { return object.at(key).get<std::uint64_t>(); };
  std::vector<std::string> replicas;
  for (const Json& member : status.at("replicas")) {
    replicas.push_back(fmt::format("{} {}", number(member, "id"), member.at("state").get<std::string>()));
  }
  std::uint64_t serving = 0;
  std::uint64_t moving = 0;
  std::uint64_t stuck = 0;
  for (const Json& view : status.at("switches")) {
    serving += view.at("serving").get<bool>() ? 1 : 0;
    moving += number(view, "moving_ports");
    stuck += number(view, "stuck_ports");
  }
  std::string text;
  const auto line = [&](std::string_view label, const std::string& value) {
    text += fmt::format("{:<13}{}\n", label, value);
  };
  line("Cluster",
       fmt::format("{}; {} ToRs on {} hosts", status.at("healthy") == true ? "healthy" : "NOT healthy",
                   number(status, "tors"), number(status, "hosts")));
  line("Schedules", status.at("accepting_schedules") == true
                        ? "accepted"
                        : "REFUSED: " + status.at("refusal").get<std::string>());
  if (!replicas.empty()) {
    line("Replicas", fmt::format("{}; term {}, epoch {}", fmt::join(replicas, ", "), number(status, "term"),
                                 number(status, "epoch")));
    if (const std::string why = status.at("learner_waits"); !why.empty()) line("Learner", "WAITING: " + why);
    if (const std::string why = status.at("resume_risk"); !why.empty()) line("Resuming", "AT RISK: " + why);
    line("Planning",
         fmt::format("{}{}; {} pins, {} schedule steps and {} target changes left",
                     status.at("policy").get<std::string>(),
                     status.at("planning_paused") == true ? ", PAUSED" : "", number(status, "pins"),
                     number(status, "schedule_steps_left"), number(status, "target_changes_left")));
  }
  if (!status.at("switches").empty()) {
    line("Switches", fmt::format("{} of {} demand-aware serving; {} ports moving, {} stuck", serving,
                                 status.at("switches").size(), moving, stuck));
  }
  line("Dark packets", std::to_string(number(status, "dark_link_packets")));
  line("Missing", name_list(status.at("missing")));
  line("Stale", name_list(status.at("stale")));
  line("Slow", name_list(status.at("slow")));
  return text;
}

}  // namespace heliostat
