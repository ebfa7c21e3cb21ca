// What `replay` and `cluster gather` share: recording a trace on a cluster that is already up.
#pragma once

#include "cli/experiment_options.h"
#include "experiment/runner/live_backend.h"
#include "runtime/clients/present_setup.h"
#include "runtime/clients/token_permission.h"
#include "runtime/system/start_time.h"

namespace heliostat {

// `--at` gives Unix time in seconds.
inline Option start_option(std::optional<double>& at, bool required) {
  return {"--at",   &at, "When the trace begins, as Unix time in seconds",
          required, {},  {{0, kLatestUnixTime}}};
}

inline Result<> record_on(const Cluster& cluster, const ExperimentOptions& options, std::optional<Time> start,
                          std::vector<HostId> fed_hosts) {
  HELIO_TRY(check_token_allows(cluster, Permission::kView));
  if (!fed_hosts.empty()) HELIO_TRY(check_token_allows(cluster, Permission::kFeed));
  PresentSetup present = HELIO_TRY(ask_present_setup(cluster));
  Experiment experiment = HELIO_TRY(options.load(std::move(present.fabric), cluster.site->layout));
  experiment.standing_cluster = true;
  experiment.control_only = cluster.control_only;
  experiment.controllers = std::move(present.controllers);
  experiment.start = start;
  return options.present(HELIO_TRY(LiveBackend(cluster, experiment, std::move(fed_hosts)).perform()));
}

}  // namespace heliostat
