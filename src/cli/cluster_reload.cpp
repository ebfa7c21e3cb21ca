#include "cli/cluster_option.h"
#include "deploy/supervisor.h"

namespace heliostat {
namespace {

class ClusterReload : public Command {
 public:
  Usage usage() override {
    return {"cluster reload",
            "Have this machine's supervisor start and stop processes to match the cluster file",
            {cluster_.option(), {"--data", &data_, "The folder that `cluster serve` was given, if any"}},
            {"heliostat cluster reload --data /var/lib/heliostat"}};
  }

  Result<> run() override {
    const std::filesystem::path folder =
        data_.empty() ? HELIO_TRY(find_cluster_folder(cluster_.path)).string() : data_;
    HELIO_TRY(reload_supervisor(folder));
    fmt::print("The supervisor reads the cluster file again. Its log says if that does not load.\n");
    return {};
  }

 private:
  ClusterOption cluster_;
  std::string data_;
};

const RegisterCommand<ClusterReload> kRegisteredClusterReload;

}  // namespace
}  // namespace heliostat
