// What the stages so far have told the switches, and how the port table differs from it.
#pragma once

#include <vector>

#include "control/planner/board/port_table.h"
#include "control/planner/demand/rows.h"
#include "control/planner/terms/stamped.h"
#include "fabric/wiring.h"

namespace heliostat::planning {

// A circuit is drafted, then staged, then lit. Only the difference between the draft and what was staged
// goes into a stage, so a drafted circuit can be moved again for nothing.
class Draft {
 public:
  explicit Draft(const Fabric& fabric);

  // Takes the transmit port to have had this circuit, or none, lit long ago.
  void inherit(Time now, CrossConnect circuit) {
    slots_[index(circuit.src, circuit.spine)] = {circuit.dst, now - 1h};
  }

  [[nodiscard]] Spine index_of(SpineId spine) const { return static_cast<Spine>(spine.value - first_spine_); }
  [[nodiscard]] SpineId id_of(Spine spine) const { return SpineId(first_spine_ + spine); }
  [[nodiscard]] Circuit circuit_of(CrossConnect circuit) const {
    return {id_of(circuit.spine), circuit.src, circuit.dst};
  }

  // The port table now has `circuit` on its transmit port, where it had something else.
  void set(CrossConnect circuit) {
    SpineSet& drafted = senders_[circuit.src].drafted;
    const bool differs = !holds(drafted, circuit.spine) || !staged(circuit);
    if (circuit.dst != kNoTor) assign(drafted_to_[circuit.dst], circuit.spine, differs);
    if (drafted == 0) touched_.push_back(circuit.src);
    assign(drafted, circuit.spine, differs);
    touched_spines_ |= only(circuit.spine);
  }
  // Returns whether the circuit had been staged, and was not known to be lit.
  bool confirm(CrossConnect circuit);
  // Fills `changes` with those that bring these spines up to the draft: by spine, and disconnects first.
  // Adds the circuits among them that would carry under half a link to `unneeded`.
  void flush(Time now, SpineSet spines, const PortTable& ports, std::vector<Change>& changes,
             std::vector<Circuit>& unneeded);

  // The lit circuits that the next flush would remove. May name one twice.
  [[nodiscard]] std::vector<CrossConnect> going() const;
  // Spines that may have something to flush.
  [[nodiscard]] SpineSet touched_spines() const { return touched_spines_; }
  // Of the circuits from `src`.
  [[nodiscard]] SpineSet drafted(TorId src) const { return senders_[src].drafted; }
  // The same for either side, though of its empty ports any may be named.
  [[nodiscard]] SpineSet drafted(Side side) const {
    return sends(side) ? drafted(tor_of(side)) : drafted_to_[tor_of(side)];
  }
  [[nodiscard]] SpineSet lit(TorId src) const { return senders_[src].confirmed & ~senders_[src].drafted; }
  [[nodiscard]] bool mostly_drafted(TorId src) const {
    return std::cmp_greater(count(drafted(src)), spines_ / 2);
  }
  // How long ago the circuit was staged; zero for one that is only drafted.
  [[nodiscard]] Duration age(Time now, CrossConnect circuit) const {
    return holds(drafted(circuit.src), circuit.spine) ? 0s : now - slot(circuit.src, circuit.spine).time();
  }
  // When the circuit was staged, if it is not known to be lit. Otherwise kNever.
  [[nodiscard]] Time dark_since(CrossConnect circuit) const {
    const bool is_dark = !holds(senders_[circuit.src].confirmed, circuit.spine) && staged(circuit);
    return is_dark ? slot(circuit.src, circuit.spine).time() : kNever;
  }
  // Circuits that were staged for traffic, and are not lit yet.
  [[nodiscard]] std::int64_t awaited() const { return awaited_; }

  // Start to load what the calls above read about a sender, or about one of its ports.
  void prefetch(TorId src) const { prefetch_line(senders_[src]); }
  void prefetch_receiver(TorId dst) const { prefetch_line(drafted_to_[dst]); }
  void prefetch(TorId src, Spine spine) const { prefetch_line(slot(src, spine)); }

 private:
  struct alignas(32) Sender {
    SpineSet drafted = 0;
    SpineSet confirmed = ~SpineSet{0};
    SpineSet awaited = 0;
  };
  using Slot = Stamped<TorId>;  // What was last staged on a transmit port, and when.

  [[nodiscard]] std::size_t index(TorId src, Spine spine) const { return (src.value * spines_) + spine; }
  [[nodiscard]] const Slot& slot(TorId src, Spine spine) const { return slots_[index(src, spine)]; }
  [[nodiscard]] bool staged(CrossConnect circuit) const {
    return slot(circuit.src, circuit.spine).value() == circuit.dst;
  }

  WorthScale scale_;
  std::size_t first_spine_;
  std::size_t spines_;
  IdVector<TorId, Sender> senders_;
  IdVector<TorId, SpineSet> drafted_to_;
  std::vector<Slot> slots_;
  std::vector<TorId> touched_;  // May name a sender twice, or one that is unchanged.
  SpineSet touched_spines_ = 0;
  std::int64_t awaited_ = 0;
  std::vector<std::vector<Change>> groups_;  // Scratch: each spine's disconnects, and its connects.
};

}  // namespace heliostat::planning
