#include "control/operator/health.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <ranges>

#include "control/operator/release_view.h"
#include "protocol/recent_ledger.h"

namespace heliostat {
namespace {

using Json = nlohmann::ordered_json;
using Sentences = std::vector<std::string>;

constexpr double kMostDroppedShare = 0.001;

struct Findings {
  EnumArray<Trouble, Sentences> troubles;
  Sentences notes;

  void count(Trouble kind, std::uint64_t count, std::string_view noun, std::string_view predicate) {
    if (count > 0) troubles[kind].push_back(fmt::format("{} {}", counted(count, noun), predicate));
  }
  void name(Trouble kind, const Sentences& names, std::string_view noun, std::string_view predicate) {
    count(kind, names.size(), noun, fmt::format("{}: {}", predicate, first_names(names)));
  }
};

std::string setting_words(const Json& settings) {
  Sentences each;
  for (const auto& [name, value] : settings.items())
    each.push_back(fmt::format("{} = {}", name, value.get<std::string>()));
  return fmt::to_string(fmt::join(each, ", "));
}

void judge_traffic(const Json& view, Findings& verdict) {
  verdict.count(Trouble::kDarkLink, view.at("dark_link_packets"), "packet",
                "met a dark link, which breaks a promise");
  verdict.count(Trouble::kNoPath, view.at("unreachable_pairs"), "pair",
                "of ToRs with no static or rotor path");
  const Json& drops = view.at("drops");
  const Json& racks = drops.at("racks");
  const std::string who =
      racks.empty()
          ? ""
          : fmt::format("ToR {} dropped most, {:.4g} Gb/s. `heliostat demand --drops` lists the racks",
                        racks.front().at("tor").dump(), racks.front().at("gbps").get<double>());
  // Real ToRs do not count what they deliver, so there is no share to judge by.
  if (drops.at("share") == 0 && !who.empty()) verdict.notes.push_back("Racks are dropping traffic. " + who);
  if (drops.at("share") <= kMostDroppedShare) return;
  verdict.troubles[Trouble::kDrops].push_back(
      fmt::format("{:.3g}% of the traffic of the last {} s was dropped, mostly as {}{}{}",
                  100 * drops.at("share").get<double>(), RecentLedger::kWindow / 1s,
                  drops.at("main_cause").get<std::string>(), who.empty() ? "" : ". ", who));
}

void judge_nodes(const Json& view, Findings& verdict) {
  if (const Json& other = view.at("other_version"); !other.is_null()) {
    verdict.troubles[Trouble::kOtherVersion].push_back(
        other_version_advice(other.at("nodes").size(), other.at("release").get<std::string>()));
  }
  for (const Json& release : view.at("releases")) {
    if (release.at("newest_cluster_version") >= view.at("cluster_version")) continue;
    verdict.troubles[Trouble::kOtherVersion].push_back(fmt::format(
        "The cluster has been finalized, so Heliostat {} cannot join it. Install the later release for {}",
        release.at("release").get<std::string>(), first_names(release.at("nodes"))));
  }
  for (const auto& [keys, nodes] : view.at("clashing_settings").items()) {
    verdict.troubles[Trouble::kSettings].push_back(
        fmt::format("The leader cannot work with {}, for a difference in {}. Give every machine one "
                    "fabric.toml, then run `heliostat cluster restart`",
                    first_names(nodes), keys));
  }
  const Json& machines = view.at("missing_machines");
  const std::string whole = machines.empty() ? "" : ". No process answers on " + first_names(machines);
  verdict.count(Trouble::kMissing, view.at("missing").size(), "node",
                fmt::format("missing: {}{}", first_names(view.at("missing")), whole));
  verdict.name(Trouble::kCutOff, view.at("cut_off"), "node", "running but cut off");
  verdict.name(Trouble::kStale, view.at("stale"), "ToR host", "with stale demand");
  if (!view.at("faults").empty())
    verdict.troubles[Trouble::kDevice].push_back(first_names(view.at("faults")));
}

void judge_switches(const Json& view, Findings& verdict) {
  Sentences idle;
  Sentences failed_ports;
  for (const Json& spine : view.at("switches")) {
    if (spine.at("serving") == false && spine.at("drained") == false)
      idle.push_back("switch:" + spine.at("spine").dump());
    for (const Json& port : spine.at("failed_ports")) {
      if (port.at("drained") == true) continue;
      failed_ports.push_back(fmt::format("spine {} {} ToR {}", spine.at("spine").dump(),
                                         port.at("side") == "receive" ? "to" : "from",
                                         port.at("tor").dump()));
    }
    for (const Json& bundle : spine.at("failed_fibres")) {
      if (bundle.at("drained") == true) continue;
      failed_ports.insert(
          failed_ports.end(), bundle.at("count").get<std::size_t>(),
          fmt::format("one from device {} to device {}", bundle.at("from").dump(), bundle.at("to").dump()));
    }
  }
  verdict.name(Trouble::kNotServing, idle, "demand-aware spine", "not serving");
  verdict.name(Trouble::kFailedPorts, failed_ports, "switch port", "failed");
}

void judge_requests(const Json& view, Findings& verdict) {
  const Json& blocked = view.at("blocked");
  if (blocked.empty()) return;
  const Json& first = blocked.front();
  const std::string src = first.at("src").dump();
  const std::string change = first.at("dst").is_null()
                                 ? "disconnecting ToR " + src
                                 : fmt::format("connecting ToR {} to ToR {}", src, first.at("dst").dump());
  verdict.count(
      Trouble::kBlocked, view.at("changes_blocked"), "change",
      fmt::format("of a schedule or pin blocked, such as {} on spine {}: {}. Wait, or cancel it. If it "
                  "waits for traffic, a dark circuit or a fibre, you can repeat it with --force",
                  change, first.at("spine").dump(), first.at("why").get<std::string>()));
}

void judge_replicas(const Json& view, Findings& verdict) {
  if (view.at("accepting_schedules") == false)
    verdict.troubles[Trouble::kRefusing].push_back("Schedules are refused: " +
                                                   view.at("refusal").get<std::string>());
  if (const Json& delay = view.at("slow_links_ms"); !delay.is_null()) {
    verdict.troubles[Trouble::kSlowLinks].push_back(
        fmt::format("Retargeting is slow: the leader's links add {} ms to it, and no other replica is better "
                    "placed. Mend the "
                    "network, or add a replica nearer to the switches and collectors",
                    delay.dump()));
  }
  if (view.at("overloaded") == true) {
    verdict.troubles[Trouble::kOverloaded].emplace_back(
        "Demand changes faster than the leader can plan, so light and brief needs go without circuits. Give "
        "the controllers faster cores, or cores of their own");
  }
  Sentences out_of_step;
  for (const Json& replica : view.at("replicas")) {
    const std::string name = "controller:" + replica.at("id").dump();
    const std::string state = replica.at("state");
    if (state == "catching up" || state == "learner" || state == "cut off")
      out_of_step.push_back(fmt::format("{} ({})", name, state));
    if (replica.at("disk_stalled") == true) {
      verdict.troubles[Trouble::kDisk].push_back(fmt::format(
          "The disk of {} does not finish its writes. Mend the disk, or replace the replica", name));
    }
    if (replica.at("other_settings").empty()) continue;
    verdict.troubles[Trouble::kSettings].push_back(
        fmt::format("{} has {}, unlike the leader. Give the replicas one fabric.toml, then run "
                    "`heliostat cluster restart controller`",
                    name, setting_words(replica.at("other_settings"))));
  }
  verdict.name(Trouble::kOutOfStep, out_of_step, "replica", "out of step");
}

void judge_voters(const Json& view, Findings& verdict) {
  if (view.at("voters").is_null()) return;
  const std::uint64_t voters = view.at("voters");
  const std::uint64_t wanted = view.at("voters_wanted");
  if (const Json& machine = view.at("crowded_machine"); !machine.is_null()) {
    verdict.troubles[Trouble::kFewVoters].push_back(
        fmt::format("Losing {} would cost the controllers their majority. Remove one of its voters, or add "
                    "one on another machine",
                    machine.get<std::string>()));
  }
  if (voters >= wanted) return;
  const bool fragile = voters < kVotersToSurviveOneLoss;
  (fragile ? verdict.troubles[Trouble::kFewVoters] : verdict.notes)
      .push_back(fmt::format(
          "Only {} of the {} that consensus.replicas asks for{}. `heliostat replica add` adds one",
          counted(voters, "voter"), wanted, fragile ? ": one more failure stops the controller" : ""));
}

void judge_token_files(const Json& view, Findings& verdict) {
  for (const auto& [name, nodes] : view.at("ignored_token_files").items()) {
    verdict.troubles[Trouble::kTokenFile].push_back(fmt::format(
        "{0}.token does not hold the token that {0} was rotated to. If it was written by hand, neither "
        "works. Put that one back, or run `heliostat credential rotate {0} --out FILE`, with --as-replica ID "
        "if no operator is left. The file is read by {1}",
        name, first_names(nodes, 2)));
  }
}

void note_drains(const Json& view, Sentences& notes) {
  Sentences safe;
  Sentences safe_tors;
  Sentences waiting;
  for (const Json& drain : view.at("drains")) {
    const std::string name = drain.at("name");
    const std::string waits = drain.at("waits");
    if (!waits.empty()) waiting.push_back(fmt::format("{} ({})", name, waits));
    if (waits.empty())
      (drain.at("spine").is_null() && !drain.at("tor").is_null() ? safe_tors : safe).push_back(name);
  }
  if (!safe.empty()) notes.push_back("Drained, and safe to switch off: " + first_names(safe));
  // Reports do not say to whom light and evenly spread traffic goes.
  if (!safe_tors.empty())
    notes.push_back("Drained, and safe to switch off if its servers are out of use: " +
                    first_names(safe_tors));
  if (!waiting.empty()) notes.push_back("Draining, and NOT yet safe to switch off: " + first_names(waiting));
}

void add_notes(const Json& view, Sentences& notes) {
  note_drains(view, notes);
  if (std::string upgrade = upgrade_note(view); !upgrade.empty()) notes.push_back(std::move(upgrade));
  if (const Json& others = view.at("other_leaders"); !others.empty()) {
    notes.push_back(
        fmt::format("Another log, which is not shown here, is led by {}. If a forced resume gave it up, stop "
                    "its replicas "
                    "and empty their data folders",
                    first_names(others)));
  }
  Sentences short_of_circuits;
  for (const Json& job : view.at("reservations")) {
    if (job.at("dark") > 0) short_of_circuits.push_back(job.at("job"));
  }
  if (!short_of_circuits.empty())
    notes.push_back("Some reserved circuits are dark, of " + first_names(short_of_circuits));
  if (view.at("planning_paused") == true)
    notes.emplace_back("Automatic planning is paused. `heliostat schedule resume` starts it");
  if (const Json& limits = view.at("circuit_limits"); !limits.empty())
    notes.push_back("Some traffic stays off the circuits: " + first_names(limits));
  if (view.at("policy") == "none")
    notes.emplace_back("The policy is none, so no circuit follows the traffic");
  if (const Json& unused = view.at("unused_settings"); !unused.empty()) {
    notes.push_back(fmt::format("The fabric.toml read here has {}, which the leader does not use",
                                setting_words(unused)));
  }
  if (const std::string why = view.at("schedule_waits"); !why.empty())
    notes.push_back("The schedule is held: " + why);
  if (const Json& replaced = view.at("replaced_voters"); !replaced.empty()) {
    notes.push_back(fmt::format(
        "A spare has taken the place of {}, which does not answer. Once it is back, it is a spare",
        first_names(replaced)));
  }
  if (const std::string why = view.at("swap_waits"); !why.empty()) notes.push_back(why);
  if (const std::string why = view.at("revocation_waits"); !why.empty())
    notes.push_back("A revocation waits: " + why);
  if (const std::string why = view.at("learner_waits"); !why.empty())
    notes.push_back("A learner waits: " + why);
  if (const std::string why = view.at("resume_risk"); !why.empty())
    notes.push_back("Resuming is at risk: " + why);
}

}  // namespace

std::string counted(std::uint64_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

std::string first_names(const std::vector<std::string>& names, std::size_t most) {
  const std::string shown = fmt::to_string(fmt::join(names | std::views::take(most), ", "));
  return names.size() <= most ? shown : fmt::format("{}, and {} more", shown, names.size() - most);
}

std::string machine_with_half_of(ReplicaSet voters, std::span<const std::string> machines) {
  std::map<std::string_view, std::size_t> held;
  for (const ReplicaId id : voters.ids()) {
    if (id.value < machines.size() && 2 * ++held[machines[id.value]] >= voters.size())
      return machines[id.value];
  }
  return "";
}

std::string other_version_advice(std::size_t processes, std::string_view release) {
  return fmt::format(
      "{} {}, which this version cannot talk to. Install one version on every machine. Then run `systemctl "
      "restart heliostat` on each, or `heliostat down` and `heliostat up`",
      processes == 1 ? "1 process runs" : fmt::format("{} processes run", processes), release);
}

void judge_health(Json& view) {
  Findings verdict;
  add_notes(view, verdict.notes);
  for (const auto judge : {judge_traffic, judge_nodes, judge_switches, judge_requests, judge_replicas,
                           judge_voters, judge_token_files})
    judge(view, verdict);
  view["troubles"] = view["trouble_kinds"] = Json::array();
  for (const Trouble kind : all_values<Trouble>()) {
    for (const std::string& sentence : verdict.troubles[kind]) {
      view["troubles"].push_back(sentence);
      view["trouble_kinds"].push_back(name_of(kind));
    }
  }
  view["healthy"] = view["troubles"].empty();
  view["notes"] = verdict.notes;
}

}  // namespace heliostat
