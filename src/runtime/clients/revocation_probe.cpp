#include "runtime/clients/revocation_probe.h"

#include <algorithm>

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
  return revoked ? failed("no credential here may {}: {}", name_of(needed), kRevoked) : Result<>();
}

}  // namespace heliostat
