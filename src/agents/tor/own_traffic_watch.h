#pragma once

#include <map>

#include "agents/tor/tor_driver.h"

namespace heliostat {

// Knows from and to which ToRs a host's servers have lately sent. Its rows cannot say, as they show one
// moment, and give light pairs and evenly spread traffic as one sum.
class OwnTrafficWatch {
 public:
  // The fabric outlives this.
  explicit OwnTrafficWatch(const Fabric& fabric) : fabric_(fabric), ends_(fabric.tors + 1) {}

  void count(std::span<const RateChange> changes);
  // As OrderProgress::busy_tors. Call it for each periodic report.
  // Only an emulated host's spread traffic `skips_absent` racks. A real ToR's light pairs may go anywhere.
  std::vector<TorId> among(Time now, const DrainSet& drains, bool skips_absent);

 private:
  struct End {
    std::uint16_t pairs = 0;
    bool changed = false;  // Since among() last looked at it, so it has had traffic in between.
  };

  End& of(TorId tor) { return tor == kAllTors ? ends_.back() : ends_[tor.value]; }
  void note_absent(const DrainSet& drains, bool spreads);

  const Fabric& fabric_;
  std::vector<End> ends_;
  std::map<TorId, Time> sent_at_;  // Only of drained ToRs, and of kAllTors.
  DrainSet drains_;
  std::vector<TorId> absent_;  // Sorted. The racks that are absent under those drains.
  // Those that have been absent since before the spread traffic began, and so get none of it. One
  // that has been in service meanwhile may, as a flow keeps its receivers.
  std::vector<TorId> skipped_;
};

}  // namespace heliostat
