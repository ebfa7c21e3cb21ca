#include "cli/cluster_option.h"
#include "deploy/supervisor.h"
#include "runtime/clients/operator_client.h"
#include "runtime/clients/presence.h"

namespace heliostat {
namespace {

Result<> check_none_answers(const Cluster& cluster) {
  const auto found = look_for(cluster, all_nodes_of(cluster));
  if (!found) return {};
  for (const auto& [id, presence] : *found) {
    if (presence != Presence::kRunning) continue;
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
            {cluster_.option(),
             cluster_.token_option(),
             {"--data", &data_, "The folder that `cluster serve` was given, if any"}},
            {"heliostat down"}};
  }

  // It needs no cluster file, so that a mistake in one cannot keep a cluster up.
  Result<> run() override {
    const std::filesystem::path folder =
        data_.empty() ? HELIO_TRY(find_cluster_folder(cluster_.path)).string() : data_;
    if (!find_supervisor(folder)) {
      if (data_.empty()) {
        Result<Cluster> cluster = cluster_.load();
        if (!cluster) cluster = load_cluster(cluster_.path);  // The token's file may have gone.
        if (cluster) HELIO_TRY(check_none_answers(*cluster));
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
