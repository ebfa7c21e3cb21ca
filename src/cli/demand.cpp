#include "cli/operator_command.h"
#include "control/operator/demand_json.h"
#include "formats/text/json_text.h"
#include "runtime/clients/revocation_probe.h"
#include "runtime/clients/token_permission.h"
#include "runtime/net/tls.h"

namespace heliostat {
namespace {

class DemandCommand final : public OperatorCommand {
 public:
  Usage usage() override {
    return reading(
        {.words = "demand",
         .summary = "List the heaviest pairs of ToRs right now, with their circuits",
         .options = {{"--top", &top_, "How many pairs"}, {"--tor", &tor_, "Only those from and to this ToR"}},
         .examples = {"heliostat demand", "heliostat demand --tor 17 --json"}});
  }

  Result<> run() override {
    Cluster cluster = HELIO_TRY(cluster_.load());
    const DemandQuestion question = HELIO_TRY(DemandQuestion::of(cluster.site->fabric, top_, tor_));
    if (!cluster.token.empty()) {
      // Collectors and switches are shown the folder's key first, as they may not have heard of the token.
      // So they judge it only if no replica can.
      HELIO_TRY(check_not_revoked(cluster, Permission::kView, replicas_of(cluster)));
      HELIO_TRY(check_token_allows(cluster, Permission::kView));
      cluster.only_token = !kind_shown_to(cluster, replicas_of(cluster));
    }
    Survey survey = demand_survey(*cluster.site);
    HELIO_TRY(conduct(cluster, survey));
    const auto refuses = [&](NodeId node) {
      return node.role == Role::kCollector && survey.why_silent(node) == kRevoked;
    };
    if (cluster.only_token && std::ranges::any_of(survey.silent(), refuses))
      return failed("{}", why_turned_away(cluster));
    const Json view = demand_json(*cluster.site, survey, question);
    fmt::print("{}", json_ ? to_text(view, -1) : demand_text(view));
    if (view.at("unheard_tors") == cluster.site->fabric.tors)
      return failed("no collector that answers hears any ToR. See `heliostat status`");
    return {};
  }

 private:
  std::int64_t top_ = DemandQuestion::kUsualPairs;
  std::optional<std::int64_t> tor_;
};

const RegisterCommand<DemandCommand> kRegisteredDemand;

}  // namespace
}  // namespace heliostat
