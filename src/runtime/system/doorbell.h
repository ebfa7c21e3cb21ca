#pragma once

#include <sys/eventfd.h>

#include <atomic>

#include "runtime/system/shared_memory.h"

namespace heliostat {

// Lets other processes wake a loop, at no cost while it is awake anyway.
//
// The loop says that it will sleep, and then looks for work once more. A peer leaves its work, and then looks
// whether the loop sleeps. So one of the two always sees the other. spec/ring.pml has the model.
class Doorbell {
 public:
  using Sleep =
      std::atomic<std::uint64_t>;  // The number of the loop's present sleep, or 0 while it is awake.
  static_assert(Sleep::is_always_lock_free);

  // `page` holds a Sleep, and the loop waits for the eventfd `bell`.
  static Result<Doorbell> open(const Descriptor& page, Descriptor bell) {
    return Doorbell(HELIO_TRY(SharedMemory::map(page, sizeof(Sleep))), std::move(bell));
  }

  [[nodiscard]] const Descriptor& bell() const { return bell_; }

  // For the loop.
  void will_sleep() { page_.as<Sleep>() = ++sleeps_; }
  void woke() { page_.as<Sleep>().store(0, std::memory_order_relaxed); }

  // For its peers. Others are spared the call only once it is made, as this process may be paused or killed
  // at any moment.
  void ring() {
    std::uint64_t sleep = page_.as<Sleep>();
    if (sleep == 0) return;
    eventfd_write(bell_.get(), 1);
    page_.as<Sleep>().compare_exchange_strong(sleep, 0);
  }

 private:
  Doorbell(SharedMemory page, Descriptor bell) : page_(std::move(page)), bell_(std::move(bell)) {}

  SharedMemory page_;
  Descriptor bell_;
  std::uint64_t sleeps_ = 0;
};

}  // namespace heliostat
