// The [data_plane] section of a fabric file.
#pragma once

#include <algorithm>

#include "base/units.h"

namespace heliostat {

struct DataPlaneSettings {
  Duration frame_period = 10ms;
  Duration arrival_period = 5ms;
  Duration arrival_notice = 500us;
  Bytes packet = Bytes(1500);
  bool relay_over_circuits = true;

  // The longest stretch of time over which a ToR's queues are settled at once.
  [[nodiscard]] Duration longest_step() const { return std::min(arrival_period, frame_period); }

  // How often a ToR reads its counters. The second read after a change shows the whole new rate.
  [[nodiscard]] Duration counter_period() const { return std::min(arrival_notice / 2, longest_step()); }

  static void keys(auto& self, auto& key) {
    key("frame_period_us", self.frame_period, 10us, 100ms, "Usual span of traffic that one frame stands for");
    key("arrival_period_us", self.arrival_period, 10us, 100ms,
        "Longest sample of steady arrivals, if shorter than a frame");
    key("arrival_notice_us", self.arrival_notice, 10us, 100ms,
        "Time within which a ToR learns that a pair's rate has changed. It reads its counters twice in this "
        "time");
    key("packet_bytes", self.packet, Bytes(64), Bytes(65536), "Size of a packet");
    key("relay_over_circuits", self.relay_over_circuits,
        "Whether traffic that finds no other room may take what other pairs leave of their circuits");
  }
};

}  // namespace heliostat
