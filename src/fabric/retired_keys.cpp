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

      // [data_plane]

      // Other sections
  };
  return kKeys;
}

}  // namespace heliostat
