#pragma once

#include <functional>
#include <memory>

#include "agents/tor/tor_driver.h"
#include "agents/tor/uplink_ports.h"
#include "protocol/event_log.h"

namespace heliostat {

// The parts of an agent that its driver may use. They outlive the driver. Only in-band traffic needs any but
// the first.
struct TorAgentParts {
  ArrivalListener& arrivals;
  UplinkPorts& uplinks;
  Ledger& ledger;
  EventLog& events;
};
using MakeTorDriver = std::function<std::unique_ptr<TorDriver>(const TorAgentParts&)>;

// Reports the demand of one process's range of ToRs, and holds their leases and circuits.
std::unique_ptr<Node> make_tor_agent(const Site& site, HostId host, const Boot& boot,
                                     const MakeTorDriver& make_driver);

}  // namespace heliostat
