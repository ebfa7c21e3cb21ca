#include <algorithm>

#include "cli/operator_command.h"
#include "control/operator/views.h"
#include "deploy/new_mark.h"
#include "deploy/seen_log.h"
#include "runtime/clients/cluster_survey.h"
#include "runtime/clients/member_key.h"
#include "runtime/clients/revocation_probe.h"
#include "runtime/net/tls.h"

namespace heliostat {
namespace {

// Fails if no replica has answered, and one would not take the credential.
Result<> check_let_in(const Cluster& cluster, const Survey& survey) {
  const std::vector<NodeId> replicas = replicas_of(cluster);
  const auto answered = [&](NodeId id) { return survey.answer<OperatorReply>(id) != nullptr; };
  const auto refusing =
      std::ranges::count_if(replicas, [&](NodeId id) { return survey.why_silent(id) == kRevoked; });
  if (refusing == 0 || std::ranges::any_of(replicas, answered)) return {};
  const auto remark = remark_if_few_refuse(cluster, refusing);
  return failed("{}{}", remark ? "no controller replica answers" + *remark : why_turned_away(cluster),
                cluster.token.empty() ? "" : ". If the replicas have lost their disks, name no token");
}

// A replica whose keyring is damaged takes no client's credential until there is a leader.
bool hides_a_replica(const Cluster& cluster, const Survey& survey) {
  const std::vector<NodeId> replicas = replicas_of(cluster);
  const auto leads = [&](NodeId id) {
    const auto* reply = survey.answer<OperatorReply>(id);
    return reply != nullptr && reply->status && reply->status->leading;
  };
  return std::ranges::none_of(replicas, leads) &&
         std::ranges::any_of(replicas, [&](NodeId id) { return survey.why_silent(id) == kRevoked; });
}

class Status final : public OperatorCommand {
 public:
  Usage usage() override {
    return reading({.words = "status",
                    .summary = "Show a cluster's leader and health, and name missing, stale and slow nodes",
                    .options = {{"--check", &check_, "Exit with status 1 unless the cluster is healthy"}},
                    .examples = {"heliostat status", "heliostat status --json --check"}});
  }

  Result<> run() override {
    const Cluster cluster = HELIO_TRY(cluster_.load());
    // It fails at once if the folder's own credentials were revoked, and their files deleted.
    Result<Survey> asked = survey_cluster(cluster);
    const bool shut_out = !asked || hides_a_replica(cluster, *asked);
    if (const auto member = shut_out ? as_member_to_read(cluster) : std::nullopt)
      asked = survey_cluster(*member);
    const Survey survey = HELIO_TRY(std::move(asked));
    const auto status = status_json(*cluster.site, all_nodes_of(cluster), survey, machines_of(cluster));
    if (const auto& leader = status.at("leader"); !leader.is_null()) {
      unmark_new(cluster);
      note_seen(cluster.folder,
                survey.answer<OperatorReply>({Role::kController, leader.get<std::uint32_t>()})->committed);
    }
    fmt::print("{}", json_ ? status.dump(2) + "\n" : status_text(status));
    HELIO_TRY(check_let_in(cluster, survey));
    if (status.at("replicas").empty()) {
      return failed("{}", status.at("other_version").is_null() ? "no controller replica answers"
                                                               : "the cluster runs another version");
    }
    // Someone believes that a token has ended, so this cannot wait until they give --check.
    if (const auto& files = status.at("ignored_token_files"); !files.empty()) {
      return failed(
          "the new token in {0}.token has no effect. Run `heliostat credential rotate {0} --out FILE`",
          files.begin().key());
    }
    if (check_ && status.at("healthy") == false) return failed("the cluster is not healthy");
    return {};
  }

 private:
  bool check_ = false;
};

const RegisterCommand<Status> kRegisteredStatus;

}  // namespace
}  // namespace heliostat
