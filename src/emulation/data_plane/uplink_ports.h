#pragma once

#include "emulation/links/clock_offset.h"
#include "fabric/topology.h"
#include "protocol/ingress.h"

namespace heliostat {

// A ToR's port on a demand-aware spine, and the grant under which it may send.
struct GrantedPort {
  SpineId spine;
  GrantId grant;
};

// How far a host's steps may fall behind while it waits for a feed or a spine that has stalled.
inline Duration longest_wait_for_stall(const Fabric& fabric) {
  constexpr Duration kMost = 2s;  // What waits takes memory.
  return std::max(std::min(fabric.control.lease, kMost), fabric.control.quiet_after);
}

// A host's links to the spines, as its data plane sees them.
class UplinkPorts {
 public:
  virtual ~UplinkPorts() = default;

  // Spines whose link is closed or that have gone quiet, and ToRs that the spines cannot reach; and what is
  // drained.
  [[nodiscard]] virtual const Outages& outages() const = 0;
  // The same without the drains, which still work.
  [[nodiscard]] virtual const Outages& failures() const { return outages(); }
  // A link that falls silent is avoided after `quiet_after`, and closes after a lease. In between, its far
  // end is awaited, since it may only be stalled. No byte is dropped for the lack of such a link.
  //
  // The failures, less the hosts that the spines await.
  [[nodiscard]] virtual const Outages& failures_but_stalls() const { return failures(); }
  // Whether this host awaits some spine, or some spine awaits a host that others still reach.
  [[nodiscard]] virtual bool awaits_links() const { return false; }
  // How far this host's clock is ahead of the spine's.
  [[nodiscard]] virtual ClockOffset clock(SpineId /*spine*/) const { return {}; }
  // The last time for which this host did not run, and that was long enough for others to take it for down.
  struct Stall {
    Time from = kLongAgo;
    Time until = kLongAgo;
  };
  [[nodiscard]] virtual Stall last_stall() const { return {}; }

  // What is added here leaves in one message at the end of this tick. If the link is closed by then,
  // the link layer counts it as dropped.
  virtual Traffic& traffic_for(SpineId spine) = 0;
};

}  // namespace heliostat
