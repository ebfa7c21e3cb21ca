// The option by which commands name a cluster.
#pragma once

#include <cstdlib>

#include "cli/command.h"
#include "runtime/cluster/cluster.h"
#include "runtime/cluster/tokens.h"

namespace heliostat {

struct ClusterOption {
  std::string path = from_environment("HELIOSTAT_CLUSTER", "heliostat-cluster");
  std::string token_path = from_environment("HELIOSTAT_TOKEN_FILE", "");

  Option option() {
    return {"--cluster", &path,
            "The cluster's folder or its cluster.toml; HELIOSTAT_CLUSTER sets the default"};
  }
  Option token_option() {
    return {"--token-file", &token_path, "A named credential's token; HELIOSTAT_TOKEN_FILE sets the default"};
  }
  [[nodiscard]] Result<Cluster> load() const {
    Cluster cluster = HELIO_TRY(load_cluster(path));
    if (!token_path.empty()) cluster.token = HELIO_TRY(read_token_file(token_path));
    return cluster;
  }

 private:
  static std::string from_environment(const char* name, const char* otherwise) {
    const char* value = std::getenv(name);
    return value != nullptr ? value : otherwise;
  }
};

}  // namespace heliostat
