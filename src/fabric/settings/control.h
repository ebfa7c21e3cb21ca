// The [control] section of a fabric file: reports, leases and the pace of the loop.
#pragma once

#include <algorithm>

#include "base/units.h"

namespace heliostat {

struct ControlSettings {
  Duration report_period = 10ms;
  bool urgent_reports = true;
  Duration stale_after = 40ms;
  Duration lease = 1000ms;
  Duration quiet_after = 250ms;
  Duration stuck_after = 20ms;
  Duration batch = 500us;
  bool prepare_moves = true;

  // How long a switch honours a lease. The margin covers clocks whose rates are each up to 1% off.
  static Duration honoured(Duration granted) { return granted + granted / 32; }
  [[nodiscard]] Duration lease_at_switch() const { return honoured(lease); }
  // Between the heartbeats of a leader, a gateway or an emulated link. Leases are renewed less often.
  [[nodiscard]] Duration heartbeat() const { return std::min(lease, quiet_after) / 4; }
  // The time between the reports of a host that has no traffic and no news. Two may be lost before it is
  // stale, or misses the answers that they draw.
  [[nodiscard]] Duration idle_report_period() const {
    return report_period *
           std::clamp<std::int64_t>(std::min(stale_after, quiet_after) / (3 * report_period), 1, 3);
  }

  static void keys(auto& self, auto& key) {
    key("report_period_us", self.report_period, 500us, 10s, "Time between a ToR's periodic reports");
    key("urgent_reports", self.urgent_reports,
        "Whether a ToR also reports at once when a pair's need changes");
    key("stale_after_ms", self.stale_after, 1ms, 60s, "Age at which a ToR's demand is no longer acted on");
    key("lease_ms", self.lease, 20ms, 60s, "How long a ToR may keep sending without word from a switch");
    key("quiet_after_ms", self.quiet_after, 5ms, 60s,
        "Silence after which traffic avoids a spine or a ToR host");
    key("stuck_after_ms", self.stuck_after, 1ms, 60s,
        "Wait for a release after which the planner goes around it; and for a commit, after which a prepare "
        "is undone");
    key("batch_us", self.batch, 0us, 100ms,
        "Least time between two stages; a host's urgent reports may come twice as often");
    key("prepare_moves", self.prepare_moves,
        "Whether mirrors turn, and releases are requested, while their stage commits");
  }
};

}  // namespace heliostat
