#pragma once

#include <condition_variable>
#include <functional>
#include <future>
#include <mutex>
#include <queue>
#include <thread>

namespace heliostat {

// Does jobs in the order given: on a thread of its own if it may have one, or else at once.
class WorkQueue {
 public:
  // The thread sleeps until `batch` jobs wait, since waking it takes the caller several microseconds.
  explicit WorkQueue(bool own_thread, std::size_t batch = 1) : batch_(batch) {
    if (own_thread) worker_ = std::jthread([this] { work(); });
  }
  ~WorkQueue() { push({}, 1); }

  // Waits if the thread is far behind.
  void post(std::function<void()> job) {
    if (!worker_.joinable()) return job();
    if (push(std::move(job), batch_) >= kMostWaiting) catch_up();
  }

  // Waits for all jobs so far, and throws what the last to fail threw.
  void catch_up() {
    if (!worker_.joinable()) return;
    const auto done = std::make_shared<std::promise<void>>();
    const std::future<void> waiting = done->get_future();
    push([done] { done->set_value(); }, 1);
    waiting.wait();
    if (failure_) std::rethrow_exception(failure_);
  }

 private:
  static constexpr std::size_t kMostWaiting = 512;

  // Returns how many jobs wait.
  std::size_t push(std::function<void()> job, std::size_t wake_from) {
    const std::lock_guard lock(mutex_);
    jobs_.push(std::move(job));
    if (jobs_.size() >= wake_from) wake_.notify_one();
    return jobs_.size();
  }

  std::function<void()> pop() {
    std::unique_lock lock(mutex_);
    wake_.wait(lock, [this] { return !jobs_.empty(); });
    std::function<void()> job = std::move(jobs_.front());
    jobs_.pop();
    return job;
  }

  // An empty job ends it.
  void work() {
    while (const std::function<void()> job = pop()) {
      try {
        job();
      } catch (...) {
        failure_ = std::current_exception();
      }
    }
  }

  std::size_t batch_;
  std::mutex mutex_;
  std::condition_variable wake_;
  std::queue<std::function<void()>> jobs_;
  std::exception_ptr failure_;
  std::jthread worker_;
};

}  // namespace heliostat
