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
// hundreds. A call that takes long holds up no other. Once one is refused for want of a leader, all that wait
// go ahead, so that none is refused late. Any thread may use it.
class CallTurns {
 public:
  static constexpr std::size_t kAtOnce = 4;

  struct Turn {
    std::shared_ptr<void> held;  // The call counts until this is destroyed.
    Duration leaderless{};       // How long it waited, if another call found no leader meanwhile.
  };

  // `long_call` is a little longer than it takes to refuse a call, so that those behind hear of the refusal.
  explicit CallTurns(Duration long_call = 800ms) : long_call_(long_call) {}

  void note_no_leader() {
    const std::scoped_lock lock(mutex_);
    ++refusals_;
    ended_.notify_all();
  }

  // Waits for a turn. Fails if the calls' connections
  // would take too many descriptors.
  Result<Turn> take(const Requester& by) {
    const std::size_t most = share_of_descriptors(4 * kDescriptorsOfCall);
    const auto own = [&](Time since) {
      return static_cast<std::size_t>(std::ranges::count_if(
          calls_, [&](const Call& call) { return call.by == by && call.began >= since; }));
    };
    std::unique_lock lock(mutex_);
    const Time came = clock_now();
    const std::uint64_t refusals = refusals_;
    while (own(clock_now() - long_call_) >= kAtOnce && (refusals_ == refusals || calls_.size() >= most))
      ended_.wait_for(lock, long_call_ / 10);
    const Duration leaderless = refusals_ == refusals ? Duration() : clock_now() - came;
    // Near the limit, the places are for credentials that have none yet.
    if (calls_.size() >= (own(kLongAgo) == 0 ? most + kAtOnce : most))
      return failed("the limit on open files allows this replica {} calls at a time; try again", most);
    const auto call = calls_.insert(calls_.end(), {by, clock_now()});
    lock.unlock();
    const auto end = [this, call](void*) {
      const std::scoped_lock ending(mutex_);
      calls_.erase(call);
      ended_.notify_all();
    };
    return Turn{std::shared_ptr<void>(nullptr, end), leaderless};
  }

 private:
  static constexpr std::size_t kDescriptorsOfCall = 24;

  struct Call {
    Requester by;
    Time began;
  };

  Duration long_call_;
  std::uint64_t refusals_ = 0;
  std::mutex mutex_;
  std::condition_variable ended_;
  std::list<Call> calls_;
};

}  // namespace heliostat
