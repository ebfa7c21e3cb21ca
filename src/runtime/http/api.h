#pragma once

#include "protocol/steady_model.h"
#include "runtime/cluster/cluster.h"
#include "runtime/http/observer.h"
#include "runtime/http/router.h"

namespace heliostat {

// The routes under /v1. They reach the cluster as an operator's command would, so any replica can serve them,
// and none touches its own node. The cluster outlives them.
std::vector<Route> api_routes(const Cluster& cluster, const KeptKeyring& keyring,
                              const std::shared_ptr<Observer>& observer, SteadyModel model);

}  // namespace heliostat
