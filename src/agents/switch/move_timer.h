#pragma once

#include <boost/circular_buffer.hpp>
#include <optional>

#include "agents/switch/switch_driver.h"
#include "fabric/fabric.h"

namespace heliostat {

// How long one device's moves take, from the command to the report of light.
struct MovePace {
  std::optional<Duration> usual;  // The median of the last few. Empty until one has been timed.
  bool slow = false;
};

// Times a device's moves, one at a time, so that it costs nothing for each port. A device is slow if each of
// the last few has taken over three times as long as the fabric says. One hold-up therefore blames no device,
// and one prompt move clears it. So does a minute without moves, as the leader then keeps off it.
class MoveTimer {
 public:
  static constexpr std::size_t kMovesKept = 8;
  static constexpr int kSlowTimes = 3;
  static constexpr Duration kVerdictLasts = 60s;

  explicit MoveTimer(const Fabric& fabric);

  // A mirror is to turn, and will be told so with the next batch.
  void turning(TorId src) {
    if (timed_ == kNoTor) timed_ = src;
  }
  void sent(Time now, std::span<const PortSetting> batch);
  void take_report(Time now, PortReport report) {
    if (report.src == timed_ && began_ != kNever) finish(now, report.tuned);
  }
  // Whatever answers next may be another device.
  void forget();

  [[nodiscard]] bool slow(Time now) const { return now < slow_until_; }
  [[nodiscard]] Time slow_until() const { return slow_until_; }
  [[nodiscard]] MovePace pace(Time now) const;

 private:
  void finish(Time now, bool counts);
  void stop_timing();

  Duration shortest_;
  Duration limit_;
  TorId timed_ = kNoTor;
  PortSetting setting_{kNoTor, kNoTor};  // The last that was sent for it.
  Time began_ = kNever;
  boost::circular_buffer<Duration> taken_{kMovesKept};
  Time slow_until_ = kLongAgo;
};

}  // namespace heliostat
