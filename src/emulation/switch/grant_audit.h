#pragma once

#include <vector>

#include "agents/switch/port_timers.h"
#include "emulation/switch/light.h"
#include "protocol/node.h"

namespace heliostat {

// Counts what breaks promise 1 on one demand-aware spine. It trusts neither agent: it reads the messages
// between them, and watches the light.
//
// A grant lasts from its confirmation until its release, the host's next session, the end of the lease, or a
// move of its mirror, whichever is first. All of those are put on the host's clock, as a frame's span is. So
// the verdict does not depend on when the frame arrives. On a duplex spine, a circuit has light only while
// its reverse has.
class GrantAudit {
 public:
  // The arguments outlive this.
  GrantAudit(const Site& site, Incarnation boot, Light& light, Ledger& ledger);

  // After each tick of the agent: for each message that it had received, then once, then for each that it
  // sent.
  void heard(Time now, HostId host, const Uplink& uplink);
  void watch_light(Time now);
  void told(Time now, HostId host, const Downlink& downlink);

  // Removes the circuit frames and probes that did not get through, and enters them in the ledger.
  void screen(Time now, HostId host, Frames& frames);

 private:
  // A host's clock showed at least `shown` when ours showed `at`.
  struct Reading {
    Time shown = kLongAgo;
    Time at = kLongAgo;

    // The least that it can show at `now`.
    [[nodiscard]] Time least_at(Time now) const;
  };

  // One boot of a host.
  struct Holder {
    Incarnation boot;
    std::uint64_t session = 0;
    Time lease_end = kLongAgo;
    Reading newest;
    Reading furthest;  // The one that puts its clock furthest ahead.
  };

  // Its times are by the host's clock.
  struct alignas(kCacheLineBytes) Grant {
    GrantId id;
    Incarnation holder;
    Time from;
    Time until = kNever;   // While it is open.
    Time cut_at = kNever;  // By a fault of the device.
    Time used_until = kLongAgo;
    std::uint32_t last_packets = 0;  // In the frame that ended at `used_until`.
    TorId dst = kNoTor;
    bool framed = false;  // Probes and other pairs' frames do not count, as they overtake its own.
  };

  Holder* find_holder(HostId host, Incarnation boot);
  [[nodiscard]] bool carried(TorId src, TorId dst, Time since) const;
  void begin(Time now, const Holder& holder, const Confirmation& confirmation);
  void retire(TorId src);
  Grant* find_grant(TorId src, GrantId id);
  [[nodiscard]] bool too_late_to_judge(const Holder* holder, const CircuitFrame& frame) const;
  void end(Grant& grant, const Holder& holder, Time host_time);
  void lose_light(Time now, TorId src, Light::Cause cause);
  std::optional<DropCause> judge(Time now, const Holder* holder, const CircuitFrame& frame);
  // Returns whether any of the frame arrives, and takes out of it what was sent after its device failed.
  bool let_through(Time now, const Holder* holder, CircuitFrame& frame);

  const Site& site_;
  Incarnation boot_;
  Light& light_;
  Ledger& ledger_;
  IdVector<HostId, std::vector<Holder>> holders_;  // Newest last.
  IdVector<TorId, Grant> latest_;
  IdVector<TorId, TorId> last_sender_to_;     // On a duplex spine: by the newest grant for each receiver.
  IdVector<TorId, std::vector<Grant>> past_;  // Newest last.
};

}  // namespace heliostat
