#pragma once

#include <map>

#include "agents/tor/tor_driver.h"

namespace heliostat {

// Knows to which ToRs a host's servers send. Its rows cannot say, as they give light pairs and evenly spread
// traffic as one sum.
class ReceiverWatch {
 public:
  explicit ReceiverWatch(const Fabric& fabric)
      : linger_(fabric.control.quiet_after), receivers_(fabric.tors + 1) {}

  void count(std::span<const RateChange> changes);
  // As OrderProgress::sends_to. Call it for each periodic report.
  std::vector<TorId> among(Time now, const DrainSet& drains);

 private:
  struct Receiver {
    std::uint16_t senders = 0;
    bool changed = false;  // Since among() last looked at it, so it has had traffic in between.
  };

  Receiver& of(TorId dst) { return dst == kAllTors ? receivers_.back() : receivers_[dst.value]; }

  Duration linger_;
  std::vector<Receiver> receivers_;
  std::map<TorId, Time> sent_at_;  // Only of drained ToRs, and of kAllTors.
};

}  // namespace heliostat
