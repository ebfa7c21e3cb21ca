#include <unistd.h>

#include <climits>

#include "cli/cluster_option.h"
#include "deploy/machine_watch.h"
#include "deploy/shares.h"
#include "deploy/supervisor.h"
#include "runtime/http/ready_service.h"
#include "runtime/http/server.h"
#include "runtime/system/process.h"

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

// It listens where the machine's processes do.
Result<Address> ready_address(const Cluster& cluster, const std::string& host, std::uint16_t port) {
  Address address;
  for (const Member& member : cluster.members) {
    if (member.address.host != host) continue;
    if (member.address.port == port || member.http_port == port)
      return bad_input("--ready-port: the cluster file gives port {} to {}", port, member.id.name());
    address = {cluster.listen_address(member).host, port};
  }
  return address;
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
             {"--all-hosts", &all_hosts_, "Run the processes of every machine here, as `up` does"},
             {"--data", &data_, "The folder for controllers' logs and nodes.json; by default the cluster's"},
             {"--ready-port",
              &ready_port_,
              "Serve /readyz on this port, with no token: 200 while this machine's processes serve, else 503",
              false,
              {},
              {{1, 65535}}},
             {"--no-restart", &no_restart_, "Leave a node that dies dead"}},
            {"heliostat cluster serve --cluster /etc/heliostat --data /var/lib/heliostat"}};
  }

  Result<> run() override {
    block_reload_signal();
    std::vector<int> inherited = open_descriptors();
    if (all_hosts_ && ready_port_)
      return bad_input("--ready-port speaks for one machine, so it excludes --all-hosts");
    cluster_.dials_any_host = false;
    const Cluster cluster = HELIO_TRY(cluster_.load());
    SupervisorOptions options{
        .state_folder = data_.empty() ? default_state_folder(cluster) : std::filesystem::absolute(data_),
        .revive = !no_restart_,
        .arguments = HELIO_TRY(own_arguments()),
        .kept_descriptors = std::move(inherited)};
    if (all_hosts_) {
      HELIO_TRY(require_keys(cluster, cluster.working_nodes()));
      options.log = options.state_folder / kNodesLogName;
      return supervise(cluster, options);
    }
    const std::string host = HELIO_TRY(
        cluster.machine_named(host_.empty() ? machine_of_share(cluster).value_or(own_host_name()) : host_));
    HELIO_TRY(require_keys(cluster, cluster.working_nodes(host)));
    std::optional<MachineWatch> watch;
    std::unique_ptr<HttpServer> server;
    if (ready_port_) {
      const Address address =
          HELIO_TRY(ready_address(cluster, host, static_cast<std::uint16_t>(*ready_port_)));
      watch.emplace(cluster.folder, host);
      server = HELIO_TRY(HttpServer::start(address, std::nullopt,
                                           std::make_unique<ReadyService>([&] { return watch->ready(); })));
    }
    options.host = host;
    return supervise(cluster, options);
  }

 private:
  ClusterOption cluster_;
  std::string host_ = host_from_environment();
  std::string data_;
  std::optional<std::int64_t> ready_port_;
  bool all_hosts_ = false;
  bool no_restart_ = false;
};

const RegisterCommand<ClusterServe> kRegisteredClusterServe;

}  // namespace
}  // namespace heliostat
