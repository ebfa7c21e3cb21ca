#pragma once

#include "agents/tor/demand_meter.h"
#include "experiment/fast/outlet.h"

namespace heliostat::fast {

// A span of time on its way through the engine's phases, with what each leaves for those after it. The phases
// share nothing else, so different ones can work on different windows at once.
struct Window {
  struct alignas(kCacheLineBytes) OfHost {
    std::vector<TrafficChange> traffic;
    std::vector<ReportOnItsWay> reports;
    std::vector<DemandMeter::NeedChange> needs;
    std::vector<CircuitChange> circuits;
    std::vector<LoadChange> loads;
    std::optional<Time> restated_from;  // If the loads start from silence.
    LoadAnswer answer;
    IdVector<HostId, Delivery> sent;
    bool sent_any = false;
    Time stepped_until = kLongAgo;  // As SendingTors has it.
    Record record;
  };

  explicit Window(std::size_t host_count) : hosts(host_count) {
    for (OfHost& host : hosts) host.sent.resize(host_count);
  }

  Time end;
  Time sent_until;  // As far as the link model has got, which is how far the ToRs send.
  bool all_hosts_busy = false;
  bool ends_warm_up = false;  // Its records then have each ToR's totals, as the last ones do.
  std::vector<Orders> orders;
  std::optional<Ration> ration;  // For the hosts to follow from the next window on.
  IdVector<HostId, OfHost> hosts;
  Record leader;
};

}  // namespace heliostat::fast
