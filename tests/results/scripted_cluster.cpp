#include "results/scripted_cluster.h"

#include <unistd.h>

#include <fstream>

namespace heliostat {

ScriptedCluster::ScriptedCluster()
    : experiment{
          .fabric = site.fabric,
          .layout = site.layout,
          .trace = Trace::from_rows({{0s, 200ms, Bytes(1000), 2, TorId(0), TorId(1)}}, 8).value(),
          .out = std::filesystem::temp_directory_path() / fmt::format("heliostat-results-{}", getpid()),
          .controllers = first_replicas(5)} {
  const auto add = [&](Role role, std::uint32_t count) {
    for (std::uint32_t index = 0; index < count; ++index) {
      actors[{role, index}].record = {.incarnation = Incarnation(1), .ready = true, .term = Token(1)};
    }
  };
  add(Role::kController, 5);
  add(Role::kCollector, 2);
  add(Role::kSwitch, 4);
  add(Role::kTor, 2);
  replica(0).record.leading = true;
  host(0).record.host = host(1).record.host = HostRecord{};
}

ScriptedCluster::~ScriptedCluster() {
  experiment.folder.reset();
  std::error_code ignored;
  remove_all(experiment.out, ignored);
}

Result<Json> ScriptedCluster::perform(const std::function<void(Duration)>& script) {
  experiment.folder.reset();
  experiment.folder = HELIO_TRY(ResultsFolder::claim(experiment.out, ResultsFolder::Use::kRun, {}));
  const auto runner = HELIO_TRY(ExperimentRunner::create(site, experiment, *this, now));
  Outbox out;
  std::vector<Envelope> replies;
  for (; !runner->finished(); now += kStep) {
    if (start) script(now - *start);
    for (const Envelope& reply : std::exchange(replies, {}))
      runner->receive(now, reply.peer, reply.message, out);
    runner->tick(now, out);
    for (const Envelope& request : std::exchange(out.messages, {})) {
      if (const auto reply = answer(request))
        replies.insert(replies.end(), copies_of_reply(), {request.peer, *reply});
    }
  }
  return runner->conclude({{"extra", 7}}, 2);
}

std::optional<Message> ScriptedCluster::answer(const Envelope& request) {
  const Actor& actor = actors.at(request.peer);
  if (!actor.answers) return std::nullopt;
  if (const auto* command = std::get_if<OperatorRequest>(&request.message))
    return answer_operator(request.peer, *command);
  Record record = actor.record;
  record.as_of = now + actor.clock_ahead;
  const auto& poll = std::get<RecordRequest>(request.message);
  if (record.host && start && poll.feed == feed_starting_at(*start)) record.host->feed = actor.feed;
  actor.events.fill(poll, record);
  events_sent[request.peer.role] += record.events.size();
  return record;
}

void ScriptedCluster::carry(std::uint32_t index, Bytes bytes, bool own) {
  Actor& actor = host(index);
  actor.record.ledger.accepted += bytes;
  actor.record.ledger.delivered[Path::kCircuit] += bytes;
  if (!own) return;
  if (!actor.feed) actor.feed = FeedRecord{.trace_start = start.value_or(now) + actor.clock_ahead};
  actor.feed->accepted += bytes;
}

void ScriptedCluster::inject(FaultAction action, NodeId target) {
  injected.push_back(fmt::format("{} {} at {:.0f}", name_of(action), target.name(), in_ms(now - *start)));
  Actor& actor = actors.at(target);
  actor.answers = action != FaultAction::kKill && action != FaultAction::kPause;
  if (action != FaultAction::kRestart) return;
  actor = {{.incarnation = actor.record.incarnation.next(), .ready = true, .host = actor.record.host}};
}

std::string ScriptedCluster::read(std::string_view result_file) const {
  std::ifstream file(experiment.out / result_file);
  return {std::istreambuf_iterator<char>(file), {}};
}

}  // namespace heliostat
