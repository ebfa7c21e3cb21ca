#include "deploy/readiness.h"

#include "control/operator/health.h"
#include "drivers/tors_file.h"
#include "protocol/known_members.h"
#include "runtime/clients/operator_client.h"

namespace heliostat {
namespace {

class ReadinessProbe : public Node {
 public:
  explicit ReadinessProbe(const Boots& excluded) {
    for (const auto& [id, boot] : excluded) awaited_[id] = {.excluded = boot};
  }

  void receive(Time now, NodeId from, Message message, Outbox& /*out*/) override {
    const auto* record = std::get_if<Record>(&message);
    const auto found = awaited_.find(from);
    if (record == nullptr || found == awaited_.end()) return;
    found->second.ask_at = now + kPause;
    members_.take(*record);
    if (record->incarnation == found->second.excluded) return;
    answered_[from] = record->incarnation;
    if (!record->ready && !members_.leave_out(from)) return;
    ready_[from] = record->incarnation;
    if (from.role != Role::kController) awaited_.erase(found);  // A controller may yet tell of new members.
  }

  void disconnected(Time now, NodeId peer) override {
    if (const auto found = awaited_.find(peer); found != awaited_.end()) found->second.ask_at = now + kPause;
  }

  Time tick(Time now, Outbox& out) override {
    for (auto& [id, node] : awaited_) {
      if (now < node.ask_at) continue;
      out.send(id, RecordRequest{.events = false});
      node.ask_at = now + 1s;
    }
    return now + kPause;
  }

  [[nodiscard]] bool finished() const {
    return std::ranges::all_of(awaited_, [&](const auto& node) { return ready_.contains(node.first); });
  }
  [[nodiscard]] const Boots& answered() const { return answered_; }
  [[nodiscard]] const Boots& ready() const { return ready_; }

  [[nodiscard]] std::string laggards(const Transport& transport) const {
    constexpr std::size_t kMostNamed = 8;
    std::vector<std::string> names;
    std::size_t late = 0;
    for (const auto& [id, node] : awaited_) {
      if (ready_.contains(id) || ++late > kMostNamed) continue;
      const std::string trouble = transport.trouble(id);
      names.push_back(trouble.empty() ? id.name() : fmt::format("{} ({})", id.name(), trouble));
    }
    if (late > kMostNamed) names.push_back(fmt::format("{} more", late - kMostNamed));
    return fmt::to_string(fmt::join(names, ", "));
  }

 private:
  static constexpr Duration kPause = 50ms;

  struct Awaited {
    Incarnation excluded;
    Time ask_at;
  };

  std::map<NodeId, Awaited> awaited_;
  Boots answered_;
  Boots ready_;
  KnownMembers members_;
};

struct Answers {
  Boots answered;
  Boots ready;
};

// Waits only for each node's first answer.
Result<Answers> answers(Runtime& runtime, const std::vector<NodeId>& nodes, Duration patience) {
  ReadinessProbe probe(any_boot(nodes));
  const Time deadline = clock_now() + patience;
  HELIO_TRY(
      runtime.run(probe, [&] { return probe.answered().size() == nodes.size() || clock_now() >= deadline; }));
  if (probe.answered().size() < nodes.size())
    return failed("not ready after {} s: {}", patience / 1s, probe.laggards(runtime.transport()));
  return Answers{probe.answered(), probe.ready()};
}

// The switch agents among `nodes` that answer and do not serve, as for want of a device.
Result<Boots> idle_switches(Runtime& runtime, std::vector<NodeId> nodes, Duration patience) {
  std::erase_if(nodes, [](NodeId id) { return id.role != Role::kSwitch; });
  Answers found = HELIO_TRY(answers(runtime, nodes, patience));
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

}  // namespace

Boots any_boot(const std::vector<NodeId>& nodes) {
  Boots boots;
  for (const NodeId id : nodes) boots[id] = Incarnation();
  return boots;
}

Result<Boots> await_ready(Runtime& runtime, const Boots& excluded, Duration patience,
                          const std::function<Result<>()>& check) {
  ReadinessProbe probe(excluded);
  const Time deadline = clock_now() + patience;
  Result<> checked;
  HELIO_TRY(runtime.run(probe, [&] {
    if (check) checked = check();
    return probe.finished() || !checked || clock_now() >= deadline;
  }));
  HELIO_TRY(checked);
  if (runtime.stopped()) return failed("interrupted");
  if (!probe.finished())
    return failed("not ready after {} s: {}", patience / 1s, probe.laggards(runtime.transport()));
  return probe.ready();
}

Result<> restart_together(const Cluster& cluster, Duration patience,
                          const std::function<Result<>()>& change_files) {
  constexpr Duration kTimeToAnswer = 5s;
  const std::vector<NodeId> nodes = cluster.working_nodes();
  const std::unique_ptr<Runtime> old_runtime = HELIO_TRY(Runtime::create(cluster));
  if (const Result<Answers> found = answers(*old_runtime, nodes, kTimeToAnswer); !found)
    return failed("nothing was restarted, as some nodes are {}", found.error().message);
  HELIO_TRY(change_files());
  for (const NodeId id : nodes) old_runtime->transport().ask_restart(id);
  Survey farewell;  // Runs until the requests have left.
  for (const NodeId id : nodes) farewell.ask(id, RecordRequest{.events = false});
  HELIO_TRY(old_runtime->run(farewell, [&] { return farewell.finished(); }));
  Cluster changed = HELIO_TRY(load_cluster(cluster.folder));
  changed.token = cluster.token;
  const std::unique_ptr<Runtime> runtime = HELIO_TRY(Runtime::create(changed));
  HELIO_TRY(await_ready(*runtime, any_boot(nodes), patience));
  return {};
}

Result<> rolling_restart(const Cluster& cluster, std::vector<NodeId> nodes, Duration patience,
                         const std::function<void(NodeId, Duration)>& on_back) {
  const std::unique_ptr<Runtime> runtime = HELIO_TRY(Runtime::create(cluster));
  HELIO_TRY(refuse_other_version(cluster, *runtime));
  // These have no circuits to lose, and the cluster may never be ready until they have read their files
  // again.
  for (const auto& [id, boot] : HELIO_TRY(idle_switches(*runtime, nodes, patience))) {
    const Time asked_at = clock_now();
    runtime->transport().ask_restart(id);
    HELIO_TRY(await_ready(*runtime, {{id, boot}}, patience));
    std::erase(nodes, id);
    on_back(id, clock_now() - asked_at);
  }
  if (nodes.empty()) return {};
  // An emulated host is not ready beside a real ToR, so ToRs that are becoming real do not wait for each
  // other.
  const bool becoming_real =
      std::filesystem::exists(cluster.folder / kTorsFileName) && cluster.site->layout.first_switch == 0;
  Boots everyone = any_boot(cluster.working_nodes());
  if (becoming_real) std::erase_if(everyone, [](const auto& node) { return node.first.role == Role::kTor; });
  Boots ready = HELIO_TRY(await_ready(*runtime, everyone, patience));
  HELIO_TRY(put_leader_last(*runtime, nodes));
  for (const NodeId id : nodes) {
    // Only the leader can say that a controller is no member.
    Boots restarted = id.role == Role::kController ? everyone : Boots();
    restarted[id] =
        ready.contains(id) ? ready.at(id) : HELIO_TRY(answers(*runtime, {id}, patience)).answered[id];
    const Time asked_at = clock_now();
    runtime->transport().ask_restart(id);
    HELIO_TRY(await_ready(*runtime, restarted, patience));
    ready = HELIO_TRY(await_ready(*runtime, everyone, patience));
    on_back(id, clock_now() - asked_at);
  }
  return {};
}

}  // namespace heliostat
