// `history` and `credential list`.
#include "cli/operator_command.h"
#include "control/operator/access_view.h"
#include "formats/text/json_text.h"

namespace heliostat {
namespace {

template <bool kHistory>
class ShowAccessCommand final : public OperatorCommand {
 public:
  Usage usage() override {
    const std::string words = kHistory ? "history" : "credential list";
    return reading({.words = words,
                    .summary = kHistory ? "Show who has changed what, and when"
                                        : "Show the credentials that the replicas accept",
                    .examples = {"heliostat " + words}});
  }

  Result<> run() override {
    const Cluster cluster = HELIO_TRY(cluster_.load());
    const OperatorReply reply = HELIO_TRY(call_controller(cluster, ShowAccess{}, call_));
    if (!reply.access) return present(reply, "");
    const AccessView& view = *reply.access;
    if (json_) {
      fmt::print("{}", to_text(kHistory ? history_json(view) : credentials_json(view), -1));
    } else {
      fmt::print("{}", kHistory ? history_text(view) : credentials_text(view));
    }
    return {};
  }
};

const RegisterCommand<ShowAccessCommand<true>> kRegisteredHistory;
const RegisterCommand<ShowAccessCommand<false>> kRegisteredCredentialList;

}  // namespace
}  // namespace heliostat
