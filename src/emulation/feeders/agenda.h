#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <vector>

#include "base/units.h"

namespace heliostat {

// Items that wait for their time, `at`, which is never before that of the last ones taken. It is a radix
// heap, which only ever appends to vectors and scans them: a binary heap of thousands missed the cache on
// every level.
template <class T>
class Agenda {
 public:
  // Duration::max() if it is empty.
  [[nodiscard]] Duration next_due() const {
    return filled_ == 0 ? Duration::max() : buckets_[std::countr_zero(filled_)].earliest;
  }

  void push(const T& item) {
    const int index = std::bit_width(static_cast<std::uint64_t>(item.at.count() ^ taken_at_.count()));
    buckets_[index].items.push_back(item);
    buckets_[index].earliest = std::min(buckets_[index].earliest, item.at);
    filled_ |= std::uint64_t{1} << index;
  }

  // Removes all the items of next_due(), which must exist. They are valid until the next call.
  const std::vector<T>& take_due() {
    taken_at_ = next_due();
    Bucket& bucket = buckets_[std::countr_zero(filled_)];
    filled_ &= filled_ - 1;
    taken_.clear();
    for (const T& item : bucket.items) {
      if (item.at == taken_at_) {
        taken_.push_back(item);
      } else {
        push(item);  // Into an earlier bucket.
      }
    }
    bucket.items.clear();
    bucket.earliest = Duration::max();
    return taken_;
  }

 private:
  struct Bucket {
    std::vector<T> items;
    Duration earliest = Duration::max();
  };

  Duration taken_at_{};
  std::uint64_t filled_ = 0;        // A bit for each bucket.
  std::array<Bucket, 64> buckets_;  // By the highest bit in which an item's time differs from `taken_at_`.
  std::vector<T> taken_;
};

}  // namespace heliostat
