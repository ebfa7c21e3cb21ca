#pragma once

#include <map>
#include <span>
#include <vector>

#include "runtime/system/address.h"

namespace heliostat {

// The numeric addresses of each host, each in one spelling. A host that was not found has none.
using NumericHosts = std::map<std::string, std::vector<std::string>>;

// Gives up after two seconds in all, so that a silent name server cannot keep a process from starting.
NumericHosts look_up_hosts(std::span<const Address> addresses);

// `text` is HOST:PORT, with an IPv6 address in brackets.
Address split_address(std::string_view text);

}  // namespace heliostat
