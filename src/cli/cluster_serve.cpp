#include <unistd.h>

#include <climits>

#include "cli/cluster_option.h"
#include "deploy/shares.h"
#include "deploy/supervisor.h"

namespace heliostat {
namespace {

std::string own_host_name() {
  std::array<char, HOST_NAME_MAX + 1> name{};
  gethostname(name.data(), name.size() - 1);
  return name.data();
}

std::string host_from_environment() {
  const char* name = std::getenv("HELIOSTAT_HOST");
  return name != nullptr ? name : "";
}

class ClusterServe : public Command {
 public:
  Usage usage() override {
    return {"cluster serve",
            "Start this machine's share of a cluster, and keep it running",
            {cluster_.option(),
             {"--host", &host_,
              "This machine's name in the cluster file; by default HELIOSTAT_HOST, the one whose share this "
              "is, or its host name"},
             {"--data", &data_, "The folder for controllers' logs and nodes.json; by default the cluster's"},
             {"--no-restart", &no_restart_, "Leave a node that dies dead"}},
            {"heliostat cluster serve --cluster /etc/heliostat --data /var/lib/heliostat"}};
  }

  Result<> run() override {
    const Cluster cluster = HELIO_TRY(cluster_.load());
    const std::string host = HELIO_TRY(
        cluster.machine_named(host_.empty() ? machine_of_share(cluster).value_or(own_host_name()) : host_));
    HELIO_TRY(require_keys(cluster, cluster.working_nodes(host)));
    return supervise(cluster,
                     {.state_folder = data_.empty() ? cluster.folder : std::filesystem::absolute(data_),
                      .host = host,
                      .revive = !no_restart_});
  }

 private:
  ClusterOption cluster_;
  std::string host_ = host_from_environment();
  std::string data_;
  bool no_restart_ = false;
};

const RegisterCommand<ClusterServe> kRegisteredClusterServe;

}  // namespace
}  // namespace heliostat
