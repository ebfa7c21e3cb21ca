#include "drivers/linux/firewall_watch.h"

#include <algorithm>
#include <utility>

namespace heliostat {
namespace {

constexpr int kBadPeriodsToClose = 3;
constexpr Duration kFirstClosure = 1s;
constexpr int kMostLengthenings = 3;  // Each makes it four times as long.
constexpr Duration kForbiddenFor = 60s;
constexpr Duration kSuspicionLasts = 10s;  // From the last loss, or from the end of a closure.

bool loses_most(Passage passage) { return passage.lost.value * 2 > passage.came.value; }

}  // namespace

void FirewallWatch::take(Time now, const std::vector<BySort<Passage>>& uplinks,
                         const BySort<Passage>& statics) {
  for (std::size_t sort = 0; sort < statics.size(); ++sort) {
    for (std::size_t uplink = 0; uplink < uplinks_.size(); ++uplink) {
      Suspicion& suspicion = uplinks_[uplink][sort];
      if (now < suspicion.closed_until && is_lost_there_too(suspicion, statics[sort])) {
        excused_until_[sort] = now + kForbiddenFor;
        suspicion = {};
      }
      if (now >= excused_until_[sort]) judge(now, suspicion, uplinks[uplink][sort]);
      if (suspicion.bad_periods == 0) suspicion.usual_static_loss = statics[sort].lost;
    }
  }
}

// The static interfaces may bring much else, or may be far slower than the circuit.
bool FirewallWatch::is_lost_there_too(const Suspicion& suspicion, Passage statics) {
  constexpr std::int64_t kMostSlowing = 16;
  const Bytes more = statics.lost - suspicion.usual_static_loss;
  return more.value * (loses_most(statics) ? kMostSlowing : 2) > suspicion.lost.value;
}

void FirewallWatch::judge(Time now, Suspicion& suspicion, Passage passage) {
  if (now - kSuspicionLasts >= std::max(suspicion.lost_at, suspicion.closed_until)) suspicion = {};
  if (passage.came == Bytes() || now < suspicion.closed_until) return;
  if (!loses_most(passage)) {
    suspicion = {};
    return;
  }
  suspicion.lost = std::max(suspicion.lost, passage.lost);
  suspicion.lost_at = now;
  if (++suspicion.bad_periods < kBadPeriodsToClose) return;
  suspicion.closed_until =
      now + (kFirstClosure * (1 << (2 * std::min(suspicion.closures++, kMostLengthenings))));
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
