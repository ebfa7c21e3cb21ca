#include "drivers/host_names.h"

#include <charconv>
#include <future>

#include "base/units.h"
#include "runtime/system/name_cache.h"

namespace heliostat {
namespace {

constexpr Duration kTimeForNames = 2s;

NameCache::Addresses look_up_by(const Address& address, std::chrono::steady_clock::time_point deadline) {
  using Addresses = NameCache::Addresses;
  if (address.is_ipv4() || address.host.contains(':'))
    return NameCache::look_up_in_system(address.host).value_or(Addresses());
  if (std::chrono::steady_clock::now() >= deadline) return {};
  std::promise<Addresses> answer;
  std::future<Addresses> answered = answer.get_future();
  NameCache names;
  names.find(address.host,
             [&](const Result<Addresses>& found) { answer.set_value(found.value_or(Addresses())); });
  return answered.wait_until(deadline) == std::future_status::ready ? answered.get() : Addresses();
}

}  // namespace

NumericHosts look_up_hosts(std::span<const Address> addresses) {
  constexpr std::string_view kMappedIpv4 = "::ffff:";
  const auto deadline = std::chrono::steady_clock::now() + kTimeForNames;
  NumericHosts hosts;
  for (const Address& address : addresses) {
    if (hosts.contains(address.host)) continue;
    for (std::string& found : hosts[address.host] = look_up_by(address, deadline)) {
      if (found.starts_with(kMappedIpv4) && found.contains('.')) found.erase(0, kMappedIpv4.size());
    }
  }
  return hosts;
}

Address split_address(std::string_view text) {
  const std::size_t colon = text.rfind(':');
  std::string_view host = text.substr(0, colon);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  Address address{std::string(host)};
  std::from_chars(text.begin() + (colon + 1), text.end(), address.port);
  return address;
}

}  // namespace heliostat
