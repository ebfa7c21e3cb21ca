#pragma once

#include <condition_variable>
#include <list>
#include <memory>
#include <mutex>

#include "protocol/access.h"
#include "runtime/system/clock.h"
#include "runtime/system/process.h"

namespace heliostat {

// Lets each credential start a few calls at a time, so that a burst reuses connections and does not open
// hundreds. Waiting is worth it only while calls end quickly. When they do not, as without a majority, all go
// ahead, so that none is refused late. Any thread may use it.
class CallTurns {
 public:
  static constexpr std::size_t kAtOnce = 4;
  static constexpr Duration kQuickCall = 100ms;

  // A call that has run for `long_call` holds up no other, even where descriptors are short.
  explicit CallTurns(Duration long_call = 500ms) : long_call_(long_call) {}

  // Waits for a turn, and counts the call until the result is destroyed. Fails if the calls' connections
  // would take too many descriptors.
  Result<std::shared_ptr<void>> take(const Requester& by) {
    const std::size_t most = share_of_descriptors(4 * kDescriptorsOfCall);
    const auto own = [&](Time since) {
      return static_cast<std::size_t>(std::ranges::count_if(
          calls_, [&](const Call& call) { return call.by == by && call.began >= since; }));
    };
    std::unique_lock lock(mutex_);
    const auto waiter = waiters_.insert(waiters_.end(), {by, clock_now()});
    while (own(clock_now() - long_call_) >= kAtOnce &&
           (clock_now() < waiter->began + kQuickCall || calls_.size() >= most))
      ended_.wait_for(lock, kQuickCall / 10);
    waiters_.erase(waiter);
    // Near the limit, the places are for credentials that have none yet.
    if (calls_.size() >= (own(kLongAgo) == 0 ? most + kAtOnce : most))
      return failed("the limit on open files allows this replica {} calls at a time; try again", most);
    const auto call = calls_.insert(calls_.end(), {by, clock_now()});
    lock.unlock();
    return std::shared_ptr<void>(nullptr, [this, call](void*) {
      const std::scoped_lock ending(mutex_);
      const Time now = clock_now();
      for (Call& waiting : waiters_) {
        if (waiting.by == call->by && now < call->began + kQuickCall) waiting.began = now;
      }
      calls_.erase(call);
      ended_.notify_all();
    });
  }

 private:
  static constexpr std::size_t kDescriptorsOfCall = 24;

  struct Call {
    Requester by;
    Time began;
  };

  Duration long_call_;
  std::mutex mutex_;
  std::condition_variable ended_;
  std::list<Call> calls_;
  std::list<Call> waiters_;  // Each since it came, or since the last quick call of its credential ended.
};

}  // namespace heliostat
