#pragma once

#include <vector>

#include "protocol/node.h"

namespace heliostat {

// Watches what reaches a host for traffic that has come through a drained part.
class DrainUse {
 public:
  explicit DrainUse(const Site& site);

  // A part that is new to the list counts as used now.
  void set(Time now, const DrainSet& drains);
  void note(Time now, SpineId spine, const Traffic& traffic);
  void use(Time now, const Drain& part);
  // Forgets the uses that are so old that no frame routed before them can still be on its way.
  void expire(Time now);

  [[nodiscard]] const DrainSet& drains() const { return drains_; }
  // As in OrderProgress.
  [[nodiscard]] const DrainBits& in_use() const { return in_use_; }

 private:
  Duration quiet_span_;
  DrainSet drains_;
  std::vector<Time> used_at_;  // Of each.
  DrainBits in_use_;
};

}  // namespace heliostat
