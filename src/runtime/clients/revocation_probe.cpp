#include "runtime/clients/revocation_probe.h"

#include <algorithm>

#include "runtime/cluster/tokens.h"
#include "runtime/net/tls.h"
#include "runtime/net/transport.h"
#include "runtime/system/clock.h"

namespace heliostat {

Result<> check_not_revoked(const Cluster& cluster, Permission needed, std::span<const NodeId> nodes) {
  constexpr Duration kTimeToBeJudged = 2s;
  EventLoop loop;
  const std::unique_ptr<Transport> transport =
      HELIO_TRY(Transport::create(loop, cluster, {Role::kClient}, needed));
  transport->handlers.disconnected = [](NodeId /*peer*/) {};
  for (const NodeId node : nodes) transport->keep_connected(node);
  for (const Time deadline = clock_now() + kTimeToBeJudged; clock_now() < deadline;) {
    loop.wait(std::min(deadline, transport->flush(clock_now())));
    if (!transport->connected_peers().empty()) return {};
    if (std::ranges::none_of(nodes, [&](NodeId node) { return transport->trouble(node).empty(); })) break;
  }
  const bool revoked =
      std::ranges::any_of(nodes, [&](NodeId node) { return transport->trouble(node) == kRevoked; });
  return revoked ? failed("no credential here may {}: {}", name_of(needed), why_turned_away(cluster))
                 : Result<>();
}

// Only the keyring could tell an original token from an issued one that was copied over its file.
std::string why_turned_away(const Cluster& cluster) {
  for (const Credential kind : all_values<Credential>()) {
    if (!cluster.token.empty() && read_token(cluster.credentials(), kind) == cluster.token) {
      return fmt::format(
          "{0}. The {1}.token that a folder begins with is only for HTTP: name no token, and a command shows "
          "{1}.pem",
          kRevoked, name_of(kind));
    }
  }
  return std::string(kRevoked);
}

}  // namespace heliostat
