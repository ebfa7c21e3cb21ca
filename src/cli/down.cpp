#include "cli/cluster_option.h"
#include "deploy/supervisor.h"
#include "runtime/clients/member_key.h"
#include "runtime/clients/operator_client.h"
#include "runtime/net/tls.h"

namespace heliostat {
namespace {

// The folder's lock shows only a supervisor that keeps its data there.
Result<> check_none_answers(const Cluster& cluster) {
  const std::vector<NodeId> nodes = all_nodes_of(cluster);
  Survey survey;
  for (const NodeId id : nodes) survey.ask(id, RecordRequest{.events = false});
  if (!conduct(with_member_key(cluster).value_or(cluster), survey)) return {};
  for (const NodeId id : nodes) {
    // A process with other credentials may be a clone's.
    const bool refuses = survey.was_turned_away_by(id) && survey.why_silent(id) != kOtherAuthority;
    if (survey.answer<Record>(id) == nullptr && !refuses) continue;
    return failed(
        "nothing was stopped: {} is still running on {}, but not from this folder. On each machine, stop the "
        "service, or run `heliostat down --data DATA` with the folder that `cluster serve` was given",
        id.name(), cluster.find(id)->address.host);
  }
  return {};
}

class Down : public Command {
 public:
  Usage usage() override {
    return {"down",
            "Stop the processes that `up` or `cluster serve` started on this machine",
            {cluster_.option(), {"--data", &data_, "The folder that `cluster serve` was given, if any"}},
            {"heliostat down"}};
  }

  // It needs no cluster file, so that a mistake in one cannot keep a cluster up.
  Result<> run() override {
    const std::filesystem::path folder =
        data_.empty() ? HELIO_TRY(find_cluster_folder(cluster_.path)).string() : data_;
    if (!find_supervisor(folder)) {
      if (data_.empty()) {
        if (const Result<Cluster> cluster = cluster_.load()) HELIO_TRY(check_none_answers(*cluster));
      }
      fmt::print("Nothing is running from {}\n", folder.string());
      return {};
    }
    HELIO_TRY(stop_supervisor(folder));
    fmt::print("Stopped. The committed schedule stays in {}\n", folder.string());
    return {};
  }

 private:
  ClusterOption cluster_;
  std::string data_;
};

const RegisterCommand<Down> kRegisteredDown;

}  // namespace
}  // namespace heliostat
