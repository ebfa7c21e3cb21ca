#include "cli/operator_command.h"
#include "control/operator/requests.h"

namespace heliostat {
namespace {

class ExplainPair final : public OperatorCommand {
 public:
  Usage usage() override {
    return reading({.words = "explain",
                    .summary = "Say why a pair of ToRs has or lacks a circuit right now",
                    .options = {{"SRC", &src_, "Sending ToR", true}, {"DST", &dst_, "Receiving ToR", true}},
                    .examples = {"heliostat explain 3 17"}});
  }

  Result<> run() override {
    const Cluster cluster = HELIO_TRY(cluster_.load());
    const Explain pair = HELIO_TRY(explain_request(cluster.site->fabric, src_, dst_));
    const OperatorReply reply = HELIO_TRY(call_controller(cluster, pair, call_));
    if (json_ || reply.outcome != Outcome::kDone) return present(reply, "");
    fmt::print("{}\n", reply.text);
    return {};
  }

 private:
  std::int64_t src_ = 0;
  std::int64_t dst_ = 0;
};

const RegisterCommand<ExplainPair> kRegisteredExplainPair;

}  // namespace
}  // namespace heliostat
