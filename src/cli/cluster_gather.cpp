#include "cli/cluster_option.h"
#include "cli/standing_experiment.h"

namespace heliostat {
namespace {

class ClusterGather : public Command {
 public:
  Usage usage() override {
    return {"cluster gather",
            "Record a replay that each machine feeds for itself, and write its results",
            {{"TRACE", &experiment_.trace, "The traffic that the machines replay (CSV)", true},
             notices_option(experiment_.notices),
             start_option(at_, true),
             {"--out", &experiment_.out, "Folder for the results", true},
             {"--json", &experiment_.json, "Print the summary as JSON"},
             cluster_.option(),
             cluster_.token_option()},
            {"heliostat cluster gather t.csv --at 1800000000 --out r"}};
  }

  Result<> run() override { return record_on(HELIO_TRY(cluster_.load()), experiment_, start_time(at_), {}); }

 private:
  ClusterOption cluster_;
  ExperimentOptions experiment_;
  std::optional<double> at_;
};

const RegisterCommand<ClusterGather> kRegisteredClusterGather;

}  // namespace
}  // namespace heliostat
