#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <string>

namespace heliostat {

inline constexpr std::string_view kLoopback = "127.0.0.1";
// To listen on it is to listen on all, of IPv4 and, if the kernel has it, IPv6.
inline constexpr std::string_view kEveryAddress = "::";

struct Address {
  std::string host;  // A name, or an IPv4 or IPv6 address.
  std::uint16_t port = 0;

  [[nodiscard]] std::string text() const {
    return host.contains(':') ? fmt::format("[{}]:{}", host, port) : fmt::format("{}:{}", host, port);
  }
  [[nodiscard]] bool is_loopback() const { return host == "::1" || (host.starts_with("127.") && is_ipv4()); }
  [[nodiscard]] bool is_ipv4() const { return host.find_first_not_of("0123456789.") == std::string::npos; }
  friend auto operator<=>(const Address&, const Address&) = default;
};

}  // namespace heliostat
