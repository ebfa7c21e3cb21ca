#include "cli/operator_command.h"

#include "control/dry_run/dry_run_view.h"
#include "control/operator/operator_call.h"
#include "deploy/new_mark.h"
#include "deploy/seen_log.h"
#include "emulation/link_model/steady_losses.h"

namespace heliostat {

OperatorCommand::OperatorCommand() {
  call_.on_committed = [this](const LogMark& mark) {
    if (const auto folder = find_cluster_folder(cluster_.path)) note_seen(*folder, mark);
  };
}

Usage OperatorCommand::reading(Usage usage) {
  cluster_.dials_any_host = false;
  usage.options.push_back(cluster_.option());
  usage.options.push_back(cluster_.token_option());
  usage.options.push_back({"--json", &json_, "Print JSON"});
  return usage;
}

Usage OperatorCommand::changing(Usage usage) {
  return changing(std::move(usage), &call_.timeout_s, "Seconds to wait, beyond a schedule's own length");
}

Usage OperatorCommand::changing(Usage usage, Option::Target timeout, std::string timeout_help) {
  usage.options.push_back({.name = "--timeout",
                           .target = timeout,
                           .help = std::move(timeout_help),
                           .range = {{CallOptions::kLeastTimeoutSeconds, CallOptions::kMostTimeoutSeconds}}});
  usage.options.push_back(
      {.name = "--request-id",
       .target = &call_.request_id,
       .help = "Names the request, so that a repeat takes effect once only; without it, a random one",
       .range = {{1, CallOptions::kMostRequestId}}});
  usage = reading(std::move(usage));
  cluster_.dials_any_host = true;
  return usage;
}

Usage OperatorCommand::forceable(Usage usage) {
  usage.options.push_back({"--force", &call_.force,
                           "Make changes that have been blocked for a second, even if traffic is dropped"});
  return changing(std::move(usage));
}

Usage OperatorCommand::with_dry_run(Usage usage) {
  usage.options.push_back(
      {"--dry-run", &dry_run_, "Change nothing, but say what would go dark, be blocked and be dropped"});
  return forceable(std::move(usage));
}

Result<> OperatorCommand::change(const Cluster& cluster, Body body, std::string_view done) const {
  if (dry_run_) {
    OperatorReply shown = HELIO_TRY(call_controller(cluster, ShowSituation{}, call_));
    const DryAnswer answer = answer_dry_run(*cluster.site, std::move(shown),
                                            {.body = std::move(body), .force = call_.force}, steady_losses);
    if (json_) fmt::print("{}\n", answer.json().dump());
    if (!json_ && answer.result) fmt::print("{}\n", dry_run_text(*answer.result));
    return check_outcome(answer.reply);
  }
  return present(HELIO_TRY(call(cluster, std::move(body))), done);
}

Result<OperatorReply> OperatorCommand::call(const Cluster& cluster, Body body) const {
  OperatorReply reply = HELIO_TRY(call_controller(cluster, std::move(body), call_));
  if (reply.outcome == Outcome::kDone) unmark_new(cluster);
  return reply;
}

Result<> OperatorCommand::present(const OperatorReply& reply, std::string_view done) const {
  if (json_) fmt::print("{}\n", outcome_json(reply).dump());
  HELIO_TRY(check_outcome(reply));
  if (json_) return {};
  fmt::print("{}\n", done);
  if (!reply.text.empty()) fmt::print("Note: {}.\n", reply.text);
  return {};
}

Result<ReplicaId> OperatorCommand::replica_id(const Cluster& cluster, std::int64_t number) {
  const std::size_t places = cluster.count(Role::kController);
  if (number < 0 || std::cmp_greater_equal(number, places)) {
    return bad_input("the cluster file has no controller {}: they run from 0 to {}", number, places - 1);
  }
  return ReplicaId(number);
}

}  // namespace heliostat
