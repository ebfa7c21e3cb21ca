// The matchings of the static and rotor spines, which follow from the fabric file alone.
#pragma once

#include <boost/container/small_vector.hpp>
#include <cstdint>
#include <span>
#include <vector>

#include "fabric/broken_links.h"
#include "fabric/drain.h"
#include "fabric/fabric.h"

namespace heliostat {

// Spines, ToRs and links that cannot be used. None is down that a vector is too short for.
struct Outages {
  IdVector<SpineId, bool> spines;
  IdVector<TorId, bool> tors;
  DrainSet drains;  // Paths avoid its ports, and pass through none of its ToRs. Its spines are in `spines`.
  BrokenLinks links;

  [[nodiscard]] bool down(SpineId spine) const { return spine.value < spines.size() && spines[spine]; }
  [[nodiscard]] bool down(TorId tor) const { return !tors.empty() && tors[tor]; }
  // Whether a port at either end of a hop is broken or drained.
  [[nodiscard]] bool bars(SpineId spine, TorId src, TorId dst) const {
    return links.has(spine, src) || links.has(spine, dst) || drains.has_port(spine, src, dst);
  }
  // With the drained ToRs, ports, and static and rotor spines taken out of use too.
  [[nodiscard]] Outages with(const Fabric& fabric, const DrainSet& drained) const;
  friend bool operator==(const Outages&, const Outages&) = default;
};

// Immutable, so any number of threads may share one.
class Topology {
 public:
  explicit Topology(const Fabric& fabric);

  [[nodiscard]] std::size_t tors() const { return tors_; }
  [[nodiscard]] auto static_spines() const { return id_range<SpineId>(0, statics_); }
  [[nodiscard]] auto rotor_spines() const { return id_range<SpineId>(statics_, statics_ + rotors_); }
  [[nodiscard]] auto packet_switches() const { return packet_switches_; }

  // The other end of a port on a static spine, or kNoTor.
  [[nodiscard]] TorId static_dst(SpineId spine, TorId src) const { return static_dsts(src)[spine.value]; }
  [[nodiscard]] TorId static_src(SpineId spine, TorId dst) const { return static_srcs(dst)[spine.value]; }
  // The same for all static spines, in order.
  [[nodiscard]] std::span<const TorId> static_dsts(TorId src) const {
    return std::span(static_dsts_).subspan(src.value * statics_, statics_);
  }
  [[nodiscard]] std::span<const TorId> static_srcs(TorId dst) const {
    return std::span(static_srcs_).subspan(dst.value * statics_, statics_);
  }

  // Slots in one rotor cycle. Slot `n` of a cycle starts whenever time / slot length is `n`, modulo this.
  // At least 1, even with no rotor spines.
  [[nodiscard]] std::size_t rotor_slots() const { return slots_; }
  // Generated rotors join each ToR to the one a fixed number further on, and a spine adds 1 to that number
  // with each slot. So a pair's links depend only on (dst - src) modulo the number of ToRs.
  [[nodiscard]] bool rotors_generated() const { return own_rotors_.empty(); }
  // Where a rotor spine points `src` during a slot, or kNoTor.
  [[nodiscard]] TorId rotor_dst(SpineId spine, std::size_t slot, TorId src) const;
  // The rotor spines that join a pair, once for each slot of a cycle in which they do. Small fabrics have
  // more slots than pairs and so repeat pairs; an operator's own matchings may leave a pair out.
  struct RotorLink {
    SpineId spine;
    std::uint16_t slot = 0;
  };
  using RotorLinks = boost::container::small_vector<RotorLink, 4>;
  [[nodiscard]] RotorLinks rotor_links(TorId src, TorId dst) const;

  // Ordered pairs of working ToRs with no static path, no rotor path of one or two hops, and no packet
  // network that both reach. A drained ToR relays nothing, but must reach the others.
  [[nodiscard]] std::uint64_t unreachable_pairs(const Outages& outages) const;

 private:
  struct RotorEntry {
    TorId dst;
    RotorLink link;
  };

  void index_own_rotors();

  std::size_t tors_;
  std::size_t statics_;
  std::size_t rotors_;
  std::size_t slots_;
  decltype(id_range<SpineId>(0, 0)) packet_switches_;
  std::vector<TorId> static_dsts_;  // By ToR, then spine, so that a search reads one cache line a ToR.
  std::vector<TorId> static_srcs_;
  std::vector<std::vector<PortMap>> own_rotors_;
  IdVector<TorId, std::vector<RotorEntry>> own_rotor_links_;  // By source, in order of destination.
};

}  // namespace heliostat
