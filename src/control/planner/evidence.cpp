#include "control/planner/evidence.h"

#include <algorithm>

namespace heliostat::planning {
namespace {

// How many needs each average remembers.
constexpr int kTorMemory = 8;
constexpr int kFabricMemory = 256;
// A shorter wait would filter out nothing, and still cost the need its place in the stage.
constexpr Duration kShortestWait = 50us;

}  // namespace

Evidence::Evidence(const Fabric& fabric, Duration flight_time)
    : settings_(fabric.planner), flight_time_(flight_time), burst_share_(fabric.tors) {}

void Evidence::need_ended(TorId src, Duration lasted) {
  const bool burst = lasted < flight_time_;
  const std::int64_t sample = burst ? kOne : 0;
  burst_share_[src] += static_cast<std::int32_t>((sample - burst_share_[src]) / kTorMemory);
  fabric_burst_share_ += (sample - fabric_burst_share_) / kFabricMemory;
  if (burst) burst_length_ += (lasted - burst_length_) / kTorMemory;
}

Duration Evidence::required(TorId src, Worth cost) const {
  if (settings_.evidence == EvidenceMode::kFixed) return settings_.evidence_time;
  const std::int64_t share = (burst_share_[src] + fabric_burst_share_) / 2;
  // Twice the mean outlasts most bursts, and a longer wait would tell little more.
  const Duration longest = std::min(2 * burst_length_, flight_time_);
  if (cost == 0) {
    const Duration wait = longest * (share * share / kOne) / (4 * kOne);
    return wait < kShortestWait ? 0s : wait;
  }
  const std::int64_t caution = std::min(kOne, share * (kFullLink + (4 * cost)) / kFullLink);
  return std::max(settings_.evidence_time, longest * caution / kOne);
}

}  // namespace heliostat::planning
