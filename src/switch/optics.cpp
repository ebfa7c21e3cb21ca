#include "switch/optics.h"

#include "base/check.h"

namespace heliostat {

Optics::Optics(const Fabric& fabric)
    : dark_(fabric.demand_aware.reconfiguration),
      overlapping_(fabric.demand_aware.overlapping_moves),
      matching_(fabric.tors),
      ports_(fabric.tors) {}

void Optics::connect(Time now, TorId src, TorId dst) {
  HELIO_CHECK(can_move(now));
  matching_.connect(src, dst);
  ports_[src] = {.turned_at = now + dark_};
  last_start_ = now;
}

}  // namespace heliostat
