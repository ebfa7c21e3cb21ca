#include "runtime/system/host_name.h"

#include <arpa/inet.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/split.hpp>
#include <vector>

namespace heliostat {
namespace {

std::vector<std::string> labels_of(const std::string& name) {
  std::vector<std::string> labels;
  boost::split(labels, name, [](char letter) { return letter == '.'; });
  return labels;
}

bool is_decimal(std::string_view label) {
  return label.find_first_not_of("0123456789") == std::string_view::npos;
}

bool is_label(std::string_view label) {
  constexpr std::size_t kLongest = 63;
  return !label.empty() && label.size() <= kLongest && label.front() != '-' &&
         label.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789-_") == std::string_view::npos;
}

std::string address_text(int family, const void* address) {
  std::array<char, INET6_ADDRSTRLEN> text{};
  return inet_ntop(family, address, text.data(), text.size());
}

}  // namespace

Result<std::string> canonical_host(std::string_view text) {
  constexpr std::size_t kLongestName = 253;
  const bool bracketed = text.starts_with('[') && text.ends_with(']');
  std::string name = boost::to_lower_copy(std::string(bracketed ? text.substr(1, text.size() - 2) : text));
  if (in6_addr six{}; !name.contains('\0') && inet_pton(AF_INET6, name.c_str(), &six) == 1)
    return IN6_IS_ADDR_V4MAPPED(&six) ? address_text(AF_INET, &six.s6_addr32[3])
                                      : address_text(AF_INET6, &six);

  if (name.ends_with('.')) name.pop_back();
  const std::vector<std::string> labels = labels_of(name);
  if (bracketed || name.size() > kLongestName || !std::ranges::all_of(labels, is_label))
    return bad_input("not a host name or address; write one a line, with no port");
  // The resolver takes octal, hexadecimal and shortened addresses too, and no domain ends in a number.
  in_addr four{};
  const bool numeric = is_decimal(labels.back()) || inet_aton(name.c_str(), &four) != 0;
  if (numeric && inet_pton(AF_INET, name.c_str(), &four) != 1)
    return bad_input("{} is not an IPv4 address: write four numbers from 0 to 255, with no leading zeros",
                     name);
  return name;
}

bool is_misread_as_octal(const std::string& host) {
  const std::vector<std::string> labels = labels_of(host);
  // Below 8, both readings agree.
  const auto differs = [](const std::string& label) {
    const std::size_t first = label.find_first_not_of('0');
    return first != 0 && first != std::string::npos && (first + 1 < label.size() || label.back() > '7');
  };
  return std::ranges::all_of(labels, is_decimal) && std::ranges::any_of(labels, differs);
}

}  // namespace heliostat
