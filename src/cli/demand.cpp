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
         .summary = "List the heaviest pairs of ToRs right now, with their circuits and drops",
         .options = {{"--top", &top_, "How many pairs, or racks"},
                     {"--tor", &tor_, "Only those from and to this ToR"},
                     {"--drops", &drops_, "List instead the racks that dropped most in 10 s"},
                     {"--at", &at_,
                      "With --drops, when those ended: -90s, -2h, 2027-01-08T20:30:00Z, or Unix time"}},
         .examples = {"heliostat demand", "heliostat demand --tor 17 --json",
                      "heliostat demand --drops --at -10m"}});
  }

  Result<> run() override {
    cluster_.dials_any_host = drops_;
    Cluster cluster = HELIO_TRY(cluster_.load());
    const DemandQuestion question =
        HELIO_TRY(DemandQuestion::of(cluster.site->fabric, top_, tor_, drops_, at_, date_now()));
    if (!cluster.token.empty()) {
      // Collectors and switches are shown the folder's key first, as they may not have heard of the token.
      // So they judge it only if no replica can.
      HELIO_TRY(check_not_revoked(cluster, Permission::kView, replicas_of(cluster)));
      HELIO_TRY(check_token_allows(cluster, Permission::kView));
      cluster.only_token = !kind_shown_to(cluster, replicas_of(cluster));
    }
    const Role asked_first = drops_ ? Role::kTor : Role::kCollector;
    const auto ask = [&](Survey& survey) -> Result<> {
      HELIO_TRY(conduct(cluster, survey));
      const auto refuses = [&](NodeId node) {
        return node.role == asked_first && survey.why_silent(node) == kRevoked;
      };
      if (cluster.only_token && std::ranges::any_of(survey.silent(), refuses))
        return failed("{}", why_turned_away(cluster));
      return {};
    };
    const Json view = HELIO_TRY(read_demand(*cluster.site, question, ask));
    fmt::print("{}", json_ ? to_text(view, -1) : demand_text(view));
    if (drops_) {
      if (view.at("drops").at("unheard_tors") < view.at("drops").at("tors")) return {};
      return failed("no ToR host answers for that time. A host forgets its drops when it restarts");
    }
    if (view.at("unheard_tors") == cluster.site->fabric.tors)
      return failed("no collector that answers hears any ToR. See `heliostat status`");
    return {};
  }

 private:
  std::int64_t top_ = DemandQuestion::kUsualPairs;
  std::optional<std::int64_t> tor_;
  bool drops_ = false;
  std::string at_;
};

const RegisterCommand<DemandCommand> kRegisteredDemand;

}  // namespace
}  // namespace heliostat
