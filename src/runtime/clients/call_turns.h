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
// hundreds. A call that takes long holds up no other. Any thread may use it.
class CallTurns {
 public:
  static constexpr std::size_t kAtOnce = 4;
  static constexpr Duration kLongCall = 500ms;

  // Waits for a turn, and counts the call until the result is destroyed. Fails if the calls' connections
  // would take too many descriptors.
  Result<std::shared_ptr<void>> take(const Requester& by) {
    const std::size_t most = share_of_descriptors(4 * kDescriptorsOfCall);
    const auto own = [&](Time since) {
      return static_cast<std::size_t>(std::ranges::count_if(
          calls_, [&](const Call& call) { return call.by == by && call.began >= since; }));
    };
    std::unique_lock lock(mutex_);
    while (own(clock_now() - kLongCall) >= kAtOnce) ended_.wait_for(lock, kLongCall / 10);
    // Near the limit, the places are for credentials that have none yet.
    if (calls_.size() >= (own(kLongAgo) == 0 ? most + kAtOnce : most))
      return failed("the limit on open files allows this replica {} calls at a time; try again", most);
    const auto call = calls_.insert(calls_.end(), {by, clock_now()});
    lock.unlock();
    return std::shared_ptr<void>(nullptr, [this, call](void*) {
      const std::scoped_lock ending(mutex_);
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

  std::mutex mutex_;
  std::condition_variable ended_;
  std::list<Call> calls_;
};

}  // namespace heliostat
