#include "runtime/net/permissions.h"

#include <algorithm>

namespace heliostat {
namespace {

template <class... Types>
bool holds_any(const auto& variant) {
  return (std::holds_alternative<Types>(variant) || ...);
}

}  // namespace

Permission permission_for(const OperatorRequest& request) {
  if (holds_any<NoticeRequest>(request.body)) return Permission::kNotify;
  if (holds_any<Reserve>(request.body)) return Permission::kReserve;
  if (const auto* show = std::get_if<ShowStatus>(&request.body); show != nullptr && show->tries_disks)
    return Permission::kOperate;
  return holds_any<ShowStatus, ShowWiring, Explain, ShowAccess, ShowSituation, ShowReservations>(request.body)
             ? Permission::kView
             : Permission::kOperate;
}

Permission permission_for(const Message& message) {
  if (const auto* request = std::get_if<OperatorRequest>(&message)) return permission_for(*request);
  if (const auto* ingress = std::get_if<IngressRequest>(&message))
    return holds_any<IngressHello, ArrivalBatch>(ingress->body) ? Permission::kFeed : Permission::kOperate;
  return holds_any<RecordRequest, ReadOptics, ReadDemand, ReadCounters>(message) ? Permission::kView
                                                                                 : Permission::kOperate;
}

Result<> check_kind_allows(Credential kind, Permission needed) {
  if (allows(kind, needed)) return {};
  return bad_input("a {}'s token has no permission to {}", name_of(kind), name_of(needed));
}

bool has_operator(const Keyring& keyring) {
  return std::ranges::any_of(keyring.credentials, [](const NamedCredential& each) {
    return each.holder.kind == Credential::kOperator;
  });
}

Result<> judge(const Keyring& keyring, const ClientProof& client, const OperatorRequest& request) {
  // There is no leader to ask, and this replica may have missed a revocation.
  if (holds_any<ForceResume>(request.body) && !client.replica)
    return failed("only a replica's own key can force a resume");
  if (!request.by) return {};
  const NamedCredential* listed = keyring.find_key(request.by->key);
  const Credential kind = listed != nullptr ? listed->holder.kind : request.by->kind;
  HELIO_TRY(check_kind_allows(kind, permission_for(request)));
  // The others wait for the leader, which still answers the repeat of one that has committed.
  const bool acts_here = holds_any<NoticeRequest, ForceResume, Explain, SpareSwitch>(request.body);
  if (!acts_here || !keyring.has_revoked(*request.by)) return {};
  // Replicas that have lost their disks know whom the lost log revoked, but not who took their place.
  if (holds_any<ForceResume>(request.body) && *request.by == Requester() && !has_operator(keyring)) return {};
  return failed("{}", kRequesterRevoked);
}

OperatorReply turned_away(const OperatorRequest& request, const Error& why, Time now) {
  OperatorReply reply{request.id,
                      why.kind == Error::Kind::kBadInput ? Outcome::kInvalid : Outcome::kRefused,
                      {},
                      why.message};
  reply.reason = Reason::kCredential;
  if (const auto* notice = std::get_if<NoticeRequest>(&request.body)) {
    reply.outcome = Outcome::kInvalid;  // Here a refusal is for a quota.
    reply.receipt = {notice->asked_at, now};
  }
  return reply;
}

bool has_business_at(Role role, Credential credential) {
  return role == Role::kController || allows(credential, Permission::kView) ||
         (role == Role::kTor && allows(credential, Permission::kFeed));
}

}  // namespace heliostat
