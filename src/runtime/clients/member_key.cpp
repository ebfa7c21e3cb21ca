#include "runtime/clients/member_key.h"

#include <unistd.h>

#include <algorithm>

#include "runtime/clients/operator_client.h"
#include "runtime/clients/revocation_probe.h"
#include "runtime/cluster/credentials.h"
#include "runtime/cluster/token_key.h"
#include "runtime/cluster/tokens.h"
#include "runtime/net/permissions.h"

namespace heliostat {
namespace {

// The token that was named, or else the one in the folder's file for operators.
Result<Requester> token_holder(const Cluster& cluster) {
  const std::string token = cluster.token.empty()
                                ? HELIO_TRY(read_token(cluster.credentials(), Credential::kOperator))
                                : cluster.token;
  return Requester{.key = HELIO_TRY(public_key_of(token))};
}

std::optional<Keyring> leaders_keyring(const Cluster& member) {
  const Result<OperatorReply> shown = call_controller(member, ShowAccess{}, {});
  return shown && shown->access ? std::optional(shown->access->keyring) : std::nullopt;
}

// Spares last.
std::vector<NodeId> replicas_with_keys(const Cluster& cluster) {
  if (cluster.serving) return {*cluster.serving};
  std::vector<NodeId> replicas;
  for (const bool spare : {false, true}) {
    for (const Member& member : cluster.members) {
      if (member.id.role == Role::kController && member.spare == spare &&
          access(identity_file(cluster.credentials(), member.id).c_str(), R_OK) == 0)
        replicas.push_back(member.id);
    }
  }
  return replicas;
}

}  // namespace

Result<Cluster> with_member_key(Cluster cluster) {
  if (const std::vector<NodeId> replicas = replicas_with_keys(cluster); !replicas.empty()) {
    cluster.serving = replicas.front();
    return cluster;
  }
  return bad_input(
      "{}: this command needs a replica's own key, controller-N.pem. Run it on a controller's machine, or in "
      "the "
      "folder that `cluster init` wrote",
      cluster.credentials().string());
}

Result<Cluster> with_accepted_member_key(const Cluster& cluster) {
  const std::vector<NodeId> holders = replicas_with_keys(cluster);
  Cluster member = cluster;
  for (const NodeId id : holders) {
    member.serving = id;
    if (id == holders.back() || !is_revoked_at_any(member, replicas_of(cluster))) break;
  }
  return with_member_key(std::move(member));
}

Result<std::optional<Requester>> operator_behind(const Cluster& cluster, NodeId replica) {
  if (cluster.serving) return std::optional<Requester>();
  if (!cluster.token.empty()) return std::optional(HELIO_TRY(token_holder(cluster)));
  if (const Result<Requester> holder = token_holder(cluster)) {
    Cluster with_token = cluster;
    with_token.token = HELIO_TRY(read_token(cluster.credentials(), Credential::kOperator));
    if (check_not_revoked(with_token, Permission::kOperate, {&replica, 1})) return std::optional(*holder);
  }
  const bool has_original = client_identity_file(cluster.credentials(), Permission::kOperate).has_value();
  return has_original ? std::optional(Requester()) : std::nullopt;
}

std::optional<Cluster> as_member_to_restore(const Cluster& cluster, const Keyring& saved) {
  Result<Cluster> member = with_accepted_member_key(cluster);
  const std::optional<Keyring> logged = member ? leaders_keyring(*member) : std::nullopt;
  if (!logged) return std::nullopt;
  const Result<Requester> holder = token_holder(cluster);
  const bool only_in_backup = holder && saved.find(*holder) != nullptr && logged->find(*holder) == nullptr &&
                              !logged->has_revoked(*holder) &&
                              (saved.cluster == ClusterId() || saved.cluster == logged->cluster);
  if (has_operator(*logged) && !only_in_backup) return std::nullopt;
  return *std::move(member);
}

std::optional<Cluster> as_member_to_read(const Cluster& cluster) {
  Result<Cluster> member = with_accepted_member_key(cluster);
  if (!member || !cluster.token.empty()) return std::nullopt;
  const std::optional<Keyring> logged = leaders_keyring(*member);
  const auto issued = [](const NamedCredential& each) { return each.holder.key != PublicKey(); };
  if (logged && std::ranges::any_of(logged->credentials, issued)) return std::nullopt;
  return *std::move(member);
}

}  // namespace heliostat
