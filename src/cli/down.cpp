#include "cli/cluster_option.h"
#include "deploy/supervisor.h"

namespace heliostat {
namespace {

class Down : public Command {
 public:
  Usage usage() override {
    return {"down",
            "Stop the processes that `up` or `cluster serve` started on this machine",
            {cluster_.option(), {"--data", &data_, "The folder that `cluster serve` was given, if any"}},
            {"heliostat down"}};
  }

  // It reads no cluster file, so that a mistake in one cannot keep a cluster up.
  Result<> run() override {
    const std::filesystem::path folder =
        data_.empty() ? HELIO_TRY(find_cluster_folder(cluster_.path)).string() : data_;
    if (!find_supervisor(folder)) {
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
