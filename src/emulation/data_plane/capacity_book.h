#pragma once

#include <algorithm>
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
      : each_round_(each_round), longest_queue_(queue), newest_(tors), entries_(tors * kRounds) {}

  // Returns the part of `bytes` that finds no room. They were sent at some time from round `first` to round
  // `last`, and are refused only if no such time would have done. `reserved(round)` is what other traffic
  // takes. A frame too old to judge finds room.
  Bytes admit(std::size_t tor, std::int64_t first, std::int64_t last, Bytes bytes, auto&& reserved) {
    if (last > newest_[tor]) open(tor, last);
    const std::int64_t newest = newest_[tor];
    if (first <= newest - kRounds) return {};
    const auto spare_in = [&](std::int64_t round) {
      return std::max(each_round_ - reserved(round) - entry(tor, round).used, Bytes());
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
      entry(tor, round).queued += round < last ? left - admitted : left;
    }
    return bytes - admitted;
  }

  // A hint that a frame of these rounds is about to be admitted.
  void prefetch(std::size_t tor, std::int64_t first, std::int64_t last) const {
    constexpr std::int64_t kInLine = 64 / sizeof(Entry);
    for (std::int64_t round = first; round < last + kInLine; round += kInLine)
      heliostat::prefetch(std::span(&entries_[place(tor, std::min(round, last))], 1));
  }

  [[nodiscard]] Bytes used(std::size_t tor, std::int64_t round) const {
    const bool known = round <= newest_[tor] && round > newest_[tor] - kRounds;
    return known ? entries_[place(tor, round)].used : Bytes();
  }
  [[nodiscard]] Bytes spare(std::size_t tor, std::int64_t round) const {
    return each_round_ - used(tor, round);
  }

 private:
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
      const Bytes used = std::min(each_round_, queued);
      queued -= used;
      entry(tor, ++newest) = {used, queued};
    }
  }

  Bytes each_round_;
  Bytes longest_queue_;
  std::vector<std::int64_t> newest_;
  std::vector<Entry> entries_;  // By ToR, then round.
};

}  // namespace heliostat
