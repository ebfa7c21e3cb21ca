#include "fabric/working_fabric.h"

namespace heliostat {

WorkingFabric::WorkingFabric(const Fabric& fabric)
    : fabric_(fabric), port_rates_{{fabric.link, fabric.rotor_link(), Rate(), Rate()}} {
  port_rates_[SpineKind::kPacket] = fabric.sum_over_racks([&](const RackClass& racks) {
    return fabric.packet_speed(racks);
  }) / static_cast<std::int64_t>(fabric.tors);
  set({}, {});
}

void WorkingFabric::set(const LinkFaults& faults, const DrainSet& closed) {
  DrainSet always_on = closed;
  std::erase_if(always_on.parts, [&](const Drain& part) {
    return part.spine && fabric_.kind_of(*part.spine) == SpineKind::kDemandAware;
  });
  Outages outages = Outages().with(fabric_, always_on);
  for (const auto& [spine, first, last] : faults) {
    if (!spine) {
      outages.tors.resize(fabric_.tors);
      for (const TorId tor : id_range<TorId>(first.value, last.value + 1U)) outages.tors[tor] = true;
    } else if (first == TorId(0) && last.value + 1U == fabric_.tors) {
      outages.spines[*spine] = true;
    } else {
      outages.links.add({*spine, first, last.next()});
    }
  }
  if (version_ > 0 && outages == outages_) return;
  outages_ = std::move(outages);
  ++version_;
  count_ports();
}

void WorkingFabric::count_ports() {
  const auto count = [&](const auto& usable) {
    Counts counts{};
    for (const SpineKind kind : {SpineKind::kStatic, SpineKind::kRotor, SpineKind::kPacket}) {
      const auto found = std::ranges::count_if(
          fabric_.spines(kind), [&](SpineId spine) { return !outages_.down(spine) && usable(spine); });
      counts[kind] = static_cast<std::int16_t>(kind == SpineKind::kPacket && found > 0 ? 1 : found);
    }
    return counts;
  };
  spines_ = count([](SpineId) { return true; });
  tors_ = IdVector<TorId, Tor>(fabric_.tors, Tor{spines_});
  IdVector<TorId, bool> lacks_a_port(fabric_.tors, false);
  for (const auto& [spine, tor, device] : outages_.drains.parts) {
    if (tor && spine) lacks_a_port[*tor] = true;
    if (tor && !spine) tors_[*tor].relays = false;
  }
  for (const SpineId spine : outages_.spines.ids()) {
    for (const BrokenLinks::Run& run : outages_.links.on(spine)) {
      for (const TorId tor : id_range<TorId>(run.first.value, run.end.value)) lacks_a_port[tor] = true;
    }
  }
  tors_out_.clear();
  for (const TorId tor : tors_.ids()) {
    if (lacks_a_port[tor])
      tors_[tor].ports = count([&](SpineId spine) { return !outages_.bars(spine, tor, tor); });
    if (outages_.down(tor)) tors_[tor].relays = false;
    if (!relays(tor)) tors_out_.push_back(tor);
  }
}

}  // namespace heliostat
