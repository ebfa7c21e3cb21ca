#pragma once

#include <algorithm>
#include <vector>

#include "base/units.h"

namespace heliostat {

// Stands in for the link model while that is late. It takes every ToR to relay what this host's ToRs send to
// relays in the mean, so that the fabric's links carry no more than they can in all.
class TransitGuess {
 public:
  // In thousandths of a ToR's uplinks, the part that its own bytes may take, or do.
  struct Parts {
    std::int64_t relayed = 0;
    std::int64_t statics = 0;
  };
  static constexpr std::int64_t kWhole = 1000;

  explicit TransitGuess(std::size_t tors) : loads_(tors) {}

  // Of the ToR at this place in the host: its load on all links, over its own uplinks.
  void note(std::size_t index, Parts load) {
    load = {std::min(load.relayed, kWhole), std::min(load.statics, kWhole)};
    all_.relayed += load.relayed - loads_[index].relayed;
    all_.statics += load.statics - loads_[index].statics;
    loads_[index] = load;
  }
  void clear(std::size_t index) {
    if (all_.relayed + all_.statics > 0) note(index, {});
  }

  // A static route has so many thousandths of hops.
  [[nodiscard]] Parts own_parts(std::int64_t static_hops) const {
    const std::int64_t tors = std::ssize(loads_);
    return {kWhole * kWhole / (kWhole + (all_.relayed / tors)),
            kWhole * kWhole / (kWhole + (all_.statics / tors * (static_hops - kWhole) / kWhole))};
  }

 private:
  std::vector<Parts> loads_;
  Parts all_;
};

}  // namespace heliostat
