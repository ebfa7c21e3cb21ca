#pragma once

#include <algorithm>

#include "protocol/node.h"

namespace heliostat {

// Gathers the steps that one host tells a switch, or that the switch passes on to one host. The first after
// a pause leaves at once.
class LoadNews {
 public:
  // Keeps the switch to 8,000 messages a second each way.
  static Duration gap(const Site& site) {
    return 125us * static_cast<std::int64_t>(std::max<std::size_t>(site.layout.hosts, 4));
  }

  explicit LoadNews(const Site& site) : gap_(gap(site)) {}

  void add(std::span<const LoadStep> steps) { steps_.insert(steps_.end(), steps.begin(), steps.end()); }

  // Calls `tell(steps)` if that is due, and returns when to ask again.
  Time advance(Time now, auto&& tell) {
    if (steps_.empty()) return kNever;
    if (now < next_at_) return next_at_;
    next_at_ = next_multiple(now, gap_);
    tell(std::exchange(steps_, {}));
    return kNever;
  }

 private:
  Duration gap_;
  Time next_at_ = kLongAgo;
  std::vector<LoadStep> steps_;
};

}  // namespace heliostat
