#include "fabric/retired_keys.h"

namespace heliostat {

const std::vector<RetiredKey>& retired_keys() {
  // One a line, such as {"control", "old_key_us", "the controller now chooses this itself"}.
  static const std::vector<RetiredKey> kKeys = {
      // [control]

      // [consensus]

      // [planner]

      // [data_plane]

      // Other sections
  };
  return kKeys;
}

}  // namespace heliostat
