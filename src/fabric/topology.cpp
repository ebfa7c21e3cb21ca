#include "fabric/topology.h"

#include <algorithm>

#include "fabric/expander.h"

namespace heliostat {

Outages Outages::with(const Fabric& fabric, const DrainSet& drained) const {
  Outages all{spines, tors, drained, links};
  all.spines.resize(fabric.switch_count());
  for (const auto& [spine, tor, device] : drained.parts) {
    if (spine && !tor && fabric.kind_of(*spine) != SpineKind::kDemandAware) all.spines[*spine] = true;
  }
  return all;
}
namespace {

std::size_t slots_in_cycle(const Fabric& fabric) {
  const RotorSpines& rotors = fabric.rotors;
  if (!rotors.matchings.empty()) return rotors.matchings.front().size();
  return rotors.spines == 0 ? 1 : (fabric.tors - 1 + rotors.spines - 1) / rotors.spines;
}

}  // namespace

Topology::Topology(const Fabric& fabric)
    : tors_(fabric.tors),
      statics_(fabric.statics.spines),
      rotors_(fabric.rotors.spines),
      slots_(slots_in_cycle(fabric)),
      packet_switches_(fabric.spines(SpineKind::kPacket)),
      static_dsts_(tors_ * statics_, kNoTor),
      static_srcs_(tors_ * statics_, kNoTor),
      own_rotors_(fabric.rotors.matchings) {
  const std::vector<PortMap> matchings =
      fabric.statics.matchings.empty() ? generate_expander(tors_, statics_) : fabric.statics.matchings;
  for (std::size_t src = 0; src < tors_; ++src) {
    for (std::size_t spine = 0; spine < statics_; ++spine) {
      const TorId dst = matchings[spine][src];
      static_dsts_[src * statics_ + spine] = dst;
      if (dst != kNoTor) static_srcs_[dst.value * statics_ + spine] = TorId(src);
    }
  }
  if (!rotors_generated()) index_own_rotors();
}

void Topology::index_own_rotors() {
  own_rotor_links_.resize(tors_);
  for (const TorId src : own_rotor_links_.ids()) {
    std::vector<RotorEntry>& entries = own_rotor_links_[src];
    for (const SpineId spine : rotor_spines()) {
      for (std::size_t slot = 0; slot < slots_; ++slot) {
        const TorId dst = rotor_dst(spine, slot, src);
        if (dst != kNoTor) entries.push_back({dst, {spine, static_cast<std::uint16_t>(slot)}});
      }
    }
    std::ranges::stable_sort(entries, {}, &RotorEntry::dst);
  }
}

// Lay the slots of all generated rotors end to end. Position p then shifts by 1 + p, modulo the other ToRs.
TorId Topology::rotor_dst(SpineId spine, std::size_t slot, TorId src) const {
  const std::size_t rotor = spine.value - statics_;
  if (!rotors_generated()) return own_rotors_[rotor][slot][src.value];
  const std::size_t dst = src.value + 1 + (rotor * slots_ + slot) % (tors_ - 1);
  return TorId(dst < tors_ ? dst : dst - tors_);
}

Topology::RotorLinks Topology::rotor_links(TorId src, TorId dst) const {
  RotorLinks links;
  if (!rotors_generated()) {
    for (const RotorEntry& entry :
         std::ranges::equal_range(own_rotor_links_[src], dst, {}, &RotorEntry::dst)) {
      links.push_back(entry.link);
    }
  } else if (src != dst) {
    const std::size_t shift = (static_cast<std::size_t>(dst < src) * tors_) + dst.value - src.value;
    for (std::size_t position = shift - 1; position < rotors_ * slots_; position += tors_ - 1) {
      RotorLink& link = links.emplace_back();  // In place: copying it just after it was written stalls.
      link.spine = SpineId(statics_ + position / slots_);
      link.slot = static_cast<std::uint16_t>(position % slots_);
    }
  }
  return links;
}

}  // namespace heliostat
