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

  // If it is time to report, returns a time since which there have been too many. That is as late as it can
  // be, so that a short circuit is not taken to have lost them as its light came.
  std::optional<Time> add(Time now, const BadPackets& bad) {
    Window& window = windows_[{bad.spine, bad.tor}];
    if (now >= window.end) window = {now + kWindow, window.reported_at};
    if (window.count == 0 || bad.count >= kTooMany) window.since = bad.since;
    window.count += std::min(bad.count, kTooMany);
    if (window.count >= kTooMany) {
      window.too_many_since = window.since;
      window.count = 0;
    }
    if (!window.too_many_since || now < window.reported_at + kBetweenReports) return std::nullopt;
    return std::exchange(window, {.reported_at = now}).too_many_since;
  }

 private:
  // It starts with a port's first bad packet since its last report.
  struct Window {
    Time end = kLongAgo;
    Time reported_at = kLongAgo;
    std::uint64_t count = 0;
    Time since = kLongAgo;  // Of those that are counted.
    std::optional<Time> too_many_since;
  };

  std::map<std::pair<SpineId, TorId>, Window> windows_;
};

}  // namespace heliostat
