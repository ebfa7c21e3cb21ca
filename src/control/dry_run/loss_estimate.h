#pragma once

#include "control/controller/live/demand_table.h"
#include "control/dry_run/ideal_switches.h"
#include "control/planner/packet_paths.h"
#include "control/planner/pair_paths.h"

namespace heliostat {

// Estimates what steady traffic loses as circuits come and go.
//
// What a pair's circuits leave over takes the rotors, then the static spines, then the packet network. A
// sender keeps what none of them takes in its buffer. What is too much for a link further on is lost at once.
// This takes one pass where a rehearsal's link model iterates, so that is the better judge near the limit.
class LossEstimate {
 public:
  // The references outlive this.
  LossEstimate(const CommittedState& state, const DemandTable& demand, const IdealSwitches& switches);

  // Call after the circuits or the drains have changed. Returns the work, in the planner's units.
  std::int64_t renew();
  void pass(Duration span);

  // Both are beyond what was being lost at the start.
  [[nodiscard]] Bytes dropped() const;
  [[nodiscard]] Rate dropping() const;

 private:
  using ByTor = IdVector<TorId, Rate>;
  struct Overflow {
    TorId src;
    TorId dst;  // May be kAllTors.
    Rate rate;
  };

  void list_overflows();
  void relay_over_circuits(Rate most);
  void carry(SpineKind kind);
  [[nodiscard]] Rate room_at(SpineKind kind, TorId tor) const;
  [[nodiscard]] Rate most_of(SpineKind kind, const Overflow& overflow);
  // Both are by receiver.
  [[nodiscard]] ByTor lost_at_relays(std::vector<Overflow>& carried, Rate spread_to_each) const;
  [[nodiscard]] ByTor lost_on_static_links(std::vector<Overflow> carried, Rate spread);
  [[nodiscard]] Rate losing() const;

  const CommittedState& state_;
  const Fabric& fabric_;
  const DemandTable& demand_;
  const IdealSwitches& switches_;
  planning::PacketPaths packet_paths_;
  planning::PairPaths pair_paths_;
  DrainSet drains_;
  std::vector<Overflow> overflows_;  // What no path so far has taken.
  ByTor spare_out_;                  // On lit circuits.
  ByTor spare_in_;
  ByTor filling_;       // Of each sender's buffer. Below zero, it empties.
  ByTor too_much_for_;  // Each receiver's links.
  ByTor lost_at_;       // What else is lost on the way there.
  IdVector<TorId, double> buffered_bytes_;
  double dropped_bytes_ = 0;
  Rate losing_at_start_;
};

}  // namespace heliostat
