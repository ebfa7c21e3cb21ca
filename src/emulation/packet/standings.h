#pragma once

#include <algorithm>

#include "fabric/topology.h"

namespace heliostat::packet {

// How far each source's flows to one receiver are behind those of the source that has sent most, apart from
// circuits. Flows yield to a queue ahead, and one that is behind yields later. With one limit for all, a
// source that always comes just after another would find every queue full, and starve.
class Standings {
 public:
  Standings(const Fabric& fabric, const Topology& topology, TorId receiver)
      : most_behind_(std::max(fabric.link * fabric.rotors.slot, fabric.data_plane.packet) *
                     static_cast<std::int64_t>(std::max<std::size_t>(
                         (fabric.rotors.spines + fabric.statics.spines +
                          static_cast<std::size_t>(fabric.packet_speed(receiver) / fabric.link)) *
                             topology.rotor_slots(),
                         1))),
        sent_(fabric.tors) {}

  // A source that had nothing to send is not behind.
  void join(TorId src) { sent_[src] = lead_; }
  void note(TorId src, Bytes bytes) {
    sent_[src] = lead_ - behind(src) + bytes;
    lead_ = std::max(lead_, sent_[src]);
  }
  // Whether the source may add to a queue that the leader yields to at `limit`. None may go past twice that.
  [[nodiscard]] bool may_add(TorId src, Bytes queued, Bytes limit) const {
    return queued < limit ||
           queued - limit < Bytes(mul_div(limit.value, behind(src).value, most_behind_.value));
  }

 private:
  [[nodiscard]] Bytes behind(TorId src) const { return std::min(lead_ - sent_[src], most_behind_); }

  Bytes most_behind_;  // What the downlinks carry in a cycle.
  Bytes lead_;
  IdVector<TorId, Bytes> sent_;
};

}  // namespace heliostat::packet
