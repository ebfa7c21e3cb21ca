#include "experiment/trace/import/address.h"

#include <arpa/inet.h>

#include <array>

#include "formats/text/fields.h"

namespace heliostat {
namespace {

bool is_ipv6(std::string_view text) { return text.contains(':'); }

}  // namespace

Result<IpAddress> parse_address(std::string_view text) {
  std::array<char, INET6_ADDRSTRLEN> terminated{};
  std::array<std::uint64_t, 2> ipv6{};
  std::uint32_t ipv4 = 0;
  if (text.size() < terminated.size()) text.copy(terminated.data(), text.size());
  if (inet_pton(AF_INET, terminated.data(), &ipv4) == 1) return kAllIpv4.first | ntohl(ipv4);
  if (inet_pton(AF_INET6, terminated.data(), ipv6.data()) == 1) {
    const IpAddress address = IpAddress{be64toh(ipv6[0])} << 64U | be64toh(ipv6[1]);
    const bool is_ipv4 = address >> 32U == 0 && address >> 24U != 0;  // As in ::192.0.2.10, but not ::1.
    return is_ipv4 ? kAllIpv4.first | address : address;
  }
  return bad_input("{} is not an IP address{}", in_quotes(text),
                   is_ipv6(text) && text.contains("..") ? "; nfdump prints IPv6 in full if given -6" : "");
}

Result<IpRange> parse_prefix(std::string_view text) {
  const std::size_t slash = text.find('/');
  const IpAddress address = HELIO_TRY(parse_address(text.substr(0, slash)));
  if (slash == std::string_view::npos) return IpRange{address, address};
  const std::int64_t bits = is_ipv6(text) ? 128 : 32;
  const std::int64_t host_bits = bits - HELIO_TRY(parse_whole(text.substr(slash + 1), bits));
  const IpAddress host_mask = host_bits == 0 ? 0 : ~IpAddress{0} >> (128 - host_bits);
  return IpRange{address & ~host_mask, address | host_mask};
}

}  // namespace heliostat
