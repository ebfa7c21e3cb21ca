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

  // Returns true at most once in each window, which starts with a port's first bad packet.
  bool add(Time now, const BadPackets& bad) {
    Window& window = windows_[{bad.spine, bad.tor}];
    if (now >= window.end) window = {now + kWindow};
    const std::uint64_t before = std::exchange(window.count, window.count + std::min(bad.count, kTooMany));
    return before < kTooMany && window.count >= kTooMany;
  }

 private:
  struct Window {
    Time end = kLongAgo;
    std::uint64_t count = 0;
  };

  std::map<std::pair<SpineId, TorId>, Window> windows_;
};

}  // namespace heliostat
