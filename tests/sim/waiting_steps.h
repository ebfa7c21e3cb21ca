// A cluster in which a step waits because the traffic of a circuit that it removes has no other way.
#pragma once

#include "fabric/demand_peaks.h"
#include "sim/carrying.h"

namespace heliostat::operating {

// The parameter is whether the leader dies during the wait.
class StepBehindTraffic : public Carrying, public testing::WithParamInterface<bool> {
 protected:
  explicit StepBehindTraffic(const Fabric& fabric = two_of_each_kind()) : Carrying(fabric) {}

  static ScheduleStep step(Duration at, int spine, int src, int dst) {
    return {at, {{{SpineId(spine), TorId(src), dst < 0 ? kNoTor : TorId(dst)}}}};
  }
  void load_both_circuits(Duration span) {
    send({{0, 1, gbps(560)}}, span);
    wait(200ms);
  }
  void maybe_elect() {
    if (GetParam()) simulator_.kill(leader().first);
    wait(1s);
  }
  Time when_lit(const Circuit& awaited) {
    for (const Time give_up = simulator_.now() + 10s; simulator_.now() < give_up; wait(1ms)) {
      if (std::ranges::count(lit(awaited.spine.value), awaited) > 0) break;
    }
    return simulator_.now();
  }
  std::pair<NodeId, ControllerStatus> leader() {
    std::erase_if(replicas_, [&](NodeId id) { return simulator_.node(id) == nullptr; });
    return Carrying::leader();
  }
};

}  // namespace heliostat::operating
