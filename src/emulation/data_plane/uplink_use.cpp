#include "emulation/data_plane/uplink_use.h"

#include <algorithm>

#include "emulation/data_plane/rotor_wait.h"

namespace heliostat {
namespace {

// A ToR takes more than its even share of the core only as far as the link model has found room. Its pairs'
// own shares would not see to that, as a backlog that the model has put with another queue has none.
Rate packet_room(const Fabric& fabric, Rate link, const TorRates& rates) {
  if (link == Rate()) return link;
  Rate assured;
  Rate spare;
  for (const PairShare& share : rates.shares) {
    assured += share.packet.assured;
    spare = std::max(spare, Rate(share.packet.most) - share.packet.assured);
  }
  return std::min(std::max(assured + spare, fabric.packet.core_share()), link);
}

}  // namespace

UplinkBudget uplink_budget(const Fabric& fabric, const Paths::Uplinks& uplinks, const TorRates& rates,
                           Duration span) {
  return {.rotor = std::max(uplinks.rotor - rates.rotor_transit, Rate()) * span,
          .statics = std::max(uplinks.statics - rates.static_transit, Rate()) * span,
          .packet = packet_room(fabric, uplinks.packet, rates) * span,
          .each_slot = std::max(uplinks.rotor - rates.even_transit, Rate()) * span /
                       std::max<std::int64_t>(uplinks.reach.slots, 1),
          .pair_relayed = uplinks.pair_relayed * span,
          .pair_statics = uplinks.pair_statics * span,
          .static_link = fabric.link * span,
          .reach = uplinks.reach,
          .other_tors = static_cast<std::int64_t>(fabric.tors) - 1,
          .span = span,
          .any_shares = !rates.shares.empty()};
}

// They wait half a cycle in the mean.
Bytes held_for_slots(const Site& site, Rate direct_and_transit) {
  return std::min(site.fabric.buffer, direct_and_transit * (rotor_cycle(site) / 2));
}

SlotWaits::SlotWaits(const Site& site, Paths& paths, TorId tor, Queueing& queueing)
    : site_(site),
      paths_(paths),
      tor_(tor),
      queueing_(queueing),
      hop_(site.fabric.data_plane.packet / site.fabric.link) {}

void SlotWaits::add(const Allotment& allotment, TorId dst, std::optional<Duration>& relay_wait) {
  EnumArray<Path, Bytes> streams = allotment.sent;
  if (const Bytes relayed = streams[Path::kRotorRelayed]; relayed > Bytes()) {
    if (!relay_wait) relay_wait = paths_.relay_wait(tor_, dst);
    queueing_.add(relayed, *relay_wait + (2 * hop_));
  }
  queueing_.add(streams[Path::kStatic], hop_ * paths_.static_hops() / 1000);
  if (streams[Path::kCircuitRelayed] > Bytes()) queueing_.add(streams[Path::kCircuitRelayed], 2 * hop_);
  if (streams[Path::kPacket] > Bytes())
    queueing_.add(streams[Path::kPacket], 2 * (site_.fabric.data_plane.packet / site_.fabric.packet.speed));
  if (allotment.streams == Bytes()) return;
  if (const Bytes of_flows = on_all_paths(streams) - allotment.streams; of_flows > Bytes())
    take_dearest(streams, of_flows);
  if (streams[Path::kRotorRelayed] + streams[Path::kStatic] + streams[Path::kPacket] > Bytes()) {
    queueing_.add(streams[Path::kCircuit] + streams[Path::kRotorDirect], rotor_cycle(site_));
    rotors_behind_ |= streams[Path::kStatic] + streams[Path::kPacket] > Bytes() && allotment.rotor_slots > 0;
  } else if (streams[Path::kRotorDirect] > Bytes()) {
    queueing_.add(streams[Path::kCircuit], site_.fabric.rotors.slot);
    direct_ += streams[Path::kRotorDirect];
  }
}

void SlotWaits::finish(const Paths::Uplinks& uplinks, Duration span, Rate rotor_transit, bool has_flows) {
  // Flows that wait at the servers put the rotors behind with no queue.
  if (rotors_behind_ && !has_flows) queueing_.add(uplinks.rotor * site_.fabric.rotors.slot, span);
  if (direct_ == Bytes()) return;
  const std::int64_t slots = uplinks.reach.slots / std::max<std::int64_t>(uplinks.reach.peers, 1);
  const Rate load = (direct_ / span) + rotor_transit;
  queueing_.add(direct_, hop_ + wait_at_source(site_, slots,
                                               load.value * 1000 / std::max(uplinks.rotor, Rate(1)).value));
}

}  // namespace heliostat
