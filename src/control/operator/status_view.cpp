#include <fmt/format.h>

#include <algorithm>

#include "control/operator/drain_view.h"
#include "control/operator/forced_resume.h"
#include "control/operator/health.h"
#include "control/operator/path_view.h"
#include "control/operator/release_view.h"
#include "control/operator/reservation_view.h"
#include "control/operator/views.h"
#include "protocol/generation.h"

namespace heliostat {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::string_view kPolicy = "planner.policy";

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

Json settings_unlike_leader(const std::vector<Setting>& settings, const ControllerStatus& best) {
  Json unlike = Json::object();
  if (!best.leading) return unlike;
  for (const auto& [name, value] : settings_unlike(settings, best.settings)) unlike[name] = value;
  return unlike;
}

// For each credential, the processes that ignore a token in its file.
Json ignored_token_files_json(std::span<const NodeId> nodes, const Survey& survey) {
  Json readers = Json::object();
  for (const NodeId node : nodes) {
    const auto note = [&](const auto* answer) {
      if (answer == nullptr) return;
      for (const Credential kind : answer->ignored_token_files) readers[name_of(kind)].push_back(node.name());
    };
    note(status_of(survey, node));
    note(survey.answer<Record>(node));
  }
  return readers;
}

// For each group of keys, the other processes that it keeps from working with the leader.
Json clashing_settings_json(std::span<const NodeId> nodes, const ControllerStatus& best,
                            const Survey& survey) {
  Json clashes = Json::object();
  for (const NodeId node : nodes) {
    const auto* record = survey.answer<Record>(node);
    if (record == nullptr || !record->joint || !best.leading || !best.joint) continue;
    if (const std::string_view keys = clashing_keys(*best.joint, *record->joint); !keys.empty())
      clashes[keys].push_back(node.name());
  }
  return clashes;
}

Json replaced_json(const ControllerStatus& best) {
  Json names = Json::array();
  for (const ReplicaId id : best.replaced.ids()) names.push_back(node_of(id).name());
  return names;
}

// What the leader last heard of a replica may have come from its boot before this one.
bool trusts_itself(const ControllerStatus* own) {
  return own != nullptr && std::ranges::any_of(own->replicas, [&](const ReplicaView& member) {
           return member.id == own->replica && member.trusted;
         });
}

Json replicas_json(const ControllerStatus& best, const Survey& survey) {
  Json all = Json::array();
  for (const ReplicaView& member : best.replicas) {
    const ControllerStatus* own = status_of(survey, node_of(member.id));
    const char* state = member.trusted && trusts_itself(own) ? "follower" : "catching up";
    if (!member.voter) state = "learner";
    if (best.leading && !member.heard && member.id != best.replica) state = "cut off";
    if (!best.leading) state = "waiting";
    if (best.leading && member.id == best.replica) state = "leader";
    if (own == nullptr)
      state = survey.other_version().nodes.contains(node_of(member.id)) ? "other version" : "missing";
    all.push_back(
        {{"id", member.id.value},
         {"state", state},
         {"term", own != nullptr ? Json(term_count(own->term)) : Json()},
         {"epoch", own != nullptr ? Json(own->epoch.value) : Json()},
         {"policy", own != nullptr ? Json(value_of(own->settings, kPolicy)) : Json()},
         {"other_settings", own != nullptr ? settings_unlike_leader(own->settings, best) : Json::object()},
         {"disk_stalled", own != nullptr && own->disk_stalled}});
  }
  return all;
}

// Null where no placement would help: with too few voters, or with every controller on one machine.
Json crowded_machine_json(const std::vector<std::string>& machines, const ControllerStatus& best) {
  ReplicaSet voters;
  for (const ReplicaView& member : best.replicas) {
    if (member.voter) voters.add(member.id);
  }
  const bool spread = std::ranges::adjacent_find(machines, std::not_equal_to()) != machines.end();
  if (!best.leading || !spread || voters.size() < kVotersToSurviveOneLoss) return nullptr;
  const std::string machine = machine_with_half_of(voters, machines);
  return machine.empty() ? Json() : Json(machine);
}

Json failed_fibres_json(const Cabling& cabling, const SwitchView& view, const DrainSet& drains) {
  Json all = Json::array();
  for (const auto [bundle, count] : view.failed_fibres) {
    if (bundle.value >= cabling.bundle_count()) continue;
    const auto [spine, first, last] = cabling.ends(bundle);
    const bool drained = drains.has({.spine = spine}) || drains.has({.spine = spine, .device = first}) ||
                         drains.has({.spine = spine, .device = last});
    all.push_back({{"from", first.value}, {"to", last.value}, {"count", count}, {"drained", drained}});
  }
  return all;
}

Json switches_json(const Site& site, const ControllerStatus& best, const Survey& survey) {
  const Cabling& cabling = site.cabling;
  const std::set<NodeId> drained = drained_nodes(site, best.drains);
  DrainSet drains;
  for (const DrainView& drain : best.drains) drains.parts.push_back(drain.part);
  Json all = Json::array();
  for (const SwitchView& view : best.switches) {
    // What the leader last heard may be older than what the switch has told a client since.
    const auto* own = survey.answer<Record>(node_of(view.spine));
    Json failed = Json::array();
    for (const SwitchPort port : view.failed)
      failed.push_back({{"tor", port.tor.value},
                        {"side", port.receives ? "receive" : "transmit"},
                        {"drained", drains.covering(cabling, {view.spine, port.tor, port.tor}).has_value()}});
    Json lost = Json::array();
    for (const DeviceId device : view.lost_devices) lost.push_back(device.value);
    all.push_back({{"spine", view.spine.value},
                   {"serving", view.serving && (own == nullptr || own->ready)},
                   {"drained", drained.contains(node_of(view.spine))},
                   {"committed_epoch", view.committed.value},
                   {"applied_epoch", own != nullptr ? Json(own->applied.value) : Json()},
                   {"settled_epoch", view.settled.value},
                   {"moving_ports", view.moving},
                   {"stuck_ports", view.stuck},
                   {"failed_ports", std::move(failed)},
                   {"lost_devices", std::move(lost)},
                   {"failed_fibres", failed_fibres_json(cabling, view, drains)}});
  }
  return all;
}

Json hosts_json(const Layout& layout, const std::vector<HostId>& hosts, const std::set<NodeId>& drained) {
  Json names = Json::array();
  for (const HostId host : hosts) {
    if (!drained.contains(node_of(host))) names.push_back(described(layout, node_of(host)));
  }
  return names;
}

// Those that are silent to us, or to the leader. A controller counts only if it is a member.
std::set<NodeId> missing_nodes(const ControllerStatus& best, const Survey& survey,
                               const std::set<NodeId>& drained) {
  std::set<NodeId> missing;
  for (const NodeId node : survey.silent()) {
    if (node.role != Role::kController) missing.insert(node);
  }
  for (const ReplicaView& member : best.replicas) {
    if (status_of(survey, node_of(member.id)) == nullptr) missing.insert(node_of(member.id));
  }
  for (const std::uint32_t index : best.silent_collectors) missing.insert({Role::kCollector, index});
  for (const HostId host : best.missing_hosts) missing.insert(node_of(host));
  std::erase_if(missing, [&](NodeId node) {
    return survey.other_version().nodes.contains(node) || drained.contains(node);
  });
  return missing;
}

Json missing_json(const Layout& layout, const std::set<NodeId>& missing) {
  Json names = Json::array();
  for (const NodeId node : missing) names.push_back(described(layout, node));
  return names;
}

// Those with a missing process, on which every process was dialled and none shows a sign of life.
std::set<std::string> missing_machines(const std::map<NodeId, std::string>& machines,
                                       const std::set<NodeId>& missing, const Survey& survey) {
  std::set<std::string> names;
  for (const auto& [node, machine] : machines) {
    if (missing.contains(node)) names.insert(machine);
  }
  for (const auto& [node, machine] : machines) {
    if (survey.answers().contains(node) || survey.was_turned_away_by(node) || survey.was_not_dialled(node))
      names.erase(machine);
  }
  return names;
}

Json other_version_json(const OtherVersion& other) {
  if (other.nodes.empty()) return nullptr;
  Json names = Json::array();
  for (const NodeId node : other.nodes) names.push_back(node.name());
  return {{"release", other.release}, {"nodes", std::move(names)}};
}

// A leader may have slept through an election, if enough voters to hold one are not seen to be in its term.
ControllerStatus as_confirmed(ControllerStatus status, const Survey& survey) {
  const auto in_doubt = [&](const ReplicaView& member) {
    const ControllerStatus* own = status_of(survey, node_of(member.id));
    return member.voter && (own == nullptr || own->term != status.term);
  };
  const auto voters = std::ranges::count_if(status.replicas, &ReplicaView::voter);
  if (!status.leading || 2 * std::ranges::count_if(status.replicas, in_doubt) <= voters) return status;
  status.leading = false;
  for (DrainView& drain : status.drains) drain.waits = "only a leader can tell";
  status.refusal = fmt::format("replica {} says that it leads, but no majority of the voters confirms that",
                               status.replica);
  return status;
}

// Why nothing is known, with the transport's reason for the first replica that has one.
std::string why_nobody_answers(std::span<const NodeId> replicas, const Survey& survey) {
  for (const NodeId replica : replicas) {
    if (survey.other_version().nodes.contains(replica))
      return "the replicas run " + survey.other_version().release;
    if (const std::string why = survey.why_silent(replica); !why.empty())
      return fmt::format("no controller replica answers ({}: {})", replica.name(), why);
  }
  return "no controller replica answers";
}

Json other_leaders_json(std::span<const NodeId> replicas, const ControllerStatus& best,
                        const Survey& survey) {
  Json names = Json::array();
  for (const NodeId replica : replicas) {
    const ControllerStatus* status = status_of(survey, replica);
    if (status != nullptr && status->leading &&
        (status->origin.log != best.origin.log ||
         generation_of(status->last_entry.term) != generation_of(best.last_entry.term)))
      names.push_back(replica.name());
  }
  return names;
}

}  // namespace

const ControllerStatus* best_status(const Site& site, std::span<const NodeId> replicas,
                                    const Survey& survey) {
  const bool disputed = std::ranges::any_of(replicas, [&](NodeId replica) {
    return status_of(survey, replica) != nullptr && survey.answer<OperatorReply>(replica)->fenced;
  });
  const ReplicaSet revoked = revoked_replicas(replicas, survey);
  const auto rank = [&](const ControllerStatus& status) {
    return std::tuple(disputed && most_switches_obey(site, survey, status), status.origin.resumed_at,
                      generation_of(status.last_entry.term), status.leading, !revoked.has(status.replica),
                      !status.refusal.empty(), status.term, status.last_entry, status.epoch);
  };
  const ControllerStatus* best = nullptr;
  for (const NodeId replica : replicas) {
    const ControllerStatus* status = status_of(survey, replica);
    if (status == nullptr || is_deposed(*status, survey)) continue;
    if (best == nullptr || rank(*status) > rank(*best)) best = status;
  }
  return best;
}

Survey status_survey(std::span<const NodeId> nodes, bool connected, Duration drops_ago) {
  constexpr Duration kHandshake = 5ms;  // Of the client's own time, on a busy machine.
  constexpr int kPacketsToConnect = 4;
  const Duration handshakes = kHandshake * std::min<std::int64_t>(std::ssize(nodes), Survey::kMostAtOnce);
  Survey survey = connected ? Survey() : Survey(1s + handshakes, kPacketsToConnect * Survey::kUsualGap);
  for (const NodeId node : nodes) {
    survey.ask(node, node.role == Role::kController
                         ? Message(OperatorRequest{.body = ShowStatus{}})
                         : Message(RecordRequest{.events = false, .drops_ago = drops_ago}));
  }
  return survey;
}

Json status_json(const Site& site, std::span<const NodeId> nodes, const Survey& survey,
                 const std::map<NodeId, std::string>& machines) {
  std::vector<NodeId> replicas(nodes.begin(), nodes.end());
  std::erase_if(replicas, [](NodeId node) { return node.role != Role::kController; });
  std::vector<std::string> replica_machines;
  for (const auto& [node, machine] : machines) {
    if (node.role == Role::kController) replica_machines.push_back(machine);
  }
  const ControllerStatus nobody{.refusal = why_nobody_answers(replicas, survey)};
  const ControllerStatus* found = best_status(site, replicas, survey);
  const ControllerStatus best = found != nullptr ? as_confirmed(*found, survey) : nobody;
  const std::string refusal = best.leading || !best.refusal.empty()
                                  ? with_warnings(best.refusal, site, replicas, survey)
                                  : "the leader does not answer this client";
  // Any other replica may be far behind, or have just restarted.
  const auto if_led = [&](const auto& value) { return best.leading ? Json(value) : Json(); };
  const std::set<NodeId> drained = nodes_safe_to_stop(site, best);
  const std::set<NodeId> missing = missing_nodes(best, survey, drained);
  Json view = {{"healthy", false},
               {"troubles", Json::array()},
               {"trouble_kinds", Json::array()},
               {"notes", Json::array()},
               {"accepting_schedules", refusal.empty()},
               {"refusal", refusal},
               {"leader", if_led(best.replica.value)},
               {"term", found != nullptr ? Json(term_count(best.term)) : Json()},
               {"generation", found != nullptr ? Json(forced_resumes(best.term)) : Json()},
               {"epoch", if_led(best.epoch.value)},
               {"policy", if_led(value_of(best.settings, kPolicy))},
               {"unused_settings", settings_unlike_leader(list_settings(site.fabric), best)},
               {"planning_paused", if_led(best.paused)},
               {"pins", if_led(best.pins)},
               {"reservations", if_led(reservations_json(best.reservations))},
               {"drains", drains_json(best.drains)},
               {"schedule_steps_left", if_led(best.schedule_steps_left)},
               {"target_changes_left", if_led(best.target_changes_left)},
               {"changes_blocked", if_led(best.changes_blocked)},
               {"blocked", blocked_json(best.blocked)},
               {"voters", if_led(std::ranges::count_if(best.replicas, &ReplicaView::voter))},
               {"voters_wanted", if_led(best.voters_wanted)},
               {"crowded_machine", crowded_machine_json(replica_machines, best)},
               {"tors", site.fabric.tors},
               {"hosts", site.layout.hosts},
               {"replicas", replicas_json(best, survey)},
               {"other_leaders", other_leaders_json(replicas, best, survey)},
               {"schedule_waits", best.schedule_waits},
               {"replaced_voters", replaced_json(best)},
               {"swap_waits", best.swap_waits},
               {"revocation_waits", best.revocation_waits},
               {"learner_waits", best.learner_waits},
               {"spare_voters", ""},  // Programs written for 0.3.0 read it.
               {"resume_risk", best.resume_risk},
               {"switches", switches_json(site, best, survey)},
               {"missing", missing_json(site.layout, missing)},
               {"missing_machines", missing_machines(machines, missing, survey)},
               {"other_version", other_version_json(survey.other_version())},
               {"ignored_token_files", ignored_token_files_json(nodes, survey)},
               {"clashing_settings", clashing_settings_json(nodes, best, survey)},
               {"overloaded", best.overloaded},
               {"slow_links_ms", best.slow_links ? Json(*best.slow_links / 1ms) : Json()},
               {"stale", hosts_json(site.layout, best.stale_hosts, drained)},
               {"slow", hosts_json(site.layout, best.slow_hosts, drained)}};
  DrainSet parts;
  for (const DrainView& drain : best.drains) parts.set(drain.part, true);
  view.update(paths_json(site, survey, drained, parts));
  view.update(releases_json(survey));
  judge_health(view);
  return view;
}

}  // namespace heliostat
