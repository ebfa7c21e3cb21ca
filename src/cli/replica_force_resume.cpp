#include <thread>

#include "cli/operator_command.h"
#include "deploy/spare_marks.h"

namespace heliostat {
namespace {

// The switches fence off the replicas that were given up, but a switch that restarts forgets to.
void warn_of_their_return(const Cluster& cluster, const std::vector<ReplicaId>& gone) {
  for (const ReplicaId replica : gone) {
    fmt::print(
        stderr,
        "note: make sure that controller {} is stopped. Before it starts again, copy {} to {} or "
        "empty its data folder. The switches refuse a second leader that it helps to elect, but not if "
        "most of them restart out of reach of this one\n",
        replica, (cluster.folder / Cluster::kFileName).string(),
        cluster.find(node_of(replica))->address.host);
  }
}

Result<OperatorReply> ask_every_replica(const Cluster& cluster, const ForceResume& request) {
  Survey survey;
  for (const NodeId replica : replicas_of(cluster)) survey.ask(replica, OperatorRequest{.body = request});
  HELIO_TRY(conduct(cluster, survey));

  OperatorReply outcome{.outcome = Outcome::kRefused, .text = "no controller replica answers"};
  for (const NodeId replica : replicas_of(cluster)) {
    const auto* reply = survey.answer<OperatorReply>(replica);
    if (reply != nullptr && outcome.outcome != Outcome::kDone) outcome = *reply;
  }
  return outcome;
}

class ReplicaForceResume final : public OperatorCommand {
 public:
  Usage usage() override {
    return reading(
        {.words = "replica force-resume",
         .summary = "Elect a leader without replicas that are gone for good. Switch those off first. May "
                    "lose committed schedules",
         .options =
             {{"GONE", &gone_,
               "The numbers of the controllers that will never come back; none to accept damaged disks"}},
         .examples = {"heliostat replica force-resume 3 4"}});
  }

  Result<> run() override {
    const Cluster cluster = HELIO_TRY(cluster_.load());
    ForceResume request;
    for (const std::int64_t number : gone_) request.gone.push_back(HELIO_TRY(replica_id(cluster, number)));
    // A replica that has just died counts as heard for a few election timeouts.
    const Duration patience =
        std::min<Duration>(1s + 8 * cluster.site->fabric.consensus.election_timeout, 10s);
    const Time deadline = clock_now() + patience;
    OperatorReply outcome = HELIO_TRY(ask_every_replica(cluster, request));
    while (outcome.outcome != Outcome::kDone && !request.gone.empty() && clock_now() < deadline) {
      std::this_thread::sleep_for(100ms);
      outcome = HELIO_TRY(ask_every_replica(cluster, request));
    }
    HELIO_TRY(present(
        outcome, "The remaining replicas may now elect a leader; `heliostat status` shows when they have."));
    for (const ReplicaId replica : request.gone) note_spare(cluster, replica, true);
    if (!request.gone.empty()) warn_of_their_return(cluster, request.gone);
    return {};
  }

 private:
  std::vector<std::int64_t> gone_;
};

const RegisterCommand<ReplicaForceResume> kRegisteredReplicaForceResume;

}  // namespace
}  // namespace heliostat
