#pragma once

#include <algorithm>
#include <map>

#include "base/ids.h"
#include "base/units.h"

namespace heliostat {

// Bytes for a host's ToRs that are known to be lost before their frames have come. Each loss is taken from
// the frames of its own round. Taken from whichever came next, it would empty some rounds and spare others.
class DatedLosses {
 public:
  // A round is forgotten so many rounds later.
  explicit DatedLosses(std::int64_t rounds_kept) : rounds_kept_(rounds_kept) {}

  [[nodiscard]] bool any(TorId tor, std::int64_t first, std::int64_t last) const {
    for (std::int64_t round = first; !owed_.empty() && round <= last; ++round) {
      if (owed_.contains({round, tor})) return true;
    }
    return false;
  }

  void add(TorId tor, std::int64_t round, Bytes bytes) {
    if (bytes == Bytes()) return;
    Bytes& owed = owed_[{round, tor}];
    owed = std::min(owed + bytes, kMost);
  }
  // Returns how many of these bytes are lost.
  Bytes take(TorId tor, std::int64_t round, Bytes bytes) {
    const auto found = owed_.find({round, tor});
    if (found == owed_.end()) return {};
    const Bytes lost = std::min(found->second, bytes);
    found->second -= lost;
    if (found->second == Bytes()) owed_.erase(found);
    return lost;
  }
  void forget_old(std::int64_t round_now) {
    while (!owed_.empty() && owed_.begin()->first.first < round_now - rounds_kept_)
      owed_.erase(owed_.begin());
  }

 private:
  static constexpr Bytes kMost{std::int64_t{1} << 60};

  std::int64_t rounds_kept_;
  std::map<std::pair<std::int64_t, TorId>, Bytes> owed_;
};

}  // namespace heliostat
