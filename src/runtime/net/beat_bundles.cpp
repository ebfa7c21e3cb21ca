#include "runtime/net/beat_bundles.h"

#include <algorithm>
#include <utility>

#include "base/codec.h"

namespace heliostat {

void BeatBundles::add(NodeId hop, std::uint32_t far_end) {
  far_ends_[hop].push_back(static_cast<std::uint16_t>(far_end));
  empty_ = false;
}

void BeatBundles::send(RoutingPorts& ports) {
  if (std::exchange(empty_, true)) return;
  for (auto& [hop, ends] : far_ends_) {
    if (ends.empty()) continue;
    std::ranges::sort(ends);
    ends.erase(std::ranges::unique(ends).begin(), ends.end());
    ports.send(hop, {.kind = FrameKind::kBeats, .urgent = 0}, encode(ends), {});
    ends.clear();
  }
}

bool BeatBundles::read(const Frame& frame, const std::function<bool(std::uint16_t)>& take) {
  const Result<std::vector<std::uint16_t>> ends = decode<std::vector<std::uint16_t>>(frame.payload);
  return ends && std::ranges::all_of(*ends, take);
}

}  // namespace heliostat
