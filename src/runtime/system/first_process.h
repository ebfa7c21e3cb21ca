#pragma once

#include "base/result.h"

namespace heliostat {

// A container's first process gets no signal that it has no handler for, and inherits every orphan. So in
// process 1 this forks, and returns only in the child. The parent passes signals on, reaps orphans, and exits
// as the child does. Elsewhere it does nothing. Call it before any thread starts.
Result<> leave_first_process();

}  // namespace heliostat
