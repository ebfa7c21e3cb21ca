// Names and addresses of machines, as people write them.
#pragma once

#include <string>
#include <string_view>

#include "base/result.h"

namespace heliostat {

// One spelling for each machine: in lower case, with no final dot or brackets, and an IPv6 address in its
// shortest form. Fails for what is neither a name nor an address, or could mean two addresses.
Result<std::string> canonical_host(std::string_view text);

// Whether it is an IPv4 address that the resolver would take for another, as it takes 10.0.0.010
// for 10.0.0.8.
bool is_misread_as_octal(const std::string& host);

}  // namespace heliostat
