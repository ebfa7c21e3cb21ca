// The option by which commands name a cluster.
#pragma once

#include <cstdlib>

#include "cli/command.h"
#include "runtime/cluster/cluster.h"

namespace heliostat {

struct ClusterOption {
  std::string path = default_path();

  Option option() {
    return {"--cluster", &path,
            "The cluster's folder or its cluster.toml; HELIOSTAT_CLUSTER sets the default"};
  }
  [[nodiscard]] Result<Cluster> load() const { return load_cluster(path); }

 private:
  static std::string default_path() {
    const char* from_environment = std::getenv("HELIOSTAT_CLUSTER");
    return from_environment != nullptr ? from_environment : "heliostat-cluster";
  }
};

}  // namespace heliostat
