#include "cli/operator_command.h"
#include "control/operator/views.h"

namespace heliostat {
namespace {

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
    Survey survey = status_survey(all_nodes_of(cluster));
    HELIO_TRY(conduct(cluster, survey));
    const auto status = status_json(*cluster.site, all_nodes_of(cluster), survey);
    fmt::print("{}", json_ ? status.dump(2) + "\n" : status_text(status));
    if (status.at("replicas").empty())
      return failed("{}", status.at("other_version").is_null() ? "no controller replica answers"
                                                               : "the cluster runs another version");
    if (check_ && status.at("healthy") == false) return failed("the cluster is not healthy");
    return {};
  }

 private:
  bool check_ = false;
};

const RegisterCommand<Status> kRegisteredStatus;

}  // namespace
}  // namespace heliostat
