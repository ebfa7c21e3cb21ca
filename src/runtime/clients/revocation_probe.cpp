#include "runtime/clients/revocation_probe.h"

#include <algorithm>

#include "runtime/cluster/tokens.h"
#include "runtime/net/tls.h"
#include "runtime/net/transport.h"
#include "runtime/system/clock.h"

namespace heliostat {

namespace {

struct Reception {
  bool accepted = false;        // By at least one node.
  std::ptrdiff_t refusing = 0;  // The nodes that do not know the credential, or have it as revoked.
  std::optional<Credential> kind;
};

// Once one node has let the client in, the others get `grace` to say otherwise.
Result<Reception> try_entering(const Cluster& cluster, Permission needed, std::span<const NodeId> nodes,
                               Duration grace) {
  constexpr Duration kTimeToBeJudged = 2s;
  EventLoop loop;
  const std::unique_ptr<Transport> transport =
      HELIO_TRY(Transport::create(loop, cluster, {Role::kClient}, needed));
  transport->handlers.disconnected = [](NodeId /*peer*/) {};
  for (const NodeId node : nodes) transport->keep_connected(node);
  Reception reception;
  for (Time deadline = clock_now() + kTimeToBeJudged; clock_now() < deadline;) {
    loop.wait(std::min(deadline, transport->flush(clock_now())));
    const std::vector<NodeId> connected = transport->connected_peers();
    if (!connected.empty() && !std::exchange(reception.accepted, true)) deadline = clock_now() + grace;
    const auto has_judged = [&](NodeId node) {
      return std::ranges::count(connected, node) > 0 || !transport->trouble(node).empty();
    };
    if (std::ranges::all_of(nodes, has_judged)) break;
  }
  reception.refusing =
      std::ranges::count_if(nodes, [&](NodeId node) { return transport->trouble(node) == kRevoked; });
  reception.kind = transport->kind_at_replicas();
  return reception;
}

}  // namespace

Result<> check_not_revoked(const Cluster& cluster, Permission needed, std::span<const NodeId> nodes) {
  const Reception reception = HELIO_TRY(try_entering(cluster, needed, nodes, 0s));
  if (reception.accepted || reception.refusing == 0) return {};
  if (const auto remark = remark_if_few_refuse(cluster, reception.refusing);
      remark && nodes.front().role == Role::kController)
    return failed("too few controller replicas answer to judge the credential{}", *remark);
  return failed("no credential here may {}: {}", name_of(needed), why_turned_away(cluster));
}

bool is_revoked_at_any(const Cluster& cluster, std::span<const NodeId> nodes) {
  return try_entering(cluster, Permission::kView, nodes, 200ms).value_or(Reception()).refusing > 0;
}

std::optional<Credential> kind_shown_to(const Cluster& cluster, std::span<const NodeId> replicas) {
  return try_entering(cluster, Permission::kView, replicas, 0s).value_or(Reception()).kind;
}

// Only the keyring could tell an original token from an issued one that was copied over its file.
std::string why_turned_away(const Cluster& cluster) {
  for (const Credential kind : kFolderCredentials) {
    if (!cluster.token.empty() && read_token(cluster.credentials(), kind) == cluster.token) {
      return fmt::format(
          "{0}. The {1}.token that a folder begins with is only for HTTP: name no token, and a command shows "
          "{1}.pem",
          kRevoked, name_of(kind));
    }
  }
  return std::string(kRevoked);
}

std::optional<std::string> remark_if_few_refuse(const Cluster& cluster, std::ptrdiff_t refusing) {
  if (2 * refusing > std::ssize(cluster.started_controllers())) return std::nullopt;
  return fmt::format(" ({} of the replicas do not know this credential, or have it as revoked)", refusing);
}

}  // namespace heliostat
