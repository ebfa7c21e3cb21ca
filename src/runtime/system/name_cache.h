#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/result.h"

namespace heliostat {

// Looks up host names, each on a thread of its own, so that one whose name server is silent delays no other.
// A name that has been found is answered from memory, and looked up again in the background: machines that
// are known stay reachable while the name servers are not. Any thread may call it.
class NameCache {
 public:
  using Addresses = std::vector<std::string>;  // Numeric, in order of preference, and at least one.
  using Found = std::function<void(Result<Addresses>)>;
  using LookUp = std::function<Result<Addresses>(const std::string& host)>;

  explicit NameCache(LookUp look_up = look_up_in_system);
  // Does not wait for the lookups. Their callbacks are dropped.
  ~NameCache();

  // Calls back once, from this thread or another. The callback must not use the cache.
  void find(const std::string& host, Found found);

  static Result<Addresses> look_up_in_system(const std::string& host);

 private:
  struct Shared;
  std::shared_ptr<Shared> shared_;
};

}  // namespace heliostat
