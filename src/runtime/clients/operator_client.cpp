#include "runtime/clients/operator_client.h"

#include <xxhash.h>

#include "base/codec.h"
#include "control/operator/health.h"
#include "control/operator/operator_call.h"
#include "protocol/request_kinds.h"
#include "runtime/clients/revocation_probe.h"
#include "runtime/clients/token_permission.h"
#include "runtime/clients/version_probe.h"
#include "runtime/net/permissions.h"
#include "runtime/net/tls.h"

namespace heliostat {
namespace {

// The controller knows a repeat by its id alone. A different request under a used id must not pass for one,
// or it would be reported done without being carried out.
RequestId bound_to_content(const OperatorRequest& request, bool key_may_differ) {
  if (const auto* change = std::get_if<ChangeCredential>(&request.body); change != nullptr && key_may_differ)
    return bound_to_content({request.id, ChangeCredential{change->action, change->name, change->kind}},
                            false);
  std::string bytes = encode(request.id);
  // Only what 0.5.0 took in is taken in, so that a repeat is known across an upgrade.
  const auto kind = static_cast<std::uint32_t>(request.body.index());
  if (const auto* apply = std::get_if<ApplySchedule>(&request.body)) {
    Encoder out(bytes);
    out(kind, apply->schedule.staged, cereal::make_size_tag(apply->schedule.steps.size()));
    for (const ScheduleStep& step : apply->schedule.steps) {
      out(step.at, step.stage);
      for (const SpineId spine : step.only_named) out(spine);
    }
    out(apply->start, apply->pause_planning);
  } else if (const auto* fabric = std::get_if<ApplyFabric>(&request.body)) {
    bytes += encode(kind) + encode(fabric->settings);
  } else {
    bytes += encode(request.body);
    const auto* restore = std::get_if<Restore>(&request.body);
    if (restore != nullptr && !restore->old_tokens)
      bytes.resize(bytes.size() - (restore->other_cluster ? 1 : 2));
  }
  return RequestId(XXH3_64bits(bytes.data(), bytes.size()) | 1U);
}

// What was filled in from the fabric's present size is no part of a request: its repeat may follow a growth.
std::optional<OperatorRequest> without_filling(const OperatorRequest& request) {
  if (const auto* fabric = std::get_if<ApplyFabric>(&request.body); fabric != nullptr && fabric->keeps_size) {
    ApplyFabric bare = *fabric;
    std::erase_if(bare.settings, [](const Setting& setting) { return setting.name == "tors"; });
    return OperatorRequest{request.id, std::move(bare)};
  }
  const auto* apply = std::get_if<ApplySchedule>(&request.body);
  if (apply == nullptr || !apply->whole_wiring) return std::nullopt;
  ApplySchedule bare = *apply;
  for (ScheduleStep& step : bare.schedule.steps) {
    std::set<SpineId> spines;
    for (const Change& change : step.stage.changes) spines.insert(change.spine);
    step.only_named.assign(spines.begin(), spines.end());
    std::erase_if(step.stage.changes, [](const Change& change) { return change.dst == kNoTor; });
  }
  return OperatorRequest{request.id, std::move(bare)};
}

Result<OperatorReply> await_reply(Runtime& runtime, OperatorCall& call, const std::stop_token& abandoned) {
  const std::stop_callback abandon(abandoned, [&] { runtime.stop(); });
  HELIO_TRY(runtime.run(call, [&] { return call.result().has_value(); }));
  return call.result().value_or(
      OperatorReply{.outcome = Outcome::kUnknown, .text = "the call was abandoned"});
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
  OperatorRequest request{id, std::move(body), options.by, options.force};
  const std::optional<OperatorRequest> bare = without_filling(request);
  const RequestId as_filled = bound_to_content(request, options.key_may_differ);
  request.id = bare ? bound_to_content(*bare, false) : as_filled;
  const Permission needed = permission_for(request);
  const bool may_repeat = options.request_id && !options.id_is_new && !only_reads(request);
  OperatorCall call(replicas_of(cluster), std::move(request), timeout, may_repeat);
  call.set_leaderless_for(options.leaderless);
  if (bare) call.set_former_id(as_filled);

  std::unique_ptr<Runtime> runtime =
      HELIO_TRY(options.idle != nullptr ? options.idle->take() : Runtime::create(cluster, needed));
  OperatorReply reply = HELIO_TRY(await_reply(*runtime, call, options.abandoned));
  if (call.found_no_leader() && options.idle != nullptr) options.idle->note_no_leader();
  if (reply.outcome == Outcome::kRefused || (reply.outcome == Outcome::kUnknown && may_repeat)) {
    const auto turned_away = [&](NodeId replica) {
      return runtime->transport().trouble(replica) == kRevoked;
    };
    if (std::ranges::any_of(replicas_of(cluster), turned_away)) {
      reply.text = why_turned_away(cluster);
      reply.reason = Reason::kCredential;
    }
    for (const NodeId replica : replicas_of(cluster)) {
      if (runtime->transport().trouble(replica) == kExpired)
        reply.text += fmt::format(" ({}: {})", replica.name(), kExpired);
    }
    if (const OtherVersion other = find_other_version(cluster, runtime->transport(), replicas_of(cluster));
        !other.nodes.empty())
      reply.text += ". Of the replicas, " + other_version_advice(other.nodes.size(), other.release);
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
