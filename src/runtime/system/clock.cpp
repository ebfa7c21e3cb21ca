#include "runtime/system/clock.h"

#include <ctime>

namespace heliostat {
namespace {

Duration read_clock(clockid_t clock) {
  timespec reading{};
  clock_gettime(clock, &reading);
  return std::chrono::seconds(reading.tv_sec) + Duration(reading.tv_nsec);
}

// Brackets Unix time between two readings of the boot clock. The tightest of several tries was not preempted.
Duration unix_time_at_boot() {
  constexpr int kTries = 32;
  Duration tightest = Duration::max();
  Duration offset{};
  for (int i = 0; i < kTries; ++i) {
    const Duration before = read_clock(CLOCK_BOOTTIME);
    const Duration unix_time = read_clock(CLOCK_REALTIME);
    const Duration width = read_clock(CLOCK_BOOTTIME) - before;
    if (width >= tightest) continue;
    tightest = width;
    offset = unix_time - (before + width / 2);
  }
  return offset;
}

}  // namespace

Time clock_now() {
  static const Duration offset = unix_time_at_boot();
  return Time(offset + read_clock(CLOCK_BOOTTIME));
}

Time date_now() { return Time(read_clock(CLOCK_REALTIME)); }

Time clock_at(Time date) { return clock_now() + (date - date_now()); }

Time date_at(Time time) { return date_now() + (time - clock_now()); }

Duration process_cpu_time() { return read_clock(CLOCK_PROCESS_CPUTIME_ID); }

}  // namespace heliostat
