#pragma once

#include <map>

#include "control/controller/live/switch_links.h"

namespace heliostat {

// Stands in for the demand-aware switches of a dry run. Every move takes the devices' dark time, and whatever
// is broken at the start stays so.
class IdealSwitches {
 public:
  // The situation has a status for each spine. The references outlive this.
  IdealSwitches(const Site& site, const CommittedState& state, SwitchLinks& links, const Situation& situation,
                Time now);

  // Call before the state applies the stage.
  void move(Time now, const Stage& stage);
  // Returns whether other circuits rest than before.
  bool rest(Time now, SpineId spine, const SwitchRest& rest);
  [[nodiscard]] bool any_rests() const {
    return std::ranges::any_of(switches_, [](const Switch& each) { return !each.resting.empty(); });
  }
  [[nodiscard]] bool rests(const Circuit& circuit) const {
    return std::ranges::binary_search(switches_[circuit.spine].resting, circuit);
  }
  // Reports to the links. Returns whether a circuit has lit.
  bool advance(Time now);
  [[nodiscard]] Time next() const { return lighting_.empty() ? kNever : lighting_.front().first; }

  // The receiver of the sender's circuit, if that carries traffic now, or only rests. Else kNoTor.
  [[nodiscard]] TorId reached_by(SpineId spine, TorId src) const;

 private:
  struct Switch {
    SwitchStatus status;
    IdVector<TorId, Time> lit_at;  // By sender. kLongAgo unless its circuit is dark.
    Time report_at = kLongAgo;
    std::vector<Circuit> resting;
  };

  void darken(Time now, const Circuit& circuit);
  [[nodiscard]] bool has_end_off(TorId src, TorId dst) const {
    return off_[src.value] || (dst != kNoTor && off_[dst.value]);
  }

  const CommittedState& state_;
  SwitchLinks& links_;
  IdVector<SpineId, Switch> switches_;
  std::vector<bool> off_;  // By ToR.
  std::deque<std::pair<Time, Circuit>> lighting_;
};

}  // namespace heliostat
