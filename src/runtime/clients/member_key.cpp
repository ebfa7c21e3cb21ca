#include "runtime/clients/member_key.h"

#include <unistd.h>

#include "runtime/cluster/credentials.h"
#include "runtime/cluster/token_key.h"

namespace heliostat {

Result<Cluster> with_member_key(Cluster cluster) {
  for (const bool spare : {false, true}) {
    for (const Member& member : cluster.members) {
      if (!cluster.serving && member.id.role == Role::kController && member.spare == spare &&
          access(identity_file(cluster.credentials(), member.id).c_str(), R_OK) == 0)
        cluster.serving = member.id;
    }
  }
  if (cluster.serving) return cluster;
  return bad_input(
      "{}: this command needs a replica's own key, controller-N.pem. Run it on a controller's machine, or in "
      "the "
      "folder that `cluster init` wrote",
      cluster.credentials().string());
}

Result<std::optional<Requester>> operator_behind(const Cluster& cluster) {
  if (cluster.serving) return std::optional<Requester>();
  if (!cluster.token.empty()) return std::optional(Requester{.key = HELIO_TRY(public_key_of(cluster.token))});
  const bool has_original = client_identity_file(cluster.credentials(), Permission::kOperate).has_value();
  return has_original ? std::optional(Requester()) : std::nullopt;
}

}  // namespace heliostat
