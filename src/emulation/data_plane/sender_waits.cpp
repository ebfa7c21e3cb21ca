// The time that a sender's bytes wait although their paths have room for them.
#include <algorithm>

#include "emulation/data_plane/rotor_wait.h"
#include "emulation/data_plane/sender.h"

namespace heliostat {

// Flows wait at their servers, which is no queueing. A stream takes a worse path only behind a queue, which
// then stays: a slot's worth for its circuits before it takes its own rotor slots, a cycle's worth for both
// before it takes relays, and a slot's worth for all rotors besides before it takes static spines.
void Sender::count_slot_waits(Duration span) {
  const Site& site = context_.site;
  const Fabric& fabric = site.fabric;
  const Duration hop = fabric.data_plane.packet / fabric.link;
  Bytes direct;
  bool rotors_behind = false;
  for (std::size_t index = 0; index < context_.open.size(); ++index) {
    SendQueue& queue = *context_.open[index];
    const Allotment& allotment = context_.allotments[index];
    EnumArray<Path, Bytes> streams = allotment.sent;
    if (const Bytes relayed = streams[Path::kRotorRelayed]; relayed > Bytes()) {
      if (!queue.relay_wait) queue.relay_wait = wait_at_relay(site, tor_, queue.dst);
      queueing_.add(relayed, *queue.relay_wait + (2 * hop));
    }
    queueing_.add(streams[Path::kStatic], hop * context_.paths.static_hops() / 1000);
    if (const Bytes of_flows = on_all_paths(streams) - allotment.streams; of_flows > Bytes())
      take_dearest(streams, of_flows);
    if (streams[Path::kRotorRelayed] + streams[Path::kStatic] > Bytes()) {
      queueing_.add(streams[Path::kCircuit] + streams[Path::kRotorDirect], rotor_cycle(site));
      rotors_behind |= streams[Path::kStatic] > Bytes() && queue.rotor_slots > 0;
    } else if (streams[Path::kRotorDirect] > Bytes()) {
      queueing_.add(streams[Path::kCircuit], fabric.rotors.slot);
      direct += streams[Path::kRotorDirect];
    }
  }
  // Flows that wait at the servers put the rotors behind with no queue.
  if (rotors_behind && flows_ == 0) queueing_.add(uplinks_.rotor * fabric.rotors.slot, span);
  if (direct == Bytes()) return;
  const std::int64_t slots = uplinks_.reach.slots / std::max<std::int64_t>(uplinks_.reach.peers, 1);
  const Rate load = (direct / span) + context_.rates->rotor_transit;
  queueing_.add(
      direct, hop + wait_at_source(site, slots, load.value * 1000 / std::max(uplinks_.rotor, Rate(1)).value));
}

}  // namespace heliostat
