#pragma once

#include "drivers/gnmi/ocs_terms.h"

namespace heliostat {

// A server that samples its state need not say that a leaf has gone: it just stops sending it. So when a port
// that is not moving or lit repeats its status, with no word of its peer in between, it has none. Not
// thread-safe.
class SampledPeers {
 public:
  explicit SampledPeers(std::size_t ports) : ports_(ports) {}

  // Adds the peers that have gone.
  void complete(StateChanges& changes) {
    for (const auto& [src, peer] : changes.peers) ports_[src].told_peer = true;
    for (const auto& [port, status] : changes.statuses) {
      if (port.receives) continue;
      const Seen before = std::exchange(ports_[port.tor], {status, false});
      const bool idle = status != PortStatus::kTuned && status != PortStatus::kTuning;
      if (idle && status == before.status && !before.told_peer) changes.peers.emplace_back(port.tor, Peer());
    }
  }

 private:
  struct Seen {
    PortStatus status = PortStatus::kAbsent;
    bool told_peer = false;  // Since that status.
  };

  IdVector<TorId, Seen> ports_;
};

}  // namespace heliostat
