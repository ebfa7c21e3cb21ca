// The pairs that the planner has yet to look at.
#pragma once

#include <array>
#include <functional>
#include <queue>
#include <vector>

#include "base/units.h"
#include "control/planner/shards.h"
#include "control/planner/wire.h"

namespace heliostat::planning {

// Needs in the order that they came.
class NeedLine {
 public:
  [[nodiscard]] bool empty() const { return next_ == needs_.size(); }
  // Empties `more`.
  void append(std::vector<Need>& more) {
    if (2 * next_ >= needs_.size()) {
      needs_.erase(needs_.begin(), needs_.begin() + static_cast<std::ptrdiff_t>(std::exchange(next_, 0)));
    }
    needs_.insert(needs_.end(), more.begin(), more.end());
    more.clear();
  }
  // The need that would come `ahead` pops after the next.
  [[nodiscard]] const Need* peek(std::size_t ahead) const {
    return next_ + ahead < needs_.size() ? &needs_[next_ + ahead] : nullptr;
  }
  Need pop() { return needs_[next_++]; }

 private:
  std::vector<Need> needs_;
  std::size_t next_ = 0;
};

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

  // How many needs share the highest priority. The queue must not be empty.
  std::size_t top_size() {
    while (buckets_[top_].empty()) --top_;
    return buckets_[top_].size();
  }

  Need pop() {
    top_size();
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

// Ends to visit, each once however often it is added. A part of a round may add the ends that it owns.
class EndSet {
 public:
  EndSet(std::size_t tors, const Shards& shards)
      : shards_(shards), member_(2 * tors), added_{PerShard<Ends>(shards), PerShard<Ends>(shards)} {}

  void add(End end) {
    if (std::exchange(member_[end], 1) == 0)
      added_.at(sends(end) ? 0 : 1)[shards_.of(tor_of(end))].push_back(end);
  }
  // Whether there is an end to pop.
  bool any() {
    for (PerShard<Ends>& side : added_) {
      for (Ends& ends : side.all()) {
        if (ends.empty()) continue;
        ends_.insert(ends_.end(), ends.begin(), ends.end());
        ends.clear();
      }
    }
    return !ends_.empty();
  }
  [[nodiscard]] const End* next() const { return ends_.empty() ? nullptr : &ends_.back(); }
  End pop() {
    const End end = ends_.back();
    ends_.pop_back();
    member_[end] = 0;
    return end;
  }

 private:
  using Ends = std::vector<End>;

  const Shards& shards_;
  IdVector<End, std::uint8_t> member_;
  std::array<PerShard<Ends>, 2> added_;
  Ends ends_;
};

}  // namespace heliostat::planning
