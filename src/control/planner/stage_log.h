// What the stages so far have told the switches, and how the draft differs from it.
#pragma once

#include <vector>

#include "control/planner/port_table.h"
#include "control/planner/shards.h"
#include "control/planner/stamped.h"
#include "fabric/wiring.h"

namespace heliostat::planning {

// A circuit is drafted, then staged, then lit. Only the difference between the draft and what was staged
// goes into a stage, so a drafted circuit can be moved again for nothing.
class StageLog {
 public:
  // Takes every circuit of `wiring` as lit long ago.
  StageLog(const Fabric& fabric, const Shards& shards, const Wiring& wiring, Time now);

  [[nodiscard]] Lane lane_of(SpineId spine) const { return static_cast<Lane>(spine.value - first_spine_); }
  [[nodiscard]] SpineId spine_of(Lane lane) const { return SpineId(first_spine_ + lane); }

  // The draft now has `wire` on its transmit port, where it had something else.
  void draft(Wire wire) {
    LaneSet& drafted = senders_[wire.src].drafted;
    const bool differs = !holds(drafted, wire.lane) || !staged(wire);
    if (wire.dst != kNoTor) assign(drafted_to_[wire.dst], wire.lane, differs);
    Touched& touched = touched_[shards_.of(wire.src)];
    if (drafted == 0) touched.senders.push_back(wire.src);
    assign(drafted, wire.lane, differs);
    touched.lanes |= only(wire.lane);
  }
  // Whether this circuit has been staged, and is not known to be lit.
  [[nodiscard]] bool awaited(Wire wire) const {
    return !holds(senders_[wire.src].confirmed, wire.lane) && staged(wire);
  }
  void confirm(Wire wire) { senders_[wire.src].confirmed |= only(wire.lane); }
  // Appends the changes that bring these lanes up to the draft. Returns the work.
  std::int64_t flush(Time now, LaneSet lanes, const PortTable& draft, std::vector<Change>& changes);

  // Lanes that may have something to flush.
  [[nodiscard]] LaneSet touched_lanes() const {
    LaneSet lanes = 0;
    for (const Touched& touched : touched_.all()) lanes |= touched.lanes;
    return lanes;
  }
  // Of the draft's circuits from `src`.
  [[nodiscard]] LaneSet drafted(TorId src) const { return senders_[src].drafted; }
  // The same for either end, though of its free ports any may be named.
  [[nodiscard]] LaneSet drafted(End end) const {
    return sends(end) ? drafted(tor_of(end)) : drafted_to_[tor_of(end)];
  }
  [[nodiscard]] LaneSet lit(TorId src) const { return senders_[src].confirmed & ~senders_[src].drafted; }
  [[nodiscard]] bool mostly_drafted(TorId src) const {
    return std::cmp_greater(count(drafted(src)), lanes_ / 2);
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
  struct Touched {
    std::vector<TorId> senders;  // May name one twice, or one that is unchanged.
    LaneSet lanes = 0;
    std::vector<Change> changes;  // Scratch.
  };
  using Slot = Stamped<TorId>;  // What was last staged on a transmit port, and when.

  [[nodiscard]] std::size_t index(TorId src, Lane lane) const { return (src.value * lanes_) + lane; }
  [[nodiscard]] const Slot& slot(TorId src, Lane lane) const { return slots_[index(src, lane)]; }
  [[nodiscard]] bool staged(Wire wire) const { return slot(wire.src, wire.lane).value() == wire.dst; }

  void flush(Time now, LaneSet lanes, const PortTable& draft, Touched& touched);

  const Shards& shards_;
  std::size_t first_spine_;
  std::size_t lanes_;
  IdVector<TorId, Sender> senders_;
  IdVector<TorId, LaneSet> drafted_to_;
  std::vector<Slot> slots_;
  PerShard<Touched> touched_;
};

}  // namespace heliostat::planning
