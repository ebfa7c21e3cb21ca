#include "agents/tor/own_traffic_watch.h"

#include <algorithm>

#include "fabric/installed_tors.h"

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

std::vector<TorId> OwnTrafficWatch::among(Time now, const DrainSet& drains, bool skips_absent) {
  const auto look_at = [&](TorId tor) {
    if (std::exchange(of(tor).changed, false) || of(tor).pairs > 0) sent_at_[tor] = now;
  };
  std::vector<TorId> drained;
  for (const Drain& part : drains.parts) {
    if (!part.spine && part.tor) drained.push_back(*part.tor);
  }
  std::ranges::for_each(drained, look_at);
  if (!drained.empty()) look_at(kAllTors);
  std::erase_if(sent_at_, [&](const auto& last) { return now >= last.second + fabric_.control.quiet_after; });

  const bool spreads = sent_at_.contains(kAllTors);
  if (skips_absent) note_absent(drains, spreads);
  if (!spreads || skipped_.empty()) {
    const auto busy = sent_at_ | std::views::keys;
    return {busy.begin(), busy.end()};
  }
  std::erase_if(drained, [&](TorId tor) {
    return !sent_at_.contains(tor) && std::ranges::binary_search(skipped_, tor);
  });
  return drained;
}

void OwnTrafficWatch::note_absent(const DrainSet& drains, bool spreads) {
  if (fabric_.absent.empty()) return;
  if (drains != drains_) {
    drains_ = drains;
    absent_.clear();
    const InstalledTors installed(fabric_, drains);
    for (const TorRange& range : installed.absent())
      std::ranges::copy(range.tors(), std::back_inserter(absent_));
    std::erase_if(skipped_, [&](TorId tor) { return !std::ranges::binary_search(absent_, tor); });
  }
  if (!spreads && skipped_.size() < absent_.size()) skipped_ = absent_;
}

}  // namespace heliostat
