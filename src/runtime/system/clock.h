#pragma once

#include "base/units.h"

namespace heliostat {

// This process's clock: Unix time as of the first call, and from then on the time since boot, which never
// steps and counts through a suspend. Any thread may call it.
Time clock_now();
// Unix time as the machine has it now. It steps when the date is set, so never measure a span with it.
// Every time that a person gives or reads is such a date, and must be converted: the two may be far apart.
Time date_now();
Time clock_at(Time date);
Time date_at(Time time);

// Used so far by all threads of this process.
Duration process_cpu_time();

}  // namespace heliostat
