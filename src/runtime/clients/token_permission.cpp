#include "runtime/clients/token_permission.h"

#include "runtime/clients/operator_client.h"
#include "runtime/clients/revocation_probe.h"
#include "runtime/net/permissions.h"

namespace heliostat {

Result<> check_token_allows(const Cluster& cluster, Permission needed) {
  if (cluster.token.empty() || cluster.serving) return {};
  const std::optional<Credential> kind = kind_shown_to(cluster, replicas_of(cluster));
  return kind ? check_kind_allows(*kind, needed) : Result<>();
}

Result<> check_token_allows(const Cluster& cluster, const Transport& transport, Permission needed) {
  const std::optional<Credential> kind = transport.kind_at_replicas();
  return kind && !cluster.token.empty() && !cluster.serving ? check_kind_allows(*kind, needed) : Result<>();
}

}  // namespace heliostat
