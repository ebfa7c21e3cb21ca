// The [rehearsal] section of a fabric file: what things cost in virtual time, and what is lost.
#pragma once

#include "base/units.h"

namespace heliostat {

struct RehearsalSettings {
  Duration hop = 100us;
  Duration disk_sync = 500us;
  Duration planning_step = 20ns;
  std::int64_t lost_reports_percent = 0;
  Duration lost_reports_span = 200ms;

  static void keys(auto& self, auto& key) {
    key("hop_us", self.hop, 1us, 100ms, "One-way delay of the control network");
    key("disk_sync_us", self.disk_sync, 1us, 1s, "Time for a replica to sync its disk");
    key("planning_step_ns", self.planning_step, 0ns, 1ms, "Time charged for each unit of a planner's work");
    key("lost_reports_percent", self.lost_reports_percent, 0, 100,
        "Chance that a host's reports to one collector are all lost for a span");
    key("lost_reports_span_ms", self.lost_reports_span, 1ms, 60s, "Length of such a span");
  }
};

}  // namespace heliostat
