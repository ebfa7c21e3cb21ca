// Preloaded into one process, to give it a wrong clock. clocks.py writes the file that WRONG_CLOCK names.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

static const int64_t kSecond = 1000000000;

static volatile struct {
  int64_t origin_ns;  // The true CLOCK_BOOTTIME from which the drift counts.
  int64_t drift_ppm;
  int64_t uptime_ns;  // Added to CLOCK_BOOTTIME.
  int64_t date_ns;    // Added to CLOCK_REALTIME. It may change at any time.
  int64_t was_read;
  int64_t planner_wait_us;  // How long each reading takes on the planner's thread. It may change at any time.
}* wrong;

static int (*true_gettime)(clockid_t, struct timespec*);

// An allocator may ask the time before constructors run, so the first caller also comes here.
__attribute__((constructor)) static void attach(void) {
  if (wrong) return;
  true_gettime = dlsym(RTLD_NEXT, "clock_gettime");
  const int file = open(getenv("WRONG_CLOCK"), O_RDWR);
  wrong = mmap(NULL, sizeof *wrong, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  if (wrong == MAP_FAILED) abort();
  close(file);
}

// The planner reads the clock before and after each plan, so this is as if its core were slow.
static void hold_up_planner(void) {
  const int64_t wait_us = wrong->planner_wait_us;
  char thread[16];
  if (wait_us > 0 && prctl(PR_GET_NAME, thread) == 0 && strcmp(thread, "planner") == 0) usleep(wait_us);
}

// CLOCK_MONOTONIC stays true, because libraries hand its readings to the kernel as deadlines.
int clock_gettime(clockid_t clock, struct timespec* time) {
  attach();
  if (clock == CLOCK_BOOTTIME) hold_up_planner();
  if (true_gettime(clock, time) != 0) return -1;
  int64_t ns = time->tv_sec * kSecond + time->tv_nsec;
  if (clock == CLOCK_BOOTTIME) {
    ns += (int64_t)((__int128)(ns - wrong->origin_ns) * wrong->drift_ppm / 1000000) + wrong->uptime_ns;
    if (!wrong->was_read) wrong->was_read = 1;
  } else if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) {
    ns += wrong->date_ns;
  }
  *time = (struct timespec){ns / kSecond, ns % kSecond};
  return 0;
}

int gettimeofday(struct timeval* restrict time, void* restrict zone) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  *time = (struct timeval){now.tv_sec, now.tv_nsec / 1000};
  return 0;
}

time_t time(time_t* copy) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  if (copy) *copy = now.tv_sec;
  return now.tv_sec;
}
