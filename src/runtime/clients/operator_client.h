// An operator's requests to a running cluster, for the command line and the HTTP API alike.
#pragma once

#include <functional>
#include <stop_token>

#include "control/operator/views.h"
#include "runtime/clients/idle_runtimes.h"

namespace heliostat {

struct CallOptions {
  // The largest integer that every reader of JSON holds exactly.
  static constexpr std::int64_t kMostRequestId = (1LL << 53) - 1;
  static constexpr double kLeastTimeoutSeconds = 0.01;
  static constexpr double kMostTimeoutSeconds = 86400;

  static std::int64_t random_request_id() {
    return 1 + static_cast<std::int64_t>(fresh_incarnation().value % kMostRequestId);
  }

  double timeout_s = 30;                   // Beyond a schedule's own length.
  std::optional<std::int64_t> request_id;  // Without it, a random one.
  bool id_is_new = false;                  // The caller has just drawn it, so this is no repeat.
  std::stop_token abandoned;               // Ends the call early, with an unknown outcome.
  std::optional<Requester> by;             // For a replica that asks for an HTTP client.
  IdleRuntimes* idle = nullptr;            // For a caller that makes many calls.
  bool key_may_differ = false;             // A change of credentials is a repeat whatever its key.
  Duration leaderless{};  // How long other calls found no leader while this one waited for its turn.
  bool force = false;     // As in OperatorRequest.
  bool dry_run = false;   // Likewise.
  std::function<void(const LogMark&)> on_committed;  // Called as soon as that is known, and at the end.
};

// Every controller in the cluster file, spares included.
std::vector<NodeId> replicas_of(const Cluster& cluster);

// And every other process.
std::vector<NodeId> all_nodes_of(const Cluster& cluster);
// Where the cluster file places each by now.
std::map<NodeId, std::string> machines_of(const Cluster& cluster);
// The other processes on their machines.
std::vector<NodeId> neighbours_of_controllers(const Cluster& cluster);

// Takes the request to the leader. The reply may have any outcome.
Result<OperatorReply> call_controller(const Cluster& cluster, decltype(OperatorRequest::body) body,
                                      const CallOptions& options);

// Runs the survey to its end, and finds out why nodes were silent. Fails if a named token may not view.
Result<> conduct(const Cluster& cluster, Survey& survey);
Result<> conduct(const Cluster& cluster, Survey& survey, Runtime& runtime);

// What is committed and what is lit. Without a leader, `reply` says so and `wiring` has only the latter.
struct WiringReading {
  OperatorReply reply;
  nlohmann::ordered_json wiring;
};
Result<WiringReading> read_wiring(const Cluster& cluster, const CallOptions& options);

}  // namespace heliostat
