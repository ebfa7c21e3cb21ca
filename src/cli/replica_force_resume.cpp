#include <thread>

#include "cli/operator_command.h"
#include "control/operator/forced_resume.h"
#include "deploy/new_mark.h"
#include "deploy/spare_marks.h"
#include "runtime/clients/member_key.h"
#include "runtime/net/permissions.h"

namespace heliostat {
namespace {

void warn_of_their_return(const Cluster& cluster, const std::vector<ReplicaId>& gone) {
  for (const ReplicaId replica : gone) {
    fmt::print(stderr,
               "note: make sure that controller {} is stopped. Before it starts again, copy {} to {} or "
               "empty its data folder\n",
               replica, (cluster.folder / Cluster::kFileName).string(),
               cluster.find(node_of(replica))->address.host);
  }
}

// Asks the other processes on the machine of each silent spare whether they see a log beyond `best`.
Result<ReplicaSet> spares_with_later_logs(const Cluster& cluster, const Survey& first, LogPosition best) {
  const std::vector<NodeId> silent = first.silent();
  ReplicaSet spares;
  std::set<std::string> hosts;
  for (const NodeId id : silent) {
    if (!cluster.find(id)->spare) continue;
    spares.add(ReplicaId(id.index));
    hosts.insert(cluster.find(id)->address.host);
  }
  Survey second;
  for (const NodeId id : all_nodes_of(cluster)) {
    if (hosts.contains(cluster.find(id)->address.host) && std::ranges::count(silent, id) == 0)
      second.ask(id, RecordRequest{.logs_of = spares, .logs_after = best});
  }
  HELIO_TRY(conduct(cluster, second));
  ReplicaSet found;
  for (const NodeId id : all_nodes_of(cluster)) {
    if (const auto* record = second.answer<Record>(id)) found = found | record->later_logs;
  }
  return found;
}

// The resume is not done before the switches would refuse the replicas that it gives up.
Result<OperatorReply> await_switches(const Cluster& cluster, const PlannedResume& plan, OperatorReply done) {
  const Time deadline = clock_now() + 10s + 8 * cluster.site->fabric.consensus.election_timeout;
  std::size_t told = 0;
  while (told < plan.switches_to_tell && clock_now() < deadline) {
    std::this_thread::sleep_for(20ms);
    Survey switches;
    ask_switches(*cluster.site, switches);
    HELIO_TRY(conduct(cluster, switches));
    told = switches_told(plan, switches);
  }
  if (told >= plan.switches_to_tell) return done;
  return OperatorReply{
      .outcome = Outcome::kUnknown,
      .text = fmt::format(
          "the resume has begun, but only {} demand-aware switches have stored it, and it takes {} "
          "to shut out the replicas that you gave up. Keep those switched off, and see "
          "`heliostat status`",
          told, plan.switches_to_tell)};
}

Result<OperatorReply> try_to_resume(const Cluster& folder, const GivenUp& gone) {
  const Cluster cluster = HELIO_TRY(with_accepted_member_key(folder));
  const std::vector<NodeId> replicas = replicas_of(cluster);
  Survey everyone;
  ask_before_resume(*cluster.site, replicas, everyone, neighbours_of_controllers(cluster));
  HELIO_TRY(conduct(cluster, everyone));
  const ReplicaSet later = HELIO_TRY(
      spares_with_later_logs(cluster, everyone, end_of_best_log(*cluster.site, replicas, everyone)));
  const Result<PlannedResume> plan =
      plan_resume(*cluster.site, replicas, cluster.started_controllers(), gone, everyone, later);
  if (!plan) return OperatorReply{.outcome = Outcome::kRefused, .text = plan.error().message};

  Survey order;
  order.ask(plan->replica,
            OperatorRequest{.body = plan->request, .by = HELIO_TRY(operator_behind(folder, plan->replica))});
  HELIO_TRY(conduct(cluster, order));
  const auto* answer = order.answer<OperatorReply>(plan->replica);
  if (answer == nullptr)
    return OperatorReply{.outcome = Outcome::kUnknown,
                         .text = plan->replica.name() + " has stopped answering"};
  OperatorReply reply = *answer;
  if (reply.text == kRequesterRevoked) reply.text += ". Name an operator's token with --token-file";
  return reply.outcome == Outcome::kDone ? await_switches(cluster, *plan, std::move(reply)) : reply;
}

class ReplicaForceResume final : public OperatorCommand {
 public:
  Usage usage() override {
    return reading(
        {.words = "replica force-resume",
         .summary = "Elect a leader without replicas that are gone for good. Switch those off first. May "
                    "lose committed schedules",
         .options = {{"GONE", &gone_,
                      "The numbers of the controllers that are switched off for good; none to accept "
                      "empty or damaged disks"},
                     {"--destroyed", &destroyed_,
                      "Their data folders will never run again. Needed if too few demand-aware "
                      "switches answer to shut them out"}},
         .examples = {"heliostat replica force-resume 3 4"}});
  }

  Result<> run() override {
    const Cluster cluster = HELIO_TRY(cluster_.load());
    std::vector<ReplicaId> gone;
    gone.reserve(gone_.size());
    for (const std::int64_t number : gone_) gone.push_back(HELIO_TRY(replica_id(cluster, number)));
    const GivenUp given_up{gone, destroyed_};
    // A replica that has just died counts as heard for a few election timeouts, and a busy one may miss a
    // question.
    const Duration patience =
        std::min<Duration>(1s + 8 * cluster.site->fabric.consensus.election_timeout, 10s);
    const Time deadline = clock_now() + patience;
    OperatorReply outcome = HELIO_TRY(try_to_resume(cluster, given_up));
    while (outcome.outcome == Outcome::kRefused && clock_now() < deadline) {
      std::this_thread::sleep_for(100ms);
      outcome = HELIO_TRY(try_to_resume(cluster, given_up));
    }
    HELIO_TRY(present(
        outcome, "The remaining replicas may now elect a leader; `heliostat status` shows when they have."));
    unmark_new(cluster);
    for (const ReplicaId replica : gone) note_spare(cluster, replica, true);
    if (!gone.empty()) warn_of_their_return(cluster, gone);
    return {};
  }

 private:
  std::vector<std::int64_t> gone_;
  bool destroyed_ = false;
};

const RegisterCommand<ReplicaForceResume> kRegisteredReplicaForceResume;

}  // namespace
}  // namespace heliostat
