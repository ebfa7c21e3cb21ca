// Which permission each thing that a client can do needs.
#pragma once

#include "protocol/message.h"
#include "protocol/node.h"
#include "runtime/cluster/access.h"

namespace heliostat {

// What is not listed as viewing, feeding or notifying needs kOperate, so a new request starts out restricted.
Permission permission_for(const Message& message);
Permission permission_for(const OperatorRequest& request);

bool has_operator(const Keyring& keyring);

inline constexpr std::string_view kRequesterRevoked = "this credential has been revoked";

// The one rule by which a replica lets in a request from a client whose credential it accepts. The leader
// judges again, by its log, those that it has confirmed.
Result<> judge(const Keyring& keyring, const ClientProof& client, const OperatorRequest& request);
OperatorReply turned_away(const OperatorRequest& request, const Error& why, Time now);

Result<> check_kind_allows(Credential kind, Permission needed);

// Whether the credential allows anything at a process of this role. If not, its connection is refused.
// A replica takes every credential, so that someone tells its holder what it lacks.
bool has_business_at(Role role, Credential credential);

}  // namespace heliostat
