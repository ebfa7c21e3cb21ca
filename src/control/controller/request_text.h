#pragma once

#include "protocol/operator.h"

namespace heliostat {

// One short line, in the words of the command that makes the request. Empty if it changes nothing.
std::string describe(const OperatorRequest& request);

// The name of the request's credential. A request that is made inside the cluster shows none.
std::string requester_name(const Keyring& keyring, const OperatorRequest& request);
Result<> check_requester(const Keyring& keyring, const OperatorRequest& request);

// For the record of a schedule or a restore: describe(), and a checksum by which a repeat under another id is
// known. People are not shown that, and the history drops it once the same request would be no repeat.
std::string describe_for_record(const OperatorRequest& request);
std::string without_checksum(const std::string& description);

// The `--at` in what describe() gave for a schedule, to the millisecond.
std::optional<Time> described_start(std::string_view description);

}  // namespace heliostat
