#pragma once

#include "protocol/operator.h"

namespace heliostat {

// Takes all but the last steps out of a large schedule, and returns them as requests to send ahead of it, in
// order. Leaves any other request as it is.
std::vector<OperatorRequest> split_off_parts(OperatorRequest& request);

// The id of all those requests.
inline RequestId id_of_parts(RequestId whole) { return RequestId(~whole.value); }

}  // namespace heliostat
