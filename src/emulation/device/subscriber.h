#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>

#include "emulation/device/state_view.h"

namespace heliostat {

struct Publication {
  GnmiTime time = 0;
  std::vector<PortRow> rows;
};

// What one subscriber has yet to read. Any thread may call it.
class Subscriber {
 public:
  // A null publication marks the end of the first values.
  void add(std::shared_ptr<const Publication> publication) {
    std::unique_lock lock(mutex_);
    overrun_ = overrun_ || queue_.size() >= kMostQueued;
    if (!overrun_) queue_.push_back(std::move(publication));
    lock.unlock();
    changed_.notify_one();
  }

  GnmiResult<std::shared_ptr<const Publication>> take(const std::stop_token& stop) {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, stop, [&] { return !queue_.empty(); });
    if (stop.stop_requested()) return std::unexpected(GnmiError{.message = "cancelled"});
    if (overrun_)
      return std::unexpected(
          GnmiError{GnmiError::Code::kResourceExhausted, "the subscriber reads too slowly"});
    std::shared_ptr<const Publication> first = std::move(queue_.front());
    queue_.pop_front();
    return first;
  }

 private:
  static constexpr std::size_t kMostQueued = 1 << 16;

  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::deque<std::shared_ptr<const Publication>> queue_;
  bool overrun_ = false;
};

}  // namespace heliostat
