#include "fabric/retired_keys.h"

namespace heliostat {

const std::vector<RetiredKey>& retired_keys() {
  // One a line, such as {"control", "old_key_us", "the controller now chooses this itself"}.
  static const std::vector<RetiredKey> kKeys = {
      // [control]
      {"control", "urgent_to_leader",
       "urgent reports go straight to the leader if there is no packet budget"},
      {"control", "planner_shards", "only the leader prepares circuits"},
      {"control", "report_datagrams", "reports always go over the host's connection"},

      // [consensus]

      // [planner]
      {"planner", "gain_percent", "the margin for a move follows how long demand holds"},
      {"planner", "chain_length", "a chain shifts up to three lit circuits"},
      {"planner", "chain_charge_percent", "the charge for a shift follows how long demand holds"},
      {"planner", "evidence", "the wait before a move follows how many recent needs were brief"},
      {"planner", "evidence_us", "the wait before a move follows how many recent needs were brief"},
      {"planner", "burst_fill_percent", "every burst is staged at once"},
      {"planner", "threads", "the planner has one thread"},
      {"planner", "idle_sweep_us",
       "idle circuits go only as new needs use ports, unless their pairs tend to return"},
      {"planner", "idle_release_us", "idle circuits go only as new needs use ports"},
      {"planner", "work_per_stage", "a stage closes after about 0.3 ms of planning"},

      // [data_plane]

      // Other sections
  };
  return kKeys;
}

}  // namespace heliostat
