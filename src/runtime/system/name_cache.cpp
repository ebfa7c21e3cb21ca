#include "runtime/system/name_cache.h"

#include <netdb.h>

#include <array>
#include <map>
#include <mutex>
#include <thread>

#include "runtime/system/clock.h"

namespace heliostat {
namespace {

constexpr Duration kLookUpAgainAfter = 1s;

}  // namespace

struct NameCache::Shared {
  struct Name {
    Addresses addresses;  // Empty until it has been found.
    Time found_at = kLongAgo;
    bool looking = false;
    std::vector<Found> waiting;
  };

  // With the mutex held.
  void settle(const std::string& host, const Result<Addresses>& outcome) {
    Name& name = names[host];
    name.looking = false;
    name.found_at = clock_now();
    if (outcome) name.addresses = *outcome;
    for (const Found& found : std::exchange(name.waiting, {})) found(outcome);
  }

  const LookUp look_up;
  std::mutex mutex;
  std::map<std::string, Name> names;
};

NameCache::NameCache(LookUp look_up) : shared_(std::make_shared<Shared>(std::move(look_up))) {}

NameCache::~NameCache() {
  const std::scoped_lock lock(shared_->mutex);
  shared_->names.clear();
}

void NameCache::find(const std::string& host, Found found) {
  const std::scoped_lock lock(shared_->mutex);
  Shared::Name& name = shared_->names[host];
  if (name.addresses.empty()) {
    name.waiting.push_back(std::move(found));
  } else {
    found(name.addresses);
    if (clock_now() < name.found_at + kLookUpAgainAfter) return;
  }
  if (std::exchange(name.looking, true)) return;
  try {
    std::thread([shared = shared_, host] {
      const Result<Addresses> outcome = shared->look_up(host);
      const std::scoped_lock settling(shared->mutex);
      shared->settle(host, outcome);
    }).detach();
  } catch (const std::system_error& error) {
    shared_->settle(host, failed("cannot look up {}: {}", host, error.what()));
  }
}

Result<NameCache::Addresses> NameCache::look_up_in_system(const std::string& host) {
  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* first = nullptr;
  if (const int error = getaddrinfo(host.c_str(), nullptr, &hints, &first); error != 0)
    return failed("cannot look up {}: {}", host, gai_strerror(error));
  const std::unique_ptr<addrinfo, decltype(&freeaddrinfo)> list(first, freeaddrinfo);
  Addresses addresses;
  for (const addrinfo* each = first; each != nullptr; each = each->ai_next) {
    std::array<char, NI_MAXHOST> text{};
    if (getnameinfo(each->ai_addr, each->ai_addrlen, text.data(), text.size(), nullptr, 0, NI_NUMERICHOST) ==
        0)
      addresses.emplace_back(text.data());
  }
  if (addresses.empty()) return failed("{} has no address", host);
  return addresses;
}

}  // namespace heliostat
