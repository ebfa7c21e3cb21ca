#pragma once

#include <algorithm>
#include <utility>

#include "base/units.h"
#include "drivers/gnmi/ocs_terms.h"

namespace heliostat {

// Makes up for two things that a server which samples its state does not say. Not thread-safe.
//
// One is how often it samples, which need not be what was asked for. The other is that a leaf has gone: it
// just stops sending it. So when a port that is not moving or lit repeats its status, with no word of its
// peer in between, it has none.
class SampleWatch {
 public:
  static constexpr Duration kLongestPeriod = 60s;

  explicit SampleWatch(std::size_t ports) : ports_(ports) {}

  // Adds the peers that have gone.
  void take(Time now, StateChanges& changes) {
    for (const auto& [src, peer] : changes.peers) ports_[src].told_peer = true;
    for (const auto& [port, status] : changes.statuses) {
      if (port.receives) continue;
      const Seen before = std::exchange(ports_[port.tor], {status, now});
      if (status != before.status || before.at == kNever) continue;
      longest_gap_ = std::max(longest_gap_.value_or(0s), now - before.at);
      if (status != PortStatus::kTuned && status != PortStatus::kTuning && !before.told_peer)
        changes.peers.emplace_back(port.tor, Peer());
    }
  }
  // The longest, until two samples have come.
  [[nodiscard]] Duration period() const {
    return std::min(longest_gap_.value_or(kLongestPeriod), kLongestPeriod);
  }

 private:
  struct Seen {
    PortStatus status = PortStatus::kAbsent;
    Time at = kNever;
    bool told_peer = false;  // Since that status.
  };

  IdVector<TorId, Seen> ports_;
  std::optional<Duration> longest_gap_;
};

}  // namespace heliostat
