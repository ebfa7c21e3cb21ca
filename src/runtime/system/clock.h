#pragma once

#include "base/units.h"

namespace heliostat {

// This process's clock: Unix time as of the first call, and from then on the time since boot, which never
// steps and counts through a suspend. Any thread may call it.
Time clock_now();

// Used so far by all threads of this process.
Duration process_cpu_time();

}  // namespace heliostat
