#include "runtime/clients/operator_client.h"

#include "control/operator/health.h"
#include "control/operator/operator_call.h"
#include "protocol/request_kinds.h"
#include "runtime/clients/request_ids.h"
#include "runtime/clients/revocation_probe.h"
#include "runtime/clients/token_permission.h"
#include "runtime/clients/version_probe.h"
#include "runtime/net/permissions.h"
#include "runtime/net/tls.h"

namespace heliostat {
namespace {

Result<OperatorReply> await_reply(Runtime& runtime, OperatorCall& call, const CallOptions& options) {
  const std::stop_callback abandon(options.abandoned, [&] { runtime.stop(); });
  LogMark told;
  HELIO_TRY(runtime.run(call, [&] {
    if (std::exchange(told, call.mark()) != call.mark() && options.on_committed) options.on_committed(told);
    return call.result().has_value();
  }));
  return call.result().value_or(
      OperatorReply{.outcome = Outcome::kUnknown, .text = "the call was abandoned"});
}

void blame_credential(const Cluster& cluster, const Transport& transport, OperatorReply& reply) {
  const auto refusing = std::ranges::count_if(
      replicas_of(cluster), [&](NodeId replica) { return transport.trouble(replica) == kRevoked; });
  if (refusing == 0) return;
  if (const auto remark = remark_if_few_refuse(cluster, refusing)) {
    reply.text += *remark;
  } else {
    reply.text = why_turned_away(cluster);
    reply.reason = Reason::kCredential;
  }
}

// As around a growth, when the folder is ahead of the processes, or behind them.
void blame_size(const Cluster& cluster, const Transport& transport, OperatorReply& reply) {
  const std::vector<NodeId> replicas = replicas_of(cluster);
  const auto other = std::ranges::find_if(
      replicas, [&](NodeId replica) { return transport.trouble(replica) == kOtherProtocol; });
  if (other != replicas.end()) reply.text += fmt::format(" ({}: {})", other->name(), kOtherProtocol);
}

}  // namespace

std::vector<NodeId> replicas_of(const Cluster& cluster) {
  return first_replicas(cluster.count(Role::kController));
}

std::vector<NodeId> neighbours_of_controllers(const Cluster& cluster) {
  const std::vector<std::string> machines = cluster.replica_machines();
  std::vector<NodeId> nodes;
  for (const Member& member : cluster.members) {
    if (member.id.role != Role::kController && std::ranges::count(machines, member.address.host) > 0)
      nodes.push_back(member.id);
  }
  return nodes;
}

std::vector<NodeId> all_nodes_of(const Cluster& cluster) {
  std::vector<NodeId> nodes;
  std::ranges::transform(cluster.members, std::back_inserter(nodes), &Member::id);
  return nodes;
}

std::map<NodeId, std::string> machines_of(const Cluster& cluster) {
  std::map<NodeId, std::string> machines;
  for (const Member& member : cluster.members) machines[member.id] = cluster.present_address(member.id).host;
  return machines;
}

Result<OperatorReply> call_controller(const Cluster& cluster, decltype(OperatorRequest::body) body,
                                      const CallOptions& options) {
  auto timeout = std::chrono::duration_cast<Duration>(std::chrono::duration<double>(options.timeout_s));
  if (const auto* apply = std::get_if<ApplySchedule>(&body);
      apply != nullptr && !apply->schedule.steps.empty())
    timeout += apply->schedule.steps.back().at;
  if (const auto* apply = std::get_if<ApplySchedule>(&body); apply != nullptr && apply->start) {
    const Duration wait = *apply->start - date_now();
    if (wait > kMaxScheduleLength) return bad_input("a schedule can start at most 366 days from now");
    timeout += std::max<Duration>(wait, 0s);
  }
  const RequestId id(options.request_id.value_or(CallOptions::random_request_id()));
  OperatorRequest request{id, std::move(body), options.by, options.force, options.dry_run};
  RequestIds ids = ids_of(request, options.key_may_differ);
  // A dry run is no repeat of the request that has its id.
  if (options.dry_run) ids = {RequestId(fresh_incarnation().value)};
  request.id = ids.present;
  const Permission needed = permission_for(request);
  const bool may_repeat = options.request_id && !options.id_is_new && !only_reads(request);
  OperatorCall call(replicas_of(cluster), std::move(request), timeout, may_repeat);
  call.set_leaderless_for(options.leaderless);
  call.set_former_ids(std::move(ids.former));

  std::unique_ptr<Runtime> runtime =
      HELIO_TRY(options.idle != nullptr ? options.idle->take() : Runtime::create(cluster, needed));
  OperatorReply reply = HELIO_TRY(await_reply(*runtime, call, options));
  if (call.found_no_leader() && options.idle != nullptr) options.idle->note_no_leader();
  if (reply.outcome == Outcome::kRefused || (reply.outcome == Outcome::kUnknown && may_repeat)) {
    if (call.found_no_leader() || reply.outcome == Outcome::kUnknown)
      blame_credential(cluster, runtime->transport(), reply);
    for (const NodeId replica : replicas_of(cluster)) {
      if (runtime->transport().trouble(replica) == kExpired)
        reply.text += fmt::format(" ({}: {})", replica.name(), kExpired);
    }
    if (const OtherVersion other = find_other_version(cluster, runtime->transport(), replicas_of(cluster));
        !other.nodes.empty())
      reply.text += ". Of the replicas, " + other_version_advice(other.nodes.size(), other.release);
    else if (call.found_no_leader())
      blame_size(cluster, runtime->transport(), reply);
  }
  // Only a leader is sent the request, so without one nobody has said that it would never be taken.
  if (const Result<> allowed = check_token_allows(cluster, runtime->transport(), needed); !allowed)
    reply = {.outcome = Outcome::kInvalid, .text = allowed.error().message, .reason = Reason::kCredential};
  // Hanging up closes the leader's case, whose answer a repeat of the request would take for its own.
  const bool still_open = reply.outcome == Outcome::kUnknown || reply.outcome == Outcome::kCommitted;
  if (options.idle != nullptr && !still_open) options.idle->give_back(std::move(runtime));
  reply.id = id;
  return reply;
}

Result<> conduct(const Cluster& cluster, Survey& survey) {
  const bool only_reads = std::ranges::all_of(survey.unanswered(), [](const auto& question) {
    return permission_for(question.second) == Permission::kView;
  });
  const std::unique_ptr<Runtime> runtime =
      HELIO_TRY(Runtime::create(cluster, only_reads ? Permission::kView : Permission::kOperate));
  return conduct(cluster, survey, *runtime);
}

Result<> conduct(const Cluster& cluster, Survey& survey, Runtime& runtime) {
  HELIO_TRY(runtime.run(survey, [&] { return survey.finished(); }));
  HELIO_TRY(check_token_allows(cluster, runtime.transport(), Permission::kView));
  survey.explain_silence([&](NodeId node) { return runtime.transport().trouble(node); },
                         find_other_version(cluster, runtime.transport(), survey.silent()));
  for (const NodeId node : survey.silent()) {
    const std::string why = survey.why_silent(node);
    if (why == kOtherProtocol || why == kOtherAuthority || why == kRevoked) survey.note_running(node);
  }
  return {};
}

Result<WiringReading> read_wiring(const Cluster& cluster, const CallOptions& options) {
  WiringReading reading{HELIO_TRY(call_controller(cluster, ShowWiring{}, options))};
  if (reading.reply.outcome == Outcome::kInvalid) return bad_input("refused: {}", reading.reply.text);
  Survey survey;
  ask_for_optics(*cluster.site, survey);
  HELIO_TRY(conduct(cluster, survey));
  reading.wiring = wiring_json(*cluster.site, reading.reply, survey);
  return reading;
}

}  // namespace heliostat
