// The local times that come twice somewhere, by the system's time zone data.
#pragma once

#include <absl/time/time.h>

#include <boost/unordered/unordered_flat_set.hpp>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/units.h"

namespace heliostat {

// Reads the data when it is first asked. Not thread-safe.
class TimeZones {
 public:
  // The name of a zone whose clocks show this time twice, if there is one.
  Result<std::optional<std::string>> where_it_repeats(Duration local_time);

 private:
  Result<> load();

  std::vector<absl::TimeZone> zones_;
  boost::unordered_flat_set<std::int64_t> plain_quarters_;  // Of an hour, which were found to come once.
};

}  // namespace heliostat
