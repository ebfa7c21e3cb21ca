#pragma once

#include <map>

#include "agents/tor/tor_driver.h"

namespace heliostat {

// Decides when a ToR has had so many bad packets from a spine that its switch should hear of it. It goes by
// their number and not their share, since a circuit that carries little also loses little.
class BadPacketWatch {
 public:
  static constexpr std::uint64_t kTooMany = 10;
  // That leaves as long again for a driver to read its counters.
  static constexpr Duration kWindow = Uplink::kOldestBadPacket / 2;
  static constexpr Duration kBetweenReports = 10ms;

  // Returns true if it is time to report. A window starts with a port's first bad packet since its last
  // report.
  bool add(Time now, const BadPackets& bad) {
    Window& window = windows_[{bad.spine, bad.tor}];
    if (now >= window.end) window = {now + kWindow, window.reported_at};
    window.count += std::min(bad.count, kTooMany);
    if (window.count < kTooMany || now < window.reported_at + kBetweenReports) return false;
    window = {.reported_at = now};
    return true;
  }

 private:
  struct Window {
    Time end = kLongAgo;
    Time reported_at = kLongAgo;
    std::uint64_t count = 0;
  };

  std::map<std::pair<SpineId, TorId>, Window> windows_;
};

}  // namespace heliostat
