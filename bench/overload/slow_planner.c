// Preloaded into a cluster, to make its planners' threads SLOW_PLANNER times as slow.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <time.h>

// Shorter stretches are mostly the calls that wake threads, which a large fabric does not make longer.
static const int64_t kFreeNs = 3000;

static int (*true_gettime)(clockid_t, struct timespec*);

static int64_t read_ns(clockid_t clock) {
  struct timespec time;
  true_gettime(clock, &time);
  return time.tv_sec * 1000000000 + time.tv_nsec;
}

static __thread int64_t factor = -1;  // 0 on other threads.
static __thread int64_t paid_ns;      // The thread's processor time when it last waited.

// The planner reads the clock around each plan, and here it makes up for its speed since the last reading.
int clock_gettime(clockid_t clock, struct timespec* time) {
  if (!true_gettime) true_gettime = dlsym(RTLD_NEXT, "clock_gettime");
  if (factor < 0 && clock == CLOCK_BOOTTIME) {
    char thread[16] = "";
    prctl(PR_GET_NAME, thread);
    factor = strcmp(thread, "planner") == 0 ? atoi(getenv("SLOW_PLANNER")) : 0;
  }
  if (factor > 1 && clock == CLOCK_BOOTTIME) {
    const int64_t worked_ns = paid_ns ? read_ns(CLOCK_THREAD_CPUTIME_ID) - paid_ns - kFreeNs : 0;
    const int64_t end_ns = read_ns(CLOCK_MONOTONIC) + (factor - 1) * worked_ns;
    while (read_ns(CLOCK_MONOTONIC) < end_ns) {
    }
    paid_ns = read_ns(CLOCK_THREAD_CPUTIME_ID);
  }
  return true_gettime(clock, time);
}
