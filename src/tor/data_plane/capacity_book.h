#pragma once

#include <algorithm>
#include <vector>

#include "base/prefetch.h"
#include "base/units.h"

namespace heliostat {

// What one resource of each ToR has carried in each recent round. Frames are charged to the round in which
// their bytes were sent, so the order and the delay with which they come make no difference. ToRs count from
// 0.
class CapacityBook {
 public:
  // `queue` is how much may wait for a later round.
  CapacityBook(std::size_t tors, Bytes each_round, Bytes queue)
      : each_round_(each_round), longest_queue_(queue), queues_(tors), used_(tors * kRounds) {}

  // Returns the part of `bytes` that finds no room, when `reserved` of the round is taken by other traffic.
  // A frame too old to judge finds room.
  Bytes admit(std::size_t tor, std::int64_t round, Bytes bytes, Bytes reserved = Bytes()) {
    if (round > newest_) open(round);
    if (round <= newest_ - kRounds) return {};
    Bytes& used = used_[row(round) + tor];
    const Bytes taken = std::clamp(each_round_ - reserved - used, Bytes(), bytes);
    used += taken;
    if (taken == bytes) return {};
    const Bytes queued = std::min(longest_queue_ - queues_[tor], bytes - taken);
    queues_[tor] += queued;
    return bytes - taken - queued;
  }

  // A hint that a frame which began in `round` is about to be admitted.
  void prefetch(std::size_t tor, std::int64_t round) const {
    heliostat::prefetch(std::span(&used_[row(round) + tor], 1));
    heliostat::prefetch(std::span(&used_[row(round + 1) + tor], 1));
  }

  [[nodiscard]] Bytes used(std::size_t tor, std::int64_t round) const {
    return round <= newest_ && round > newest_ - kRounds ? used_[row(round) + tor] : Bytes();
  }
  [[nodiscard]] Bytes spare(std::size_t tor, std::int64_t round) const {
    return each_round_ - used(tor, round);
  }

 private:
  static constexpr std::int64_t kRounds = 32;

  [[nodiscard]] std::size_t row(std::int64_t round) const {
    return static_cast<std::size_t>(round) % kRounds * queues_.size();
  }

  void open(std::int64_t round) {
    if (round - newest_ > kRounds) {
      newest_ = round - kRounds;
      std::ranges::fill(queues_, Bytes());
    }
    while (newest_ < round) {
      std::size_t cell = row(++newest_);
      for (Bytes& queue : queues_) queue -= used_[cell++] = std::min(each_round_, queue);
    }
  }

  Bytes each_round_;
  Bytes longest_queue_;
  std::int64_t newest_ = 0;
  std::vector<Bytes> queues_;
  std::vector<Bytes> used_;  // By round, then ToR, so that the few rounds in use stay in the cache.
};

}  // namespace heliostat
