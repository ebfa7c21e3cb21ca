#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "base/ids.h"

namespace heliostat {

// Keeps a figure that is slow to work out for a pair of ToRs. It starts afresh when it is full.
template <class T>
class PairCache {
 public:
  T get(TorId src, TorId dst, auto&& work_out) {
    if (known_.size() == kMostPairs) clear();
    const auto [entry, is_new] = known_.try_emplace((std::uint32_t{src.value} << 16U) | dst.value);
    if (is_new) entry->second = work_out();
    return entry->second;
  }
  void clear() { known_.clear(); }

 private:
  static constexpr std::size_t kMostPairs = 1 << 14;

  boost::unordered_flat_map<std::uint32_t, T> known_;
};

}  // namespace heliostat
