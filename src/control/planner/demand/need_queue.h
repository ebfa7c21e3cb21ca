// The pairs that the planner has yet to look at.
#pragma once

#include <array>
#include <functional>
#include <queue>
#include <vector>

#include "base/units.h"
#include "control/planner/terms/terms.h"

namespace heliostat::planning {

// Of pairs whose next circuits gain alike, the one that lacks `more` after that goes first. So pairs take
// turns at scarce ports, and none is left with so much that it overflows its own routes, or holds up its job.
constexpr Worth priority_of(Worth gain, int more) {
  constexpr int kMostCounted = 48;  // Keeps a duplex link within the queue's buckets.
  return gain + (gain * std::clamp(more, 0, kMostCounted) / kPriceSteps);
}

// Gives the pair of highest priority first, to within about 5%, in constant time. Pairs of like priority keep
// the order of their rows, which is kind to the caches. A pair may be in it more than once, and with a worth
// that is out of date.
class NeedQueue {
 public:
  [[nodiscard]] bool empty() const { return size_ == 0; }

  void push(Need need, Worth priority) {
    const std::size_t bucket = bucket_of(static_cast<unsigned>(std::max(priority, 0)));
    buckets_[bucket].push_back(need);
    top_ = std::max(top_, bucket);
    ++size_;
  }

  // The need that would come `ahead` pops after the next, if that is quick to tell.
  [[nodiscard]] const Need* peek(std::size_t ahead) const {
    const std::vector<Need>& bucket = buckets_[top_];
    return ahead < bucket.size() ? &bucket[bucket.size() - 1 - ahead] : nullptr;
  }

  Need pop() {
    while (buckets_[top_].empty()) --top_;
    const Need need = buckets_[top_].back();
    buckets_[top_].pop_back();
    --size_;
    return need;
  }

 private:
  static constexpr unsigned kBucketsPerOctave = 16;

  static std::size_t bucket_of(unsigned priority) {
    const auto octave = static_cast<unsigned>(std::bit_width(priority / (2 * kBucketsPerOctave)));
    return (octave * kBucketsPerOctave) + (priority >> octave);
  }

  std::array<std::vector<Need>, std::size_t{kBucketsPerOctave} * std::bit_width(unsigned{kFullLink})>
      buckets_;
  std::size_t top_ = 0;
  std::size_t size_ = 0;
};

// Pairs to look at again later. Entries for one pair and time merge.
class PairTimers {
 public:
  void set(Time when, TorPair pair) { heap_.emplace(when, pair); }
  [[nodiscard]] Time next() const { return heap_.empty() ? kNever : heap_.top().first; }

  TorPair pop() {
    const Entry first = heap_.top();
    while (!heap_.empty() && heap_.top() == first) heap_.pop();
    return first.second;
  }

 private:
  using Entry = std::pair<Time, TorPair>;
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> heap_;
};

}  // namespace heliostat::planning
