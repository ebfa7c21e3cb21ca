// The ids under which a log may know a request.
#pragma once

#include "protocol/operator.h"

namespace heliostat {

struct RequestIds {
  RequestId present;
  std::vector<RequestId> former;  // Those that earlier releases gave it.
};

// They follow from the id that the caller chose, and from what is asked. With `key_may_differ`, the key of a
// new credential is no part of that.
RequestIds ids_of(const OperatorRequest& request, bool key_may_differ);

}  // namespace heliostat
