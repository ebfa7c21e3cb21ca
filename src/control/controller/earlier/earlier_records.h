// A request as 0.5.0 and 0.6.0 recorded it: only in the words of its command.
#pragma once

#include "control/controller/state/stored_request.h"

namespace heliostat::version2 {

struct RequestRecord {
  std::uint64_t number = 0;
  RequestId request;
  Time at;
  std::string by;
  std::string what;
  Epoch epoch;
};

// Reads from its words what it asked for. Those words are frozen here, so today's may change.
void widen(RequestRecord& old, StoredRequest& now);

}  // namespace heliostat::version2
