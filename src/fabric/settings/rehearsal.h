// The [rehearsal] section of a fabric file: what things cost in virtual time, and what is lost.
#pragma once

#include "base/units.h"

namespace heliostat {

struct RehearsalSettings {
  Duration hop = 100us;
  Duration hop_jitter{};
  // Makes large messages take time, as they do in a burst between machines. It is off because the speed
  // depends on the network. Set it to rehearse many machines. See journal/rehearsal-costs.md.
  Rate network{};
  Duration disk_sync = 500us;
  Duration disk_jitter{};
  Duration message = 6us;
  Duration demand_row = 300ns;
  Duration planning_step = 20ns;
  std::size_t tor_hosts = 0;
  std::size_t collectors = 0;
  std::int64_t packet_budget = 0;
  std::int64_t lost_reports_percent = 0;
  Duration lost_reports_span = 200ms;

  static void keys(auto& self, auto& key) {
    key("hop_us", self.hop, 1us, 100ms, "One-way delay of the control network");
    key("hop_jitter_us", self.hop_jitter, 0us, 100ms, "Mean of a random delay that is added to each hop");
    key("network_gbps", self.network, Rate(), gbps(3200),
        "Speed at which each process sends, and receives, on the control network; 0 for no limit");
    key("disk_sync_us", self.disk_sync, 1us, 1s, "Time for a replica to sync its disk");
    key("disk_jitter_us", self.disk_jitter, 0us, 1s, "Mean of a random delay that is added to each sync");
    key("message_us", self.message, 0us, 1ms, "Time that a process takes to send or to receive a message");
    key("demand_row_ns", self.demand_row, 0ns, 100us,
        "Further time for each demand row that a collector or a replica receives");
    key("planning_step_ns", self.planning_step, 0ns, 1ms, "Time charged for each unit of a planner's work");
    key("tor_hosts", self.tor_hosts, 0, 1024,
        "Number of ToR host processes; 0 for as many as on one machine");
    key("collectors", self.collectors, 0, 64, "Number of collectors; 0 for as many as on one machine");
    key("packet_budget", self.packet_budget, 0, 100'000'000,
        "Packets a second, each way, to which each process paces its writes; 0 for no limit");
    key("lost_reports_percent", self.lost_reports_percent, 0, 100,
        "Chance that a host's reports to one collector are all lost for a span");
    key("lost_reports_span_ms", self.lost_reports_span, 1ms, 60s, "Length of such a span");
  }
};

}  // namespace heliostat
