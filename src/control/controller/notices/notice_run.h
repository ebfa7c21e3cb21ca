#pragma once

#include <algorithm>
#include <memory>
#include <span>
#include <vector>

#include "fabric/notice.h"

namespace heliostat {

// Some notices of one job, in order of start. Copies share them, so a snapshot need not wait.
class NoticeRun {
 public:
  NoticeRun() = default;
  explicit NoticeRun(std::vector<Notice> notices) {
    if (!std::ranges::is_sorted(notices, {}, &Notice::start))
      std::ranges::stable_sort(notices, {}, &Notice::start);
    all_ = std::make_shared<const std::vector<Notice>>(std::move(notices));
    keep(*all_);
  }
  [[nodiscard]] NoticeRun merged_with(const NoticeRun& other) const {
    std::vector<Notice> both(size() + other.size());
    std::ranges::merge(left_, other.left_, both.begin(), {}, &Notice::start, &Notice::start);
    return NoticeRun(std::move(both));
  }

  void drop_started(Time now) {
    if (first_start_ <= now) keep({std::ranges::upper_bound(left_, now, {}, &Notice::start), left_.end()});
  }

  [[nodiscard]] std::span<const Notice> notices() const { return left_; }
  [[nodiscard]] std::size_t size() const { return left_.size(); }
  [[nodiscard]] Time first_start() const { return first_start_; }

 private:
  void keep(std::span<const Notice> left) {
    left_ = left;
    first_start_ = left.empty() ? kNever : left.front().start;
  }

  std::shared_ptr<const std::vector<Notice>> all_;
  std::span<const Notice> left_;
  Time first_start_ = kNever;  // Here, so that a sweep of all runs touches none that it leaves alone.
};

}  // namespace heliostat
