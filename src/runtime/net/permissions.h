// Which permission each thing that a client can do needs.
#pragma once

#include "protocol/message.h"
#include "protocol/node.h"
#include "runtime/cluster/access.h"

namespace heliostat {

// What is not listed as viewing, feeding or notifying needs kOperate, so a new request starts out restricted.
Permission permission_for(const Message& message);
Permission permission_for(const OperatorRequest& request);

// Whether the credential allows anything at a process of this role. If not, its connection is refused.
bool has_business_at(Role role, Credential credential);

}  // namespace heliostat
