#include "runtime/clients/token_permission.h"

#include "runtime/clients/operator_client.h"
#include "runtime/cluster/token_key.h"

namespace heliostat {

Result<> check_token_allows(const Cluster& cluster, Permission needed) {
  if (cluster.token.empty()) return {};
  const Result<OperatorReply> shown = call_controller(cluster, ShowAccess{}, {});
  if (!shown) return {};
  if (shown->outcome == Outcome::kInvalid) return bad_input("{}", shown->text);
  if (!shown->access) return {};
  const NamedCredential* listed = shown->access->keyring.find_key(HELIO_TRY(public_key_of(cluster.token)));
  if (listed == nullptr || allows(listed->holder.kind, needed)) return {};
  return bad_input("a {}'s token has no permission to {}", name_of(listed->holder.kind), name_of(needed));
}

}  // namespace heliostat
