#pragma once

#include <vector>

#include "emulation/packet/packet.h"
#include "emulation/packet/round_robin.h"
#include "fabric/fabric.h"

namespace heliostat::packet {

// One receiver's side of the transport for flows. It lets its sources send in turn, a packet at a time, no
// faster than streams leave room for on its downlinks and its servers' links. A circuit's turns are for its
// own pair. A source that cannot use its other turns leaves them to the rest. If it granted more than can
// arrive, whichever sources meet the relays at the right moment would take most of a crowded receiver.
class Grants {
 public:
  // The fabric outlives the grants.
  Grants(const Fabric& fabric, TorId receiver)
      : fabric_(&fabric),
        all_links_(fabric.all_links(receiver)),
        fallback_(fabric.fallback_rate(receiver)),
        pairs_(fabric.tors) {}

  [[nodiscard]] const RoundRobin& sources() const { return sources_; }
  void set_waiting(TorId src, bool waiting) { sources_.set(src.value, waiting); }

  // A stream's packet has come.
  void charge(const Packet& packet) {
    if (sources_.empty()) return;
    const Rate cost = fabric_->link * packet.bytes().value / fabric_->data_plane.packet.value;
    servers_.unspent -= cost;
    if (packet.path == Path::kCircuit && sources_.contains(packet.src.value)) {
      pairs_[packet.src].unspent -= cost;
    } else if (packet.path != Path::kCircuit || fabric_->relays_over_circuits()) {
      downlinks_.unspent -= cost;
    }
  }

  // Deals out the time that one packet takes on a link. `circuits(src)` is the rate of those that lead here,
  // and `grant(src)` says whether a source took a turn. `last_hops` is that of the circuits that any source
  // may use.
  void deal(Rate last_hops, auto&& circuits, auto&& grant) {
    const Fabric& fabric = *fabric_;
    const auto find_room = [&](std::size_t src) {
      std::size_t& room = pairs_[TorId(src)].room;
      if (std::cmp_greater(room, all_links_ * 2 / fabric.link)) return false;
      ++room;
      return true;
    };
    sources_.for_each([&](std::size_t src) {
      Rate& unspent = pairs_[TorId(src)].unspent;
      for (unspent += circuits(TorId(src)); unspent >= fabric.link; unspent -= fabric.link) find_room(src);
    });
    take_turns(downlinks_, fallback_ + last_hops, find_room);
    take_turns(servers_, fabric.servers, [&](std::size_t src) {
      std::size_t& room = pairs_[TorId(src)].room;
      if (room == 0 || !grant(TorId(src))) return false;
      --room;
      return true;
    });
  }

 private:
  // In these, a link's worth of `unspent` is one packet.
  struct Links {
    Rate unspent;
    RoundRobin::Cursor cursor = 0;
  };
  struct Pair {
    Rate unspent;          // Of its circuits.
    std::size_t room = 0;  // The packets that the downlinks could take, if the servers can.
  };

  void take_turns(Links& links, Rate rate, auto&& take) {
    for (links.unspent += rate; links.unspent >= fabric_->link; links.unspent -= fabric_->link) {
      if (!sources_.offer(links.cursor, take)) links.unspent = fabric_->link;
    }
  }

  const Fabric* fabric_;
  Rate all_links_;
  Rate fallback_;
  RoundRobin sources_;  // Those with flows that wait at their servers.
  Links downlinks_;
  Links servers_;
  IdVector<TorId, Pair> pairs_;
};

}  // namespace heliostat::packet
