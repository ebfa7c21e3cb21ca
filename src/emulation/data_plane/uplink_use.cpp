#include "emulation/data_plane/uplink_use.h"

#include <algorithm>

#include "emulation/data_plane/rotor_wait.h"
#include "fabric/rack_classes.h"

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
  return std::min(std::max(assured + spare, sure_core_share(fabric)), link);
}

}  // namespace

UplinkBudget uplink_budget(const Fabric& fabric, const Paths::Uplinks& uplinks, const TorRates& rates,
                           Duration span) {
  const std::int64_t slots = std::max<std::int64_t>(uplinks.reach.slots, 1);
  const std::int64_t to_installed = std::max<std::int64_t>(uplinks.spread_reach.slots, 1);
  const bool whole = to_installed == slots;
  const Rate even_transit =
      whole ? Rate(rates.even_transit) : Rate(rates.even_transit) * slots / to_installed;
  return {.rotor = std::max(uplinks.rotor - rates.rotor_transit, Rate()) * span,
          .statics = std::max(uplinks.statics - rates.static_transit, Rate()) * span,
          .packet = packet_room(fabric, uplinks.packet, rates) * span,
          .to_absent = whole ? Bytes() : uplinks.rotor * (slots - to_installed) / slots * span,
          .each_slot = std::max(uplinks.rotor - even_transit, Rate()) * span / slots,
          .pair_relayed = uplinks.pair_relayed * span,
          .pair_statics = uplinks.pair_statics * span,
          .static_link = fabric.link * span,
          .reach = uplinks.reach,
          .spread_reach = uplinks.spread_reach,
          .spread_over = uplinks.spread_over,
          .other_tors = static_cast<std::int64_t>(fabric.tors) - 1,
          .span = span,
          .shares = uplinks.dead ? std::span<const PairShare>() : rates.shares};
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
  const Bytes direct_before = direct_;
  const double byte_nanos = count(allotment, dst, relay_wait);
  if (site_.pairs == nullptr) return;
  const Bytes on_rotors = allotment.sent[Path::kRotorDirect] + allotment.sent[Path::kRotorRelayed];
  on_rotors_ += on_rotors;
  parts_.push_back({byte_nanos, direct_ - direct_before, on_rotors});
}

double SlotWaits::byte_nanos_of(std::size_t index) const {
  const Part& part = parts_[index];
  return part.byte_nanos + byte_nanos_in(part.direct, direct_wait_) +
         byte_nanos_in(part.on_rotors, wait_behind_);
}

double SlotWaits::count(const Allotment& allotment, TorId dst, std::optional<Duration>& relay_wait) {
  double own = 0;
  const auto wait = [&](Bytes bytes, Duration span) {
    queueing_.add(bytes, span);
    own += byte_nanos_in(bytes, span);
  };
  EnumArray<Path, Bytes> streams = allotment.sent;
  if (const Bytes relayed = streams[Path::kRotorRelayed]; relayed > Bytes()) {
    if (!relay_wait) relay_wait = paths_.relay_wait(tor_, dst);
    wait(relayed, *relay_wait + (2 * hop_));
  }
  wait(streams[Path::kStatic], hop_ * paths_.static_hops() / 1000);
  if (streams[Path::kCircuitRelayed] > Bytes()) wait(streams[Path::kCircuitRelayed], 2 * hop_);
  if (streams[Path::kPacket] > Bytes())
    wait(streams[Path::kPacket], 2 * (site_.fabric.data_plane.packet / site_.fabric.packet_speed(tor_)));
  if (allotment.streams == Bytes()) return own;
  if (const Bytes of_flows = on_all_paths(streams) - allotment.streams; of_flows > Bytes())
    take_dearest(streams, of_flows);
  if (streams[Path::kRotorRelayed] + streams[Path::kStatic] + streams[Path::kPacket] > Bytes()) {
    wait(streams[Path::kCircuit] + streams[Path::kRotorDirect], rotor_cycle(site_));
    rotors_behind_ |= streams[Path::kStatic] + streams[Path::kPacket] > Bytes() && allotment.rotor_slots > 0;
  } else if (streams[Path::kRotorDirect] > Bytes()) {
    wait(streams[Path::kCircuit], site_.fabric.rotors.slot);
    direct_ += streams[Path::kRotorDirect];
  }
  return own;
}

void SlotWaits::finish(const Paths::Uplinks& uplinks, Duration span, Rate rotor_transit, bool has_flows) {
  // Flows that wait at the servers put the rotors behind with no queue.
  if (rotors_behind_ && !has_flows) {
    const Bytes behind = uplinks.rotor * site_.fabric.rotors.slot;
    queueing_.add(behind, span);
    if (on_rotors_ > Bytes()) wait_behind_ = Duration(mul_div(span.count(), behind.value, on_rotors_.value));
  }
  if (direct_ == Bytes()) return;
  const std::int64_t slots = uplinks.reach.slots / std::max<std::int64_t>(uplinks.reach.peers, 1);
  const Rate load = (direct_ / span) + rotor_transit;
  direct_wait_ =
      hop_ + wait_at_source(site_, slots, load.value * 1000 / std::max(uplinks.rotor, Rate(1)).value);
  queueing_.add(direct_, direct_wait_);
}

}  // namespace heliostat
