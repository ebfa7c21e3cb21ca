#pragma once

#include "fabric/static_router.h"

namespace heliostat::planning {

// How much of a ToR's rotor and static links one pair can use, going by the routes that its traffic takes.
class PairPaths {
 public:
  struct Relays {
    std::int64_t usable_percent =
        0;  // Of the sender's working rotor slots, those that lead on to the receiver.
    // A sender fills its slots evenly. So a relay that it reaches in two, and that has one slot onward, is
    // loaded to 200% of the others.
    std::int64_t skew_percent = 100;
  };

  // `fabric` outlives this.
  explicit PairPaths(const Fabric& fabric) : fabric_(fabric), topology_(fabric), router_(topology_) {}
  PairPaths(const PairPaths&) = delete;
  PairPaths& operator=(const PairPaths&) = delete;

  void set_drained(const DrainSet& drains);
  [[nodiscard]] Relays relays(TorId src, TorId dst) const;
  // The rate at which the busiest link is full, when the pair sprays its traffic over all static uplinks.
  [[nodiscard]] Rate static_rate(TorId src, TorId dst);

 private:
  [[nodiscard]] std::int64_t slots(TorId src, TorId dst) const;

  const Fabric& fabric_;
  Topology topology_;
  StaticRouter router_;
  Outages outages_;
};

}  // namespace heliostat::planning
