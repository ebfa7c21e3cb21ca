#pragma once

#include <algorithm>
#include <cstdlib>

#include "protocol/node.h"

namespace heliostat {

// Decides when a relay load has changed enough to tell: a host tells one switch its own, and that switch
// tells every host the fabric's. After a few in quick succession, the pace keeps the switch to 4,000 messages
// a second each way.
class RelayLoadNews {
 public:
  explicit RelayLoadNews(const Site& site)
      : least_change_(margin(site.fabric)),
        sustained_gap_(kGapForEachHost * static_cast<std::int64_t>(site.layout.hosts)) {}

  // The most by which a load can change without being told.
  static Rate margin(const Fabric& fabric) { return fabric.link / 4; }

  // Calls `tell(load)` if that is due, and returns when to ask again.
  Time advance(Time now, RelayLoad load, auto&& tell) {
    if (told_ && !differ(load.rotors, told_->rotors) && !differ(load.statics, told_->statics)) return kNever;
    if (now < next_at_) return next_at_;
    told_ = load;
    paid_until_ = std::max(paid_until_, now - sustained_gap_ * kBurst) + sustained_gap_;
    next_at_ = std::max(paid_until_, now + kShortestGap);
    tell(load);
    return kNever;
  }

  // Whoever was told may be gone.
  void forget() {
    if (told_ != RelayLoad()) told_.reset();
  }

 private:
  static constexpr Duration kShortestGap = 500us;
  static constexpr Duration kGapForEachHost = 250us;
  static constexpr std::int64_t kBurst = 8;

  [[nodiscard]] bool differ(Rate a, Rate b) const { return Rate(std::abs((a - b).value)) > least_change_; }

  Rate least_change_;
  Duration sustained_gap_;
  std::optional<RelayLoad> told_ = RelayLoad();
  Time paid_until_ = kLongAgo;
  Time next_at_ = kLongAgo;
};

}  // namespace heliostat
