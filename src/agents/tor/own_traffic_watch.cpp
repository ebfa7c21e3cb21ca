#include "agents/tor/own_traffic_watch.h"

namespace heliostat {

void OwnTrafficWatch::count(std::span<const RateChange> changes) {
  for (const RateChange& change : changes) {
    const bool sends = Rate(change.after) > Rate();
    if (change.dst == kNoTor || sends == (Rate(change.before) > Rate())) continue;
    for (const TorId tor : {change.src, change.dst}) {
      End& end = of(tor);
      end.changed = true;
      if (sends) ++end.pairs;
      if (!sends && end.pairs > 0) --end.pairs;
    }
  }
}

std::vector<TorId> OwnTrafficWatch::among(Time now, const DrainSet& drains) {
  const auto look_at = [&](TorId tor) {
    if (std::exchange(of(tor).changed, false) || of(tor).pairs > 0) sent_at_[tor] = now;
  };
  bool any = false;
  for (const Drain& part : drains.parts) {
    if (part.spine || !part.tor) continue;
    look_at(*part.tor);
    any = true;
  }
  if (any) look_at(kAllTors);
  std::erase_if(sent_at_, [&](const auto& last) { return now >= last.second + linger_; });
  const auto busy = sent_at_ | std::views::keys;
  return {busy.begin(), busy.end()};
}

}  // namespace heliostat
