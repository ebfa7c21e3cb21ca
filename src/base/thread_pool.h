#pragma once

#include <atomic>
#include <functional>
#include <span>
#include <thread>
#include <vector>

#include "base/prefetch.h"
#include "base/units.h"

namespace heliostat {

// Threads that run many rounds of short jobs, tens of microseconds a round.
//
// A round ends when its jobs are done, not when every thread has checked in, so a thread that has lost its
// core delays nothing unless it is in the middle of a job. Job `j` goes to thread `j % threads` whenever
// that one is free, so that its data stays in one core's cache.
class ThreadPool {
 public:
  using Work = std::function<void(std::size_t job)>;

  // `threads` includes the caller's. Waking a thread takes longer than most rounds, so one that has no job
  // keeps its core for `sleep_after`.
  ThreadPool(std::size_t threads, Duration sleep_after);
  ~ThreadPool();

  // Returns, when all are done, how long the caller was left waiting for other threads.
  // Each thread starts with its lowest job, so number long jobs first.
  // `jobs` is in rising order, and `work` must not throw. One caller at a time.
  Duration run(std::span<const std::size_t> jobs, const Work& work);
  // The same for jobs 0 to `count` - 1.
  Duration run(std::size_t count, const Work& work);

 private:
  struct alignas(kCacheLineBytes) Share {
    std::atomic<std::size_t> unclaimed = 0;  // The first this many of `jobs`.
    std::vector<std::size_t> jobs;
  };

  void serve(std::size_t thread);
  void take_part(std::size_t thread);
  std::size_t work_through(Share& share);

  Duration sleep_after_;
  const Work* work_ = nullptr;
  std::vector<std::size_t> counted_;  // Scratch.
  std::vector<Share> shares_;
  alignas(kCacheLineBytes) std::atomic<std::uint32_t> round_ = 0;
  std::atomic<bool> stopping_ = false;
  alignas(kCacheLineBytes) std::atomic<std::uint32_t> unfinished_ = 0;
  std::vector<std::jthread> threads_;
};

}  // namespace heliostat
