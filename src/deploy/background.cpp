#include "deploy/background.h"

#include <fcntl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <set>
#include <thread>

#include "control/operator/forced_resume.h"
#include "deploy/new_mark.h"
#include "deploy/placement.h"
#include "deploy/readiness.h"
#include "deploy/spare_questions.h"
#include "deploy/supervisor.h"
#include "runtime/clients/member_key.h"
#include "runtime/clients/operator_client.h"
#include "runtime/net/tls.h"
#include "runtime/system/log.h"

namespace heliostat {
namespace {

constexpr Duration kPatience = 120s;
constexpr Duration kAskEvery = 2s;

// Keeps none of the caller's files open: a script may be waiting for one of them to close.
Result<> detach_and_supervise(const Cluster& cluster, bool revive, int log) {
  if (setsid() < 0 || chdir("/") != 0 || dup2(log, STDOUT_FILENO) < 0 || dup2(log, STDERR_FILENO) < 0 ||
      dup2(open("/dev/null", O_RDONLY), STDIN_FILENO) < 0) {
    return system_failure("detach", "the supervisor");
  }
  closefrom(STDERR_FILENO + 1);
  // Held throughout, so that no outgoing connection is given the port of a node that is restarting.
  const std::vector<ReservedPort> ports = HELIO_TRY(reserve_again(cluster));
  const std::filesystem::path state = default_state_folder(cluster);
  SupervisorOptions options{.state_folder = state,
                            .revive = revive,
                            .log = state / kNodesLogName,
                            .arguments = {"cluster", "serve", "--all-hosts", "--cluster", cluster.folder}};
  if (!revive) options.arguments.emplace_back("--no-restart");
  for (const ReservedPort& port : ports) options.kept_descriptors.push_back(port.holder.get());
  return supervise(cluster, options);
}

// Follows the nodes' log from its present end, for the errors with which they exit.
class ExitWatch {
 public:
  ExitWatch(const std::filesystem::path& path, bool revive) : log_(path, std::ios::ate), revive_(revive) {}

  // Fails once a node has exited and will stay down, or has exited twice for the same reason.
  Result<> check() {
    constexpr std::string_view kErrorPrefix = "heliostat: ";  // As main() writes it.
    log_.clear();
    for (std::string line; std::getline(log_, line);) {
      if (!line.starts_with(kErrorPrefix)) continue;
      if (!revive_ || !seen_.insert(line).second) return failed("{}", line.substr(kErrorPrefix.size()));
    }
    return {};
  }

 private:
  std::ifstream log_;
  bool revive_;
  std::set<std::string> seen_;
};

// The supervisor starts a spare that it has called before only if that may still be a voter.
ReplicaSet spares_still_needed(const Cluster& cluster) {
  ReplicaSet spares = called_spares(cluster.folder);
  for (const ReplicaId id : spares.ids()) {
    const Member* member = cluster.find(node_of(id));
    const Result<std::unique_ptr<Runtime>> runtime = Runtime::create(cluster, Permission::kView);
    if (member == nullptr || !runtime) continue;
    SpareQuestions questions(cluster.site->fabric, replicas_of(cluster), member->id, member->address.host,
                             true);
    const Duration deadline = (*runtime)->time_listened() + SpareQuestions::kRound;
    std::ignore = (*runtime)->run(questions, [&] { return (*runtime)->time_listened() >= deadline; });
    if (questions.was_removed()) spares = spares - ReplicaSet::of(id);
  }
  return spares;
}

// What the replicas ask of an operator before they can go on. Empty if nothing. Fails if they need another
// fabric file, and so a new start.
Result<std::string> call_for_operator(const Cluster& cluster) {
  Survey survey(500ms);
  for (const ReplicaId id : cluster.started_controllers().ids())
    survey.ask(node_of(id), OperatorRequest{.body = ShowStatus{}});
  if (!conduct(cluster, survey)) return "";
  const std::vector<NodeId> replicas = replicas_of(cluster);
  for (const NodeId replica : replicas) {
    const auto* reply = survey.answer<OperatorReply>(replica);
    if (reply != nullptr && reply->status && reply->status->misfit)
      return failed("{}: {}", replica.name(), reply->status->refusal);
  }
  if (!survey.silent().empty()) return "";
  const ReplicaSet coming = cluster.started_controllers() | spares_still_needed(cluster);
  const std::string why = why_resume_is_needed(replicas, coming, survey);
  if (why.empty()) return "";
  Survey everyone(500ms);
  ask_before_resume(*cluster.site, replicas, everyone, neighbours_of_controllers(cluster));
  return conduct(cluster, everyone) ? with_warnings(why, *cluster.site, replicas, everyone) : why;
}

// The others may need a moment to elect a leader.
bool comes_to_serve(const Cluster& cluster) {
  constexpr Duration kTimeToElect = 5s;
  const Cluster as_member = with_accepted_member_key(cluster).value_or(cluster);
  const std::vector<NodeId> replicas = replicas_of(cluster);
  for (const Time deadline = clock_now() + kTimeToElect; clock_now() < deadline;) {
    Survey survey = status_survey(replicas);
    if (!conduct(as_member, survey)) return false;
    for (const NodeId replica : replicas) {
      const auto* reply = survey.answer<OperatorReply>(replica);
      if (reply != nullptr && reply->status && reply->status->leading && reply->status->refusal.empty())
        return true;
    }
    std::this_thread::sleep_for(100ms);
  }
  return false;
}

// Why a wait has ended early.
struct WaitCutShort {
  std::string stuck;  // Why the cluster runs but will not get ready by itself.
  bool interrupted = false;
  std::optional<NodeId> better_key;  // A replica has refused the one that was shown.
};

Result<> await_cluster(const Cluster& cluster, const Cluster& as_member, pid_t supervisor, ExitWatch& exits,
                       WaitCutShort& cut) {
  const std::unique_ptr<Runtime> runtime = HELIO_TRY(Runtime::create(as_member, Permission::kView));
  runtime->stop_on_interrupt();
  Time ask_at = clock_now() + kAskEvery;
  std::string last_call;
  const auto turns_it_away = [&](NodeId replica) {
    return runtime->transport().trouble(replica) == kRevoked;
  };
  const auto give_leave = needs_leave_to_found(cluster) ? attend_founding(cluster) : nullptr;
  const auto all_live = [&]() -> Result<> {
    HELIO_TRY(exits.check());
    if (give_leave) HELIO_TRY(give_leave());
    if (clock_now() >= ask_at) {
      // Only replicas that have started can say that this key is revoked too.
      if (std::ranges::any_of(replicas_of(cluster), turns_it_away)) {
        const std::optional<NodeId> key = with_accepted_member_key(cluster).value_or(cluster).serving;
        if (key != as_member.serving) {
          cut.better_key = key;
          return failed("{}", kRevoked);
        }
      }
      const std::string call = HELIO_TRY(call_for_operator(as_member));
      if (std::exchange(last_call, call) == call && !call.empty()) return failed("{}", cut.stuck = call);
      ask_at = clock_now() + kAskEvery;
    }
    siginfo_t ended{};
    waitid(P_PID, static_cast<id_t>(supervisor), &ended, WEXITED | WNOHANG | WNOWAIT);
    return ended.si_pid == 0 ? Result<>() : failed("the supervisor has stopped");
  };
  const Result<Boots> ready =
      await_ready(as_member, *runtime, any_boot(cluster.working_nodes()), kPatience, all_live);
  cut.interrupted = runtime->stopped();
  HELIO_TRY(ready);
  return {};
}

}  // namespace

Result<> start_in_background(const Cluster& cluster, bool revive) {
  if (const std::optional<pid_t> running = find_supervisor(cluster.folder))
    return failed("{}: is already up, under process {}", cluster.folder.string(), *running);
  HELIO_TRY(reserve_again(cluster));  // Here, where the user sees why it fails.
  const std::filesystem::path log_path = cluster.folder / kNodesLogName;
  const Descriptor log = HELIO_TRY(open_file(log_path, O_WRONLY | O_CREAT | O_APPEND, kPublicFile));
  ExitWatch exits(log_path, revive);
  const bool first_start = is_marked_new(cluster);
  const pid_t supervisor = fork();
  if (supervisor < 0) return system_failure("start", "the supervisor");
  if (supervisor == 0) {
    const Result<> outcome = detach_and_supervise(cluster, revive, log.get());
    if (!outcome) log_line("supervisor", outcome.error().message);
    flush_log();
    _exit(outcome ? 0 : 1);
  }
  // Every other credential in the folder may have been revoked.
  Cluster as_member = with_member_key(cluster).value_or(cluster);
  WaitCutShort cut;
  Result<> ready = await_cluster(cluster, as_member, supervisor, exits, cut);
  for (std::size_t tries = 1; cut.better_key && !cut.interrupted && tries < kMaxReplicas; ++tries) {
    as_member.serving = std::exchange(cut.better_key, std::nullopt);
    ready = await_cluster(cluster, as_member, supervisor, exits, cut);
  }
  if (ready) {
    unmark_new(cluster);
    return {};
  }
  if (!cut.stuck.empty())
    return failed("the processes are left running, but take no schedules: {}", cut.stuck);
  if (!first_start && !cut.interrupted && comes_to_serve(cluster)) {
    return failed("the cluster is left running, and takes schedules, but is not whole: {}; see {}",
                  ready.error().message, log_path.string());
  }
  kill(supervisor, SIGTERM);
  TEMP_FAILURE_RETRY(waitpid(supervisor, nullptr, 0));
  return failed("{}; see {}", ready.error().message, log_path.string());
}

}  // namespace heliostat
