#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <utility>

#include "protocol/traffic.h"

namespace heliostat {

// Tells the second copy of a flow note from the first. A note whose other copy never comes is forgotten
// after a minute or two, or sooner if there are very many.
class NoteCopies {
 public:
  bool is_first(Time now, const FlowNote& note) {
    if (now >= turn_at_ || newer_.size() >= kMostNotes) {
      older_ = std::exchange(newer_, {});
      turn_at_ = now + 1min;
    }
    const std::uint64_t key =
        (std::uint64_t{note.batch} << 32U) | (std::uint64_t{note.src.value} << 16U) | note.dst.value;
    return newer_.erase(key) == 0 && older_.erase(key) == 0 && newer_.insert(key).second;
  }

 private:
  static constexpr std::size_t kMostNotes = 1 << 20;

  boost::unordered_flat_set<std::uint64_t> newer_;
  boost::unordered_flat_set<std::uint64_t> older_;
  Time turn_at_ = kLongAgo;
};

}  // namespace heliostat
