#pragma once

#include <span>
#include <vector>

#include "protocol/frame_batcher.h"

namespace heliostat {

// How a host's ToRs put other pairs' bytes into frames on their circuits.
//
// The link model has found room for those bytes at the time when they were sent, but their frames reach a
// relay a period or more later. So a ToR uses only a circuit that it still holds, under its own grant, and
// for a span in which it held it.
class RelayPorts {
 public:
  // The site outlives this.
  RelayPorts(const Site& site, HostId host);

  // The port leads to `dst`, or to kNoTor, from `at` on.
  void change_circuit(Time at, TorId src, SpineId spine, TorId dst, GrantId grant);
  // No circuit will be found to have changed before then.
  void set_horizon(Time horizon) { horizon_ = horizon; }
  // Sends as much of the cargo as the circuits between the two ToRs take, and returns the rest.
  Bytes send(TorId from, TorId to, const Cargo& cargo, const Outages& outages, FrameBatcher<SpineId>& frames);
  // Whether it has a circuit there, or had one so lately that frames which were sent for it may still come.
  [[nodiscard]] bool lately_led(TorId from, TorId to);

  struct Route {
    CircuitRoute route;
    Time ended_at = kNever;
  };
  // A pair's last routes are kept for a while, since its frames leave after the link model has moved on.
  void hear(Time now, const TorRates& rates);
  [[nodiscard]] std::span<const Route> routes(TorId src, TorId dst) const;

 private:
  struct Port {
    GrantId grant;
    Time free_from;  // Of other pairs' frames.
    TorId dst = kNoTor;
  };

  [[nodiscard]] std::span<Port> ports_of(TorId tor);

  const Fabric& fabric_;
  TorId first_;
  Time horizon_ = kLongAgo;
  std::vector<Port> ports_;  // By ToR, then demand-aware spine.
  std::vector<std::vector<std::pair<TorId, Time>>>
      released_;                            // By ToR: where its last circuits led, and until when.
  std::vector<std::vector<Route>> routes_;  // By ToR, in order of destination.
};

}  // namespace heliostat
