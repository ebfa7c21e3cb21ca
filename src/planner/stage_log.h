// What the stages so far have told the switches, and how the draft differs from it.
#pragma once

#include <vector>

#include "fabric/wiring.h"
#include "planner/port_table.h"
#include "planner/stamped.h"

namespace heliostat::planning {

// A circuit is drafted, then staged, then lit. Only the difference between the draft and what was staged
// goes into a stage, so a drafted circuit can be moved again for nothing.
class StageLog {
 public:
  // Takes every circuit of `wiring` as lit long ago.
  StageLog(const Fabric& fabric, const Wiring& wiring, Time now);

  [[nodiscard]] Lane lane_of(SpineId spine) const { return static_cast<Lane>(spine.value - first_spine_); }
  [[nodiscard]] SpineId spine_of(Lane lane) const { return SpineId(first_spine_ + lane); }

  // The draft now has `wire` on its transmit port, where it had something else.
  void draft(Wire wire) {
    LaneSet& drafted = senders_[wire.src].drafted;
    const bool differs = !holds(drafted, wire.lane) || !staged(wire);
    if (wire.dst != kNoTor) assign(drafted_to_[wire.dst], wire.lane, differs);
    if (!holds(drafted, wire.lane)) touched_[wire.lane].push_back(wire.src);
    assign(drafted, wire.lane, differs);
    touched_lanes_ |= only(wire.lane);
  }
  // Returns whether this is news about a staged circuit.
  bool confirm(Wire wire) {
    LaneSet& confirmed = senders_[wire.src].confirmed;
    if (holds(confirmed, wire.lane) || !staged(wire)) return false;
    confirmed |= only(wire.lane);
    return true;
  }
  // Appends the changes that bring a lane up to the draft.
  void flush(Time now, Lane lane, const PortTable& draft, std::vector<Change>& changes);

  // Lanes that may have something to flush.
  [[nodiscard]] LaneSet touched_lanes() const { return touched_lanes_; }
  // At least as many as the changes that a flush of all lanes would give.
  [[nodiscard]] std::size_t touched_ports() const;
  // Of the draft's circuits from `src`.
  [[nodiscard]] LaneSet drafted(TorId src) const { return senders_[src].drafted; }
  // The same for either end, though of its free ports any may be named.
  [[nodiscard]] LaneSet drafted(End end) const {
    return sends(end) ? drafted(tor_of(end)) : drafted_to_[tor_of(end)];
  }
  [[nodiscard]] LaneSet lit(TorId src) const { return senders_[src].confirmed & ~senders_[src].drafted; }
  [[nodiscard]] bool mostly_drafted(TorId src) const {
    return count(drafted(src)) > std::ssize(touched_) / 2;
  }
  // How long ago the circuit was staged; zero for one that is only drafted.
  [[nodiscard]] Duration age(Time now, Wire wire) const {
    return holds(drafted(wire.src), wire.lane) ? 0s : now - slot(wire.src, wire.lane).time();
  }

  // Start to load what the calls above read about a sender, a receiver, or a transmit port.
  void prefetch(TorId src) const { prefetch_line(senders_[src]); }
  void prefetch_receiver(TorId dst) const { prefetch_line(drafted_to_[dst]); }
  void prefetch(TorId src, Lane lane) const { prefetch_line(slot(src, lane)); }

 private:
  struct Sender {
    LaneSet drafted = 0;
    LaneSet confirmed = ~LaneSet{0};
  };
  using Slot = Stamped<TorId>;  // What was last staged on a transmit port, and when.

  [[nodiscard]] std::size_t index(TorId src, Lane lane) const { return (src.value * touched_.size()) + lane; }
  [[nodiscard]] const Slot& slot(TorId src, Lane lane) const { return slots_[index(src, lane)]; }
  [[nodiscard]] bool staged(Wire wire) const { return slot(wire.src, wire.lane).value() == wire.dst; }

  std::size_t first_spine_;
  IdVector<TorId, Sender> senders_;
  IdVector<TorId, LaneSet> drafted_to_;
  std::vector<Slot> slots_;
  std::vector<std::vector<TorId>> touched_;  // By lane. May name a sender twice, or one that is unchanged.
  LaneSet touched_lanes_ = 0;
};

}  // namespace heliostat::planning
