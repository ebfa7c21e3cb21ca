#pragma once

#include <map>

#include "agents/tor/tor_driver.h"

namespace heliostat {

// Knows from and to which ToRs a host's servers have lately sent. Its rows cannot say, as they show one
// moment, and give light pairs and evenly spread traffic as one sum.
class OwnTrafficWatch {
 public:
  explicit OwnTrafficWatch(const Fabric& fabric)
      : linger_(fabric.control.quiet_after), ends_(fabric.tors + 1) {}

  void count(std::span<const RateChange> changes);
  // As OrderProgress::busy_tors. Call it for each periodic report.
  std::vector<TorId> among(Time now, const DrainSet& drains);

 private:
  struct End {
    std::uint16_t pairs = 0;
    bool changed = false;  // Since among() last looked at it, so it has had traffic in between.
  };

  End& of(TorId tor) { return tor == kAllTors ? ends_.back() : ends_[tor.value]; }

  Duration linger_;
  std::vector<End> ends_;
  std::map<TorId, Time> sent_at_;  // Only of drained ToRs, and of kAllTors.
};

}  // namespace heliostat
