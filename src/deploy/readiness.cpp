#include "deploy/readiness.h"

#include <thread>

#include "control/operator/drain_view.h"
#include "control/operator/health.h"
#include "control/operator/views.h"
#include "deploy/seen_log.h"
#include "deploy/switch_sparing.h"
#include "drivers/tors_file.h"
#include "runtime/clients/operator_client.h"
#include "runtime/clients/present_setup.h"

namespace heliostat {
namespace {

struct Answers {
  Boots answered;
  Boots ready;
};

Result<Boots> not_ready(const ReadinessProbe& probe, Runtime& runtime, Duration patience) {
  return failed("not ready after {} s: {}", patience / 1s, probe.laggards(runtime.transport()));
}

// Waits only for each node's first answer.
Result<Answers> answers(const Cluster& cluster, Runtime& runtime, const std::vector<NodeId>& nodes,
                        Duration patience) {
  ReadinessProbe probe(*cluster.site, {}, any_boot(nodes));
  const Duration deadline = runtime.time_listened() + patience;
  HELIO_TRY(runtime.run(
      probe, [&] { return probe.answered().size() == nodes.size() || runtime.time_listened() >= deadline; }));
  if (probe.answered().size() < nodes.size())
    return failed("not ready after {} s: {}", patience / 1s, probe.laggards(runtime.transport()));
  return Answers{probe.answered(), probe.ready()};
}

// The switch agents among `nodes` that answer and do not serve, as for want of a device.
Result<Boots> idle_switches(const Cluster& cluster, Runtime& runtime, std::vector<NodeId> nodes,
                            Duration patience) {
  std::erase_if(nodes, [](NodeId id) { return id.role != Role::kSwitch; });
  Answers found = HELIO_TRY(answers(cluster, runtime, nodes, patience));
  Boots idle = std::move(found.answered);
  std::erase_if(idle, [&](const auto& node) { return found.ready.contains(node.first); });
  return idle;
}

// Moves the leader behind the other controllers, so that the lead is handed over only once.
Result<> put_leader_last(Runtime& runtime, std::vector<NodeId>& nodes) {
  const auto is_controller = [](NodeId id) { return id.role == Role::kController; };
  Survey survey;
  for (const NodeId id : nodes | std::views::filter(is_controller))
    survey.ask(id, RecordRequest{.events = false});
  HELIO_TRY(runtime.run(survey, [&] { return survey.finished(); }));
  const auto controllers_end = std::find_if(nodes.rbegin(), nodes.rend(), is_controller).base();
  std::stable_partition(nodes.begin(), controllers_end, [&](NodeId id) {
    const auto* record = survey.answer<Record>(id);
    return record == nullptr || !record->leading;
  });
  return {};
}

// Versions that cannot talk to each other cannot take turns either.
Result<> refuse_other_version(const Cluster& cluster, Runtime& runtime) {
  Survey survey = status_survey(cluster.working_nodes());
  HELIO_TRY(conduct(cluster, survey, runtime));
  const OtherVersion& other = survey.other_version();
  if (other.nodes.empty()) return {};
  return failed("nothing was restarted: {}", other_version_advice(other.nodes.size(), other.release));
}

Result<Boots> run_probe(ReadinessProbe& probe, Runtime& runtime, Duration patience,
                        const std::function<Result<>()>& check) {
  // A client that was held up must still hear the nodes, but it does not make up all the time that it lost.
  constexpr Duration kLastLook = 2s;
  const Time due = clock_now() + patience;
  Duration deadline = runtime.time_listened() + patience;
  Result<> checked;
  HELIO_TRY(runtime.run(probe, [&] {
    if (clock_now() >= due) deadline = std::min(deadline, runtime.time_listened() + kLastLook);
    if (check) checked = check();
    return probe.finished() || !checked || runtime.time_listened() >= deadline;
  }));
  HELIO_TRY(checked);
  if (runtime.stopped()) return failed("interrupted");
  if (!probe.finished()) return not_ready(probe, runtime, patience);
  return probe.ready();
}

// Until then, the next gateway to restart may be the only one that some host can use.
Result<> await_all_routes(const Cluster& cluster, Runtime& runtime, const Boots& nodes, Duration patience) {
  ReadinessProbe probe(*cluster.site, replicas_of(cluster), nodes);
  probe.await_all_routes();
  const Result<Boots> ready = run_probe(probe, runtime, patience, {});
  if (!ready) return failed("waiting for hosts to reach all their gateways: {}", ready.error().message);
  return {};
}

Result<> await_sound_disks(const Cluster& cluster, Runtime& runtime, Duration patience) {
  ReadinessProbe probe(*cluster.site, replicas_of(cluster), any_boot(replicas_of(cluster)));
  probe.try_disks(RequestId(fresh_incarnation().value));
  const Result<Boots> ready = run_probe(probe, runtime, patience, {});
  if (!ready) return failed("waiting for every replica to write to its disk: {}", ready.error().message);
  return {};
}

// The switch agents among `nodes` that carry nothing now, and so may restart without their traffic being
// moved off. The answer is soon out of date. That an agent does not serve is not enough: a device that is
// only slow keeps its circuits, and a new agent grants those that it found during its first lease.
Result<Boots> dark_switches(Runtime& runtime, const std::vector<NodeId>& nodes, bool only_twins) {
  Survey records;
  for (const NodeId id : nodes) {
    if (id.role == Role::kSwitch) records.ask(id, RecordRequest{.events = false});
  }
  HELIO_TRY(runtime.run(records, [&] { return records.finished(); }));
  Boots dark;
  Survey optics;
  for (const NodeId id : records.answers() | std::views::keys) {
    const auto* record = records.answer<Record>(id);
    if (record == nullptr || record->ready || record->has_slow_device) continue;
    if (only_twins && !record->has_twin) continue;
    dark[id] = record->incarnation;
    optics.ask(id, ReadOptics{});
  }
  HELIO_TRY(runtime.run(optics, [&] { return optics.finished(); }));
  std::erase_if(dark, [&](const auto& node) {
    const auto* view = optics.answer<OpticsView>(node.first);
    return view == nullptr || !view->lit.empty();
  });
  return dark;
}

Result<Boots> dark_twins(Runtime& runtime, const std::vector<NodeId>& nodes) {
  return dark_switches(runtime, nodes, /*only_twins=*/true);
}

// Restarts a switch agent, and returns it with any of `later` that it needed restarted too, as they had the
// same device. Such a restart may take yet another switch's device, whose traffic nobody has moved off. So
// unless forced, it is only for one of `old_twins`, which had a twin already, or for the last.
Result<Boots> restart_switch(const Cluster& cluster, Runtime& runtime, const Boots::value_type& first,
                             std::vector<NodeId>& later, const Boots& old_twins,
                             const RestartPatience& waits) {
  const Duration patience = waits.ready;
  constexpr Duration kTimeBetweenLooks = 1s;
  Boots restarted;
  Duration deadline{};
  for (Boots more{first};;) {
    for (const auto& [id, boot] : more) {
      runtime.transport().ask_restart(id);
      restarted[id] = boot;
      std::erase(later, id);
      deadline = runtime.time_listened() + patience;
    }
    ReadinessProbe probe(*cluster.site, replicas_of(cluster), restarted);
    const Result<Boots> ready = run_probe(probe, runtime, std::min(kTimeBetweenLooks, patience), {});
    note_seen(cluster.folder, probe.committed());
    if (ready || runtime.stopped()) return ready;
    if (runtime.time_listened() >= deadline) return not_ready(probe, runtime, patience);
    more = HELIO_TRY(dark_twins(runtime, later));
    if (waits.room && std::ranges::count(later, Role::kSwitch, &NodeId::role) > 1)
      std::erase_if(more, [&](const auto& twin) { return !old_twins.contains(twin.first); });
  }
}

// Fails unless all the nodes answer, but for idle spares and what is drained.
Result<Boots> boots_of_needed(const Cluster& cluster, Runtime& runtime, const std::vector<NodeId>& nodes) {
  constexpr Duration kTimeToAnswer = 5s;
  std::vector<NodeId> needed = HELIO_TRY(serving_nodes(cluster));
  const std::vector<NodeId> off = HELIO_TRY(drained_and_off(cluster));
  std::erase_if(needed, [&](NodeId id) {
    return std::ranges::count(nodes, id) == 0 || std::ranges::count(off, id) > 0;
  });
  const Result<Answers> found = answers(cluster, runtime, needed, kTimeToAnswer);
  if (!found) return failed("nothing was restarted, as some nodes are {}", found.error().message);
  return found->answered;
}

Result<> ask_to_restart(Runtime& runtime, const std::vector<NodeId>& nodes) {
  Survey farewell;  // Runs until the requests have left.
  for (const NodeId id : nodes) {
    runtime.transport().ask_restart(id);
    farewell.ask(id, RecordRequest{.events = false});
  }
  return runtime.run(farewell, [&] { return farewell.finished(); });
}

}  // namespace

Boots any_boot(const std::vector<NodeId>& nodes) {
  Boots boots;
  for (const NodeId id : nodes) boots[id] = Incarnation();
  return boots;
}

Result<std::vector<NodeId>> serving_nodes(const Cluster& cluster) {
  std::vector<NodeId> nodes = HELIO_TRY(ask_present_setup(cluster)).controllers;
  std::ranges::copy_if(cluster.working_nodes(), std::back_inserter(nodes),
                       [](NodeId id) { return id.role != Role::kController; });
  std::ranges::sort(nodes);
  return nodes;
}

Result<std::vector<NodeId>> drained_and_off(const Cluster& cluster) {
  Survey survey = status_survey(all_nodes_of(cluster));
  HELIO_TRY(conduct(cluster, survey));
  const ControllerStatus* best = best_status(*cluster.site, replicas_of(cluster), survey);
  if (best == nullptr) return {};
  const std::set<NodeId> drained = drained_nodes(*cluster.site, best->drains);
  std::vector<NodeId> off = survey.silent();
  std::erase_if(off, [&](NodeId id) { return !drained.contains(id); });
  return off;
}

Result<Boots> await_ready(const Cluster& cluster, Runtime& runtime, const Boots& excluded, Duration patience,
                          const std::function<Result<>()>& check) {
  ReadinessProbe probe(*cluster.site, replicas_of(cluster), excluded);
  Result<Boots> ready = run_probe(probe, runtime, patience, check);
  note_seen(cluster.folder, probe.committed());
  return ready;
}

Result<> restart_together(const Cluster& cluster, const std::vector<NodeId>& nodes, Duration patience) {
  const std::unique_ptr<Runtime> old_runtime = HELIO_TRY(Runtime::create(cluster));
  const Boots boots = HELIO_TRY(boots_of_needed(cluster, *old_runtime, nodes));
  HELIO_TRY(ask_to_restart(*old_runtime, nodes));
  const std::unique_ptr<Runtime> runtime = HELIO_TRY(Runtime::create(cluster));
  HELIO_TRY(await_ready(cluster, *runtime, boots, patience));
  return {};
}

Result<> check_all_answer(const Cluster& cluster) {
  const std::unique_ptr<Runtime> runtime = HELIO_TRY(Runtime::create(cluster));
  HELIO_TRY(boots_of_needed(cluster, *runtime, all_nodes_of(cluster)));
  return {};
}

Result<> restart_into(const Cluster& before, const Cluster& after, Duration patience) {
  const std::unique_ptr<Runtime> old_runtime = HELIO_TRY(Runtime::create(before));
  Survey running = status_survey(all_nodes_of(before));
  HELIO_TRY(old_runtime->run(running, [&] { return running.finished(); }));
  const ControllerStatus* best = best_status(*before.site, replicas_of(before), running);
  // What is drained need not come back.
  const std::set<NodeId> drained =
      best != nullptr ? drained_nodes(*before.site, best->drains) : std::set<NodeId>();
  Survey records;
  for (const NodeId id : running.answers() | std::views::keys) {
    if (!drained.contains(id)) records.ask(id, RecordRequest{.events = false});
  }
  HELIO_TRY(old_runtime->run(records, [&] { return records.finished(); }));
  Boots awaited = any_boot(after.working_nodes());
  for (auto& [id, boot] : awaited) {
    if (const auto* record = records.answer<Record>(id)) boot = record->incarnation;
  }
  HELIO_TRY(ask_to_restart(*old_runtime, all_nodes_of(before)));
  const std::unique_ptr<Runtime> runtime = HELIO_TRY(Runtime::create(after));
  HELIO_TRY(await_ready(after, *runtime, awaited, patience));
  return {};
}

Result<> rolling_restart(const Cluster& cluster, std::vector<NodeId> nodes, const RestartPatience& waits,
                         const std::function<void(NodeId, Duration)>& on_back) {
  const Duration patience = waits.ready;
  const std::unique_ptr<Runtime> runtime = HELIO_TRY(Runtime::create(cluster));
  HELIO_TRY(refuse_other_version(cluster, *runtime));
  // The cluster may never be ready until these have read their files again, so they go first. One that
  // carries traffic when its turn comes waits with the others.
  const Boots not_serving = HELIO_TRY(idle_switches(cluster, *runtime, nodes, patience));
  for (Boots::value_type idle : not_serving) {
    if (std::ranges::count(nodes, idle.first) == 0) continue;
    const Boots old_twins = HELIO_TRY(dark_twins(*runtime, nodes));
    if (waits.room) {
      const Boots dark = HELIO_TRY(dark_switches(*runtime, {idle.first}, /*only_twins=*/false));
      if (dark.empty()) continue;
      idle.second = dark.at(idle.first);
    }
    const Time asked_at = clock_now();
    const Boots back = HELIO_TRY(restart_switch(cluster, *runtime, idle, nodes, old_twins, waits));
    for (const NodeId id : back | std::views::keys) on_back(id, clock_now() - asked_at);
  }
  if (nodes.empty()) return {};
  // An emulated host is not ready beside a real ToR, so ToRs that are becoming real do not wait for each
  // other.
  const bool becoming_real =
      std::filesystem::exists(cluster.folder / kTorsFileName) && cluster.site->layout.emulated();
  Boots everyone = any_boot(cluster.working_nodes());
  if (becoming_real) std::erase_if(everyone, [](const auto& node) { return node.first.role == Role::kTor; });
  Boots ready = HELIO_TRY(await_ready(cluster, *runtime, everyone, patience));
  HELIO_TRY(put_leader_last(*runtime, nodes));
  while (!nodes.empty()) {
    const NodeId id = nodes.front();
    nodes.erase(nodes.begin());
    if (id.role == Role::kGateway) HELIO_TRY(await_all_routes(cluster, *runtime, everyone, patience));
    // Only the leader can say that a controller is no member.
    Boots restarted = id.role == Role::kController ? everyone : Boots();
    restarted[id] = ready.contains(id) ? ready.at(id)
                                       : HELIO_TRY(answers(cluster, *runtime, {id}, patience)).answered[id];
    if (id.role == Role::kController) HELIO_TRY(await_sound_disks(cluster, *runtime, patience));
    if (id.role == Role::kSwitch && waits.room)
      HELIO_TRY(await_spare(cluster, *runtime, SpineId(id.index), *waits.room));
    const Time asked_at = clock_now();
    Boots back{{id, restarted[id]}};
    if (id.role == Role::kSwitch) {
      const Boots old_twins = HELIO_TRY(dark_twins(*runtime, nodes));
      back = HELIO_TRY(restart_switch(cluster, *runtime, *back.begin(), nodes, old_twins, waits));
    } else {
      runtime->transport().ask_restart(id);
      HELIO_TRY(await_ready(cluster, *runtime, restarted, patience));
    }
    ready = HELIO_TRY(await_ready(cluster, *runtime, everyone, patience));
    // Switches give a host no circuits until its last process's lease has ended.
    if (id.role == Role::kTor) std::this_thread::sleep_for(cluster.site->fabric.control.lease_at_switch());
    for (const NodeId each : back | std::views::keys) on_back(each, clock_now() - asked_at);
  }
  return {};
}

}  // namespace heliostat
