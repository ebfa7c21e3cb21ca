// What each process of a cluster serves over HTTP, and where. docs/monitoring.md describes it.
#pragma once

#include "protocol/steady_model.h"
#include "runtime/runtime.h"

namespace heliostat {

// Runs the node. Meanwhile other threads serve its metrics, and a controller's API and live page. If they
// cannot, that is logged, and the node runs all the same. `model` is for dry runs.
Result<> run_with_http(const Cluster& cluster, NodeId id, Runtime& runtime, Node& node, SteadyModel model);

// Whether processes speak HTTPS, as they do if they listen beyond loopback.
bool uses_https(const Cluster& cluster);
// Where clients reach a member that has an HTTP port.
Address http_address(const Cluster& cluster, const Member& member);
std::string http_url(const Cluster& cluster, const Member& member);

inline constexpr std::string_view kLauncherFileName = "live.html";
// Writes a private file that opens the live page signed in, so that the token need not be printed. Returns
// lines that tell the user where both are.
Result<std::string> offer_live_page(const Cluster& cluster);

}  // namespace heliostat
