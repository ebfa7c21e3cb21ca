#pragma once

#include <algorithm>
#include <utility>
#include <vector>

#include "base/prefetch.h"
#include "base/units.h"

namespace heliostat {

// What one resource of each ToR has carried in each recent round, and what waited for a later one. Frames are
// charged to the rounds in which their bytes were sent, and what does not fit there takes the spare room of
// the rounds after. So the total that finds room does not depend on when frames come, or in which order.
// ToRs count from 0.
class CapacityBook {
 public:
  static constexpr std::int64_t kRounds = 64;  // That are remembered.

  // `queue` is how much may wait for a later round.
  CapacityBook(std::size_t tors, Bytes each_round, Bytes queue)
      : longest_queue_(queue),
        sizes_(tors, {each_round, each_round}),
        newest_(tors),
        entries_(tors * kRounds) {}

  // For the two resources together. It starts empty.
  friend CapacityBook operator+(const CapacityBook& a, const CapacityBook& b) {
    return {a.sizes_.size(), a.size(0, 0) + b.size(0, 0), a.longest_queue_ + b.longest_queue_};
  }

  // For a ToR whose resource differs from the start.
  void set_first_size(std::size_t tor, Bytes each_round) { sizes_[tor] = {each_round, each_round}; }
  // The resource is found in round `now` to carry so much. Senders learn that at other times, so the larger
  // amount holds for a few rounds either way.
  void resize(std::size_t tor, std::int64_t now, Bytes each_round) {
    constexpr std::int64_t kUncertain = 2;
    Size& size = sizes_[tor];
    if (each_round == size.later) return;
    const Bytes before = std::max(size.at(now - kRounds / 4), size.later);
    size = {before, each_round, each_round < before ? now + kUncertain : now - kUncertain};
  }
  [[nodiscard]] Bytes size(std::size_t tor, std::int64_t round) const { return sizes_[tor].at(round); }

  // Returns the part of `bytes` that finds no room. They were sent at some time from round `first` to round
  // `last`, and are refused only if no such time would have done. A frame too old to judge finds room.
  Bytes admit(std::size_t tor, std::int64_t first, std::int64_t last, Bytes bytes) {
    if (last > newest_[tor]) open(tor, last);
    const std::int64_t newest = newest_[tor];
    if (first <= newest - kRounds) return {};
    const auto spare_in = [&](std::int64_t round) {
      return std::max(size(tor, round) - entry(tor, round).used, Bytes());
    };
    if (first == last && bytes <= spare_in(first)) {
      entry(tor, first).used += bytes;
      return {};
    }
    Bytes admitted = bytes;
    Bytes carried;
    for (std::int64_t round = first; round <= newest && carried < admitted; ++round) {
      carried += spare_in(round);
      if (round >= last) admitted = std::min(admitted, carried + longest_queue_ - entry(tor, round).queued);
    }
    Bytes left = admitted;
    for (std::int64_t round = first; round <= newest && (left > Bytes() || round < last); ++round) {
      const Bytes taken = std::min(left, spare_in(round));
      left -= taken;
      entry(tor, round).used += taken;
      Bytes& queued = entry(tor, round).queued;
      const Bytes before = std::exchange(queued, queued + (round < last ? left - admitted : left));
      waited_ += std::max(queued, Bytes()) - std::max(before, Bytes());
    }
    return bytes - admitted;
  }

  // A hint that a frame of these rounds is about to be admitted.
  void prefetch(std::size_t tor, std::int64_t first, std::int64_t last) const {
    constexpr std::int64_t kInLine = 64 / sizeof(Entry);
    heliostat::prefetch(std::span(&sizes_[tor], 1));
    heliostat::prefetch(std::span(&newest_[tor], 1));
    for (std::int64_t round = first; round < last + kInLine; round += kInLine)
      heliostat::prefetch(std::span(&entries_[place(tor, std::min(round, last))], 1));
  }

  // What has waited at the end of a round, summed over all rounds and ToRs.
  [[nodiscard]] Bytes waited() const { return waited_ - ByteCounter(); }

  [[nodiscard]] Bytes used(std::size_t tor, std::int64_t round) const {
    const bool known = round <= newest_[tor] && round > newest_[tor] - kRounds;
    return known ? entries_[place(tor, round)].used : Bytes();
  }

 private:
  // What it carries in a round.
  struct Size {
    Bytes earlier;
    Bytes later;
    std::int64_t changes_in = 0;

    [[nodiscard]] Bytes at(std::int64_t round) const { return round < changes_in ? earlier : later; }
  };
  struct Entry {
    Bytes used;
    Bytes queued;  // At the round's end, less the bytes that may have been sent only after it.
  };

  static std::size_t place(std::size_t tor, std::int64_t round) {
    return tor * kRounds + static_cast<std::size_t>(round) % kRounds;
  }
  Entry& entry(std::size_t tor, std::int64_t round) { return entries_[place(tor, round)]; }

  void open(std::size_t tor, std::int64_t round) {
    std::int64_t& newest = newest_[tor];
    Bytes queued = round - newest > kRounds ? Bytes() : entry(tor, newest).queued;
    for (newest = std::max(newest, round - kRounds); newest < round;) {
      const Bytes used = std::min(size(tor, newest + 1), queued);
      queued -= used;
      entry(tor, ++newest) = {used, queued};
      waited_ += std::max(queued, Bytes());
    }
  }

  Bytes longest_queue_;
  ByteCounter waited_;
  std::vector<Size> sizes_;
  std::vector<std::int64_t> newest_;
  std::vector<Entry> entries_;  // By ToR, then round.
};

}  // namespace heliostat
