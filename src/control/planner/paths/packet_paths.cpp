#include "control/planner/paths/packet_paths.h"

namespace heliostat::planning {
namespace {

// The mean length of a shortest path, in hundredths, if each hop reaches `degree` times as many ToRs.
std::int64_t mean_hops_percent(std::int64_t tors, std::int64_t degree) {
  std::int64_t total = 0;
  std::int64_t left = tors - 1;
  for (std::int64_t reached = std::max<std::int64_t>(degree, 1); left > 0; reached *= degree) {
    total += left;
    left -= std::max<std::int64_t>(reached, 1);
  }
  return 100 * total / (tors - 1);
}

}  // namespace

// Traffic is sprayed over all static uplinks, and takes a shortest path from there.
PacketPaths::PacketPaths(const WorkingFabric& working)
    : rotors(working.rate(SpineKind::kRotor)),
      statics(working.rate(SpineKind::kStatic)),
      core_share(working.fabric().core_share() * working.spines(SpineKind::kPacket)),
      direct(rotors / static_cast<std::int64_t>(working.fabric().tors - 1)),
      static_hops_percent(100 +
                          mean_hops_percent(static_cast<std::int64_t>(working.fabric().tors),
                                            static_cast<std::int64_t>(working.fabric().statics.spines))) {}

}  // namespace heliostat::planning
