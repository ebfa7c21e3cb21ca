#include "cli/operator_command.h"
#include "control/operator/drop_view.h"
#include "control/operator/requests.h"
#include "runtime/clients/cluster_survey.h"

namespace heliostat {
namespace {

class ExplainPair final : public OperatorCommand {
 public:
  Usage usage() override {
    return reading(
        {.words = "explain",
         .summary = "Say why a pair of ToRs has or lacks a circuit now, or what it had earlier",
         .options = {{"SRC", &src_, "Sending ToR", true},
                     {"DST", &dst_, "Receiving ToR", true},
                     {"--at", &at_, "A time in the past: -90s, -2h, 2027-01-08T20:30:00Z, or Unix time"}},
         .examples = {"heliostat explain 3 17", "heliostat explain 3 17 --at -10m"}});
  }

  Result<> run() override {
    const Cluster cluster = HELIO_TRY(cluster_.load());
    const Explain pair = HELIO_TRY(explain_request(cluster.site->fabric, src_, dst_, at_, date_now()));
    const OperatorReply reply = HELIO_TRY(call_controller(cluster, pair, call_));
    if (reply.outcome != Outcome::kDone) return present(reply, "");
    nlohmann::ordered_json outcome = outcome_json(reply);
    add_pair_drops(
        *cluster.site, pair, date_now(), [&](Survey& survey) { return conduct_among_hosts(cluster, survey); },
        outcome);
    fmt::print("{}\n", json_ ? outcome.dump() : outcome.at("text").get<std::string>());
    return {};
  }

 private:
  std::int64_t src_ = 0;
  std::int64_t dst_ = 0;
  std::string at_;
};

const RegisterCommand<ExplainPair> kRegisteredExplainPair;

}  // namespace
}  // namespace heliostat
