// The option by which commands name a cluster.
#pragma once

#include <cstdlib>
#include <utility>

#include "cli/command.h"
#include "runtime/cluster/cluster.h"
#include "runtime/cluster/tokens.h"

namespace heliostat {

struct ClusterOption {
  std::string path = from_environment("HELIOSTAT_CLUSTER", "heliostat-cluster");
  bool dials_any_host = true;  // If so, the command refuses a share that lists only its own ToR hosts.

  Option option() {
    return {"--cluster", &path,
            "The cluster's folder or its cluster.toml; HELIOSTAT_CLUSTER sets the default"};
  }
  // Only a command that offers this reads a token. Nodes inherit the variable, and outlive its file.
  Option token_option() {
    if (!std::exchange(offers_token_, true)) token_path_ = from_environment("HELIOSTAT_TOKEN_FILE", "");
    return {"--token-file", &token_path_,
            "A named credential's token; HELIOSTAT_TOKEN_FILE sets the default"};
  }
  [[nodiscard]] Result<Cluster> load() const {
    Cluster cluster = HELIO_TRY(load_cluster(path));
    if (dials_any_host && cluster.unabridged_hosts) {
      return bad_input(
          "{}: this share lists only its own ToR hosts. Use a replica's share, or the folder that `cluster "
          "init` wrote",
          cluster.folder.string());
    }
    if (!token_path_.empty()) cluster.token = HELIO_TRY(read_token_file(token_path_));
    return cluster;
  }

 private:
  static std::string from_environment(const char* name, const char* otherwise) {
    const char* value = std::getenv(name);
    return value != nullptr ? value : otherwise;
  }

  bool offers_token_ = false;
  std::string token_path_;
};

}  // namespace heliostat
