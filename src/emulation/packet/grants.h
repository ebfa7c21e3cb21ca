#pragma once

#include "emulation/packet/round_robin.h"
#include "fabric/fabric.h"

namespace heliostat::packet {

// One receiver's side of the transport for flows. It lets its sources send in turn, a packet at a time, no
// faster than its downlinks run. A source that cannot use its turns leaves them to the others. Without this,
// whichever sources meet the relays at the right moment take most of a crowded receiver.
class Grants {
 public:
  // The fabric outlives the grants.
  explicit Grants(const Fabric& fabric) : fabric_(&fabric) {}

  [[nodiscard]] const RoundRobin& sources() const { return sources_; }
  void set_waiting(TorId src, bool waiting) { sources_.set(src.value, waiting); }

  // Deals out the time that one packet takes on a link. `grant(src)` says whether a source took a turn.
  void deal(std::int64_t circuits, auto&& grant) {
    const Fabric& fabric = *fabric_;
    const Rate downlinks = fabric.rotor_link() * static_cast<std::int64_t>(fabric.rotors.spines) +
                           fabric.link * (static_cast<std::int64_t>(fabric.statics.spines) + circuits);
    unspent_ += std::min(std::max(downlinks, fabric.link), fabric.servers);
    const auto take_turn = [&](std::size_t src) { return grant(TorId(src)); };
    for (; unspent_ >= fabric.link; unspent_ -= fabric.link) {
      if (!sources_.offer(cursor_, take_turn)) unspent_ = fabric.link;
    }
  }

 private:
  const Fabric* fabric_;
  RoundRobin sources_;  // Those with flows that wait at their servers.
  RoundRobin::Cursor cursor_ = 0;
  Rate unspent_;  // A link's worth is one packet.
};

}  // namespace heliostat::packet
