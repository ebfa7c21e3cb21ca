#include "base/thread_pool.h"

#include <numeric>
#include <ranges>

namespace heliostat {
namespace {

// How long an idle thread leaves a job for its usual thread to claim.
constexpr Duration kOwnersHeadStart = 2us;

// Polls for at most `span`, and says whether `done` came true. It keeps the core: yielding would hand it
// to any background job for milliseconds.
bool poll(Duration span, const auto& done) {
  const auto end = std::chrono::steady_clock::now() + span;
  while (!done()) {
    if (std::chrono::steady_clock::now() >= end) return false;
#ifdef __x86_64__
    __builtin_ia32_pause();
#endif
  }
  return true;
}

void await(const std::atomic<std::uint32_t>& word, Duration sleep_after, const auto& wanted) {
  if (poll(sleep_after, [&] { return wanted(word.load()); })) return;
  for (std::uint32_t seen = word; !wanted(seen); seen = word) word.wait(seen);
}

}  // namespace

ThreadPool::ThreadPool(std::size_t threads, Duration sleep_after)
    : sleep_after_(sleep_after), shares_(threads) {
  for (std::size_t thread = 1; thread < threads; ++thread)
    threads_.emplace_back([this, thread] { serve(thread); });
}

ThreadPool::~ThreadPool() {
  stopping_ = true;
  ++round_;
  round_.notify_all();
}

Duration ThreadPool::run(std::size_t count, const Work& work) {
  counted_.resize(count);
  std::iota(counted_.begin(), counted_.end(), 0);
  return run(counted_, work);
}

Duration ThreadPool::run(std::span<const std::size_t> jobs, const Work& work) {
  if (threads_.empty() || jobs.size() <= 1) {
    for (const std::size_t job : jobs) work(job);
    return {};
  }
  work_ = &work;
  for (Share& share : shares_) share.jobs.clear();
  for (const std::size_t job : jobs | std::views::reverse) shares_[job % shares_.size()].jobs.push_back(job);
  unfinished_ = static_cast<std::uint32_t>(jobs.size());
  for (Share& share : shares_) share.unclaimed.store(share.jobs.size(), std::memory_order_release);
  ++round_;
  round_.notify_all();
  take_part(0);
  const auto idle_from = std::chrono::steady_clock::now();
  await(unfinished_, sleep_after_, [](std::uint32_t left) { return left == 0; });
  return std::chrono::steady_clock::now() - idle_from;
}

void ThreadPool::serve(std::size_t thread) {
  for (std::uint32_t served = 0;;) {
    await(round_, sleep_after_, [&](std::uint32_t round) { return round != served; });
    served = round_;
    if (stopping_) return;
    take_part(thread);
  }
}

void ThreadPool::take_part(std::size_t thread) {
  if (work_through(shares_[thread]) == 0) poll(kOwnersHeadStart, [&] { return unfinished_ == 0; });
  for (std::size_t offset = 1; offset < shares_.size(); ++offset)
    work_through(shares_[(thread + offset) % shares_.size()]);
}

std::size_t ThreadPool::work_through(Share& share) {
  std::uint32_t done = 0;
  for (std::size_t left = share.unclaimed; left > 0;) {
    if (!share.unclaimed.compare_exchange_weak(left, left - 1)) continue;
    (*work_)(share.jobs[left - 1]);
    ++done;
    left = share.unclaimed;
  }
  if (done > 0 && unfinished_.fetch_sub(done) == done) unfinished_.notify_all();
  return done;
}

}  // namespace heliostat
