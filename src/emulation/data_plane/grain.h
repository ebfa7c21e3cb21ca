#pragma once

#include <algorithm>

#include "protocol/frame_batcher.h"

namespace heliostat {

// How finely a host cuts its traffic into steps and frames. A host that has fallen behind cuts it coarsely,
// which costs a fraction as much, until it has kept up for a while.
class Grain {
 public:
  Grain(const Site& site, HostId host)
      : period_(site.fabric.data_plane.frame_period),
        tolerated_lag_(site.fabric.data_plane.longest_step() + site.fabric.data_plane.arrival_notice),
        steady_periods_(within_longest_frame(steady_periods(site))),
        most_periods_(has_little_work(site, host) ? 1 : within_longest_frame(kMostPeriods)),
        // Small fabrics have fewer relays to even out the load, and can afford less than a link's worth.
        piece_(site.fabric.link * period_ /
               static_cast<std::int64_t>(std::clamp<std::size_t>(1024 / site.fabric.tors, 1, 8))) {}

  // The host has got to arrivals that it could have had at `due`.
  void keep_pace(Time now, Time due) {
    const Duration lag = now - due;
    longest_lag_ = std::max(longest_lag_, lag);
    const std::int64_t needed = lag <= tolerated_lag_       ? 1
                                : lag <= tolerated_lag_ * 4 ? kMostPeriods / 2
                                                            : kMostPeriods;
    if (std::min(needed, most_periods_) < periods_ && now < hold_until_) return;
    periods_ = std::min(needed, most_periods_);
    hold_until_ = now + period_ * kMostPeriods;
  }

  [[nodiscard]] Duration longest_lag() const { return longest_lag_; }
  [[nodiscard]] bool coarse() const { return periods_ > 1; }
  // Steps of arrivals are joined until they are this long.
  [[nodiscard]] Duration least_step() const { return coarse() ? frame() / 2 : 0s; }
  [[nodiscard]] Duration frame() const { return period_ * periods_; }
  [[nodiscard]] Duration circuit_frame() const { return period_ * std::max(periods_, steady_periods_); }
  // The most that takes one relay or route. Larger amounts are cut up.
  [[nodiscard]] Bytes piece() const { return piece_ * periods_; }
  // Most pairs are tiny. So few bytes, at a steady rate, may gather for so long, which saves most rotor
  // frames.
  [[nodiscard]] Bytes trickle() const {
    return piece_ * std::max(periods_, steady_periods_) / kTrickleFrames;
  }
  [[nodiscard]] Duration trickle_span() const {
    return period_ * kTrickleFrames * (coarse() ? kMostPeriods / 2 : steady_periods_);
  }

 private:
  static constexpr std::int64_t kMostPeriods = 8;
  static constexpr std::int64_t kTrickleFrames = 8;
  static constexpr Duration kLongestFrame = 100ms;

  // Such a host has nothing to gain. In a large fabric even a few ToRs send to every other host, and many
  // such hosts share the gateways and spines.
  static bool has_little_work(const Site& site, HostId host) {
    constexpr std::size_t kManyOwnTors = 64;
    constexpr std::size_t kManyTors = 1024;
    return site.layout.tors_of(host).size() < kManyOwnTors && site.fabric.tors < kManyTors;
  }

  [[nodiscard]] std::int64_t within_longest_frame(std::int64_t periods) const {
    return std::clamp<std::int64_t>(kLongestFrame / period_, 1, periods);
  }

  Duration period_;
  Duration tolerated_lag_;
  std::int64_t steady_periods_;
  std::int64_t most_periods_;
  Bytes piece_;
  std::int64_t periods_ = 1;
  Duration longest_lag_{};
  Time hold_until_ = kLongAgo;
};

}  // namespace heliostat
