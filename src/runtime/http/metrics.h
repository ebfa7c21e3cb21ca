#pragma once

#include "runtime/http/observer.h"
#include "runtime/http/router.h"
#include "runtime/runtime.h"

namespace heliostat {

// Prometheus's text format.
std::string metrics_text(const std::vector<Metric>& metrics);

// GET /metrics. The node's loop only copies its figures out. The runtime outlives the route. With an
// observer, the cluster's health is added.
Route metrics_route(Runtime& runtime, std::shared_ptr<Observer> observer);

}  // namespace heliostat
