#pragma once

#include <algorithm>

#include "base/units.h"

namespace heliostat {

// How far our clock is ahead of a peer's, going by the quickest of its recent messages. Clocks that nearly
// agree are taken to agree, since a message's way takes time too.
class ClockOffset {
 public:
  void note(Time now, Time sent_at) {
    if (now >= window_ends_) {
      least_before_ = now < window_ends_ + kWindow ? least_ : Duration::max();
      least_ = Duration::max();
      window_ends_ = now + kWindow;
    }
    least_ = std::min(least_, now - sent_at);
    const Duration seen = std::min(least_, least_before_);
    const Duration before = offset_;
    if (std::chrono::abs(seen) <= kNearly) {
      offset_ = 0s;
    } else if (std::chrono::abs(seen - offset_) > kNearly) {
      offset_ = seen;
    }
    if (offset_ != before && heard_) change_ = {now, before};
    heard_ = true;
  }

  [[nodiscard]] Duration offset() const { return offset_; }
  // The offset that dates a time of ours. If our clock has jumped, the time that it skipped took none of the
  // peer's, and earlier times keep the earlier offset.
  [[nodiscard]] Duration offset_at(Time time) const {
    if (time >= change_.at || change_.before > offset_) return offset_;
    return std::max(change_.before, offset_ - (change_.at - time));
  }
  // The offset that dates a time by the peer's clock, which a third party has read. If that clock has just
  // jumped, the reading is from before the jump unless it would then lie in the future.
  [[nodiscard]] Duration offset_for(Time now, Time peer_time) const {
    const bool just_jumped = change_.before > offset_ && now < change_.at + kLongestWay;
    return just_jumped && peer_time + change_.before <= now ? change_.before : offset_;
  }
  [[nodiscard]] Time to_ours(Time time) const { return time == kLongAgo ? time : time + offset_; }
  [[nodiscard]] Time to_peer(Time time) const {
    return time == kLongAgo ? time : std::max(time - offset_, kLongAgo);
  }

 private:
  static constexpr Duration kNearly = 2ms;
  static constexpr Duration kWindow = 10s;
  static constexpr Duration kLongestWay = 1s;

  struct Change {
    Time at = kLongAgo;
    Duration before{};
  };

  bool heard_ = false;
  Change change_;  // The latest.
  Duration offset_{};
  Duration least_ = Duration::max();
  Duration least_before_ = Duration::max();
  Time window_ends_ = kLongAgo;
};

}  // namespace heliostat
