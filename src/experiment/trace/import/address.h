// IP addresses as numbers, with IPv4 mapped into IPv6 (::ffff:a.b.c.d).
#pragma once

#include <string_view>

#include "base/result.h"

namespace heliostat {

using IpAddress = unsigned __int128;

struct IpRange {
  IpAddress first = 0;
  IpAddress last = 0;
};

inline constexpr IpRange kAllIpv4{IpAddress{0xffff} << 32U, (IpAddress{1} << 48U) - 1};

// Errors name the cause only.
Result<IpAddress> parse_address(std::string_view text);
// "10.1.0.0/16", "2001:db8::/32", or a single address.
Result<IpRange> parse_prefix(std::string_view text);

}  // namespace heliostat
