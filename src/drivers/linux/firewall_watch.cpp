#include "drivers/linux/firewall_watch.h"

#include <algorithm>
#include <utility>

namespace heliostat {
namespace {

constexpr int kBadPeriodsToClose = 3;
// The first outlasts TCP's wait before it tries again to open a connection.
constexpr std::array<Duration, 4> kClosures{2s, 4s, 16s, 64s};
constexpr Duration kSuspicionLasts = 10s;  // From the last loss, or from the end of a closure.
constexpr Duration kShortestExcuse = 1min;
constexpr Duration kLongestExcuse = 64min;
constexpr std::int64_t kMostExcusedGrowth = 4;

}  // namespace

void FirewallWatch::take(Time now, const std::vector<BySort<RackArrivals>>& uplinks,
                         const BySort<RackArrivals>& statics) {
  for (std::size_t sort = 0; sort < statics.size(); ++sort) {
    Excuse& excuse = excuses_[sort];
    for (std::size_t uplink = 0; uplink < uplinks_.size(); ++uplink) {
      Suspicion& suspicion = uplinks_[uplink][sort];
      if (suspicion.on_trial && is_cleared(now, suspicion, statics[sort])) {
        const bool again = now < excuse.until + kLongestExcuse;
        excuse.length = again ? std::min(4 * excuse.length, kLongestExcuse) : kShortestExcuse;
        excuse.until = now + excuse.length;
        excuse.most_lost = Bytes(suspicion.lost.value * kMostExcusedGrowth);
        suspicion = {};
      }
      RackArrivals passage = uplinks[uplink][sort];
      if (now < excuse.until && passage.lost <= excuse.most_lost) passage.lost = {};
      judge(now, suspicion, passage);
    }
  }
}

// The uplink is to blame only if its traffic has come by the static interfaces instead, and has passed.
bool FirewallWatch::is_cleared(Time now, Suspicion& suspicion, RackArrivals statics) {
  RackArrivals& sum = suspicion.by_statics;
  sum = {sum.came + statics.came, sum.lost + statics.lost};
  suspicion.on_trial = now < suspicion.closed_until;
  return sum.lost.value * 4 > sum.came.value || (!suspicion.on_trial && sum.came == Bytes());
}

void FirewallWatch::judge(Time now, Suspicion& suspicion, RackArrivals passage) {
  if (now - kSuspicionLasts >= std::max(suspicion.lost_at, suspicion.closed_until)) suspicion = {};
  if (passage.came == Bytes() || now < suspicion.closed_until) return;
  if (passage.lost.value * 2 <= passage.came.value) {
    suspicion = {};
    return;
  }
  suspicion.lost = std::max(suspicion.lost, passage.lost);
  suspicion.lost_at = now;
  if (++suspicion.bad_periods < kBadPeriodsToClose) return;
  suspicion.closed_until = now + kClosures.at(std::min(suspicion.closures++, kClosures.size() - 1));
  suspicion.on_trial = true;
}

FirewallWatch::Closure FirewallWatch::closure(Time now, std::uint32_t uplink) const {
  Closure closure;
  for (std::size_t sort = 0; sort < uplinks_[uplink].size(); ++sort) {
    const Suspicion& suspicion = uplinks_[uplink][sort];
    if (now >= suspicion.closed_until) continue;
    bool& family = sort < kSortsInFamily ? closure.ipv4 : closure.ipv6;
    (sort % kSortsInFamily == std::to_underlying(PacketSort::kTransit) ? closure.transit : family) = true;
    closure.certain = closure.certain || suspicion.closures > 1;
  }
  return closure;
}

}  // namespace heliostat
