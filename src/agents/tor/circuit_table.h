#pragma once

#include "agents/tor/demand_meter.h"
#include "agents/tor/tor_driver.h"
#include "protocol/event_log.h"

namespace heliostat {

// The demand-aware circuits that a host's ToRs have installed. Only this class gives the driver a
// circuit or takes one away, and only on a switch's word or at the end of its lease: promise 1.
class CircuitTable {
 public:
  // The arguments outlive this.
  CircuitTable(const Site& site, HostId host, TorDriver& driver, DemandMeter& meter, EventLog& events);

  void install(Time now, SpineId spine, const Confirmation& confirmation);
  // A release may follow once the driver has drained the port.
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
  TorDriver& driver_;
  DemandMeter& meter_;
  EventLog& events_;
  std::vector<std::optional<CircuitUp>> ports_;  // By ToR, then spine.
  RetargetHistogram retargets_;
  Duration retarget_time_{};
};

}  // namespace heliostat
