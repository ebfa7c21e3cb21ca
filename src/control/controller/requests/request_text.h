#pragma once

#include "protocol/operator.h"

namespace heliostat {

// One short line, in the words of the command that makes the request. Empty if it changes nothing.
std::string describe(const OperatorRequest& request);

// The name of the request's credential. A request that is made inside the cluster shows none.
std::string requester_name(const Keyring& keyring, const OperatorRequest& request);
Checked<> check_requester(const Keyring& keyring, const OperatorRequest& request);

}  // namespace heliostat
