#pragma once

#include "protocol/event_log.h"
#include "tor/data_plane/data_plane.h"
#include "tor/demand_meter.h"

namespace heliostat {

// The demand-aware circuits that a host's ToRs have installed. Only this class gives the data plane a
// circuit or takes one away, and only on a switch's word or at the end of its lease: promise 1.
class CircuitTable {
 public:
  // The arguments outlive this.
  CircuitTable(const Site& site, HostId host, DataPlane& data_plane, DemandMeter& meter, EventLog& events);

  void install(Time now, SpineId spine, const Confirmation& confirmation);
  // The circuit's last frame is pending when this returns, so a release may follow it.
  void remove(Time at, SpineId spine, TorId src);
  void remove_all(Time at, SpineId spine);

  [[nodiscard]] std::vector<CircuitUp> lit() const;
  [[nodiscard]] const RetargetHistogram& retargets() const { return retargets_; }
  void measure(std::vector<Metric>& metrics) const;

 private:
  // Null if the port is not a demand-aware one of this host.
  std::optional<CircuitUp>* installed(SpineId spine, TorId src);

  const Site& site_;
  HostId host_;
  DataPlane& data_plane_;
  DemandMeter& meter_;
  EventLog& events_;
  std::vector<std::optional<CircuitUp>> ports_;  // By ToR, then spine.
  RetargetHistogram retargets_;
  Duration retarget_time_{};
};

}  // namespace heliostat
