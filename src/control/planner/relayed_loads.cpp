#include "control/planner/relayed_loads.h"

namespace heliostat::planning {
namespace {

// Each relayed byte takes a second hop, which finds room at only some of the far ends.
constexpr std::int64_t kTimesOverForRelays = 3;
constexpr std::int64_t kRelayedFromPercent = 90;

}  // namespace

bool RelayedLoads::depend_on(CrossConnect circuit, bool fabric_fits) const {
  if (!board_.fabric().relays_over_circuits()) return false;
  return std::ranges::any_of(std::array{sender(circuit.src), receiver(circuit.dst)}, [&](Side side) {
    const Rate needed = most_at(side, fabric_fits) * kTimesOverForRelays;
    if (needed == Rate()) return false;
    const Rate left = room_at(side, board_.all_spines() & ~only(circuit.spine));
    return left < std::min(needed, room_at(side, board_.all_spines()));
  });
}

Rate RelayedLoads::most_at(Side side, bool fabric_fits) const {
  const TorId tor = tor_of(side);
  const Loads::Sender& state = loads_.senders[tor];
  const Rate spread =
      sends(side) ? Rate(state.remainder) : loads_.total_remainder / std::ssize(loads_.senders);
  const Rate rotors = pairs_.rotors_at(tor);
  // Static links are loaded unevenly, and a receiver's are used only by senders whose own rotors are full.
  const Rate statics = pairs_.statics_at(tor) / 2;
  const bool has_statics = sends(side) || rotors == Rate();
  const Rate for_spread = rotors + paths_.core_share + statics * 100 / paths_.static_hops_percent;
  const Rate for_pairs =
      (rotors + paths_.network + (has_statics ? statics : Rate()) - spread) * kRelayedFromPercent / 100;
  const bool crowded = sends(side) ? state.crowded || state.congested
                                   : std::ranges::count(loads_.crowded, tor, &TorPair::dst) > 0;
  const Rate named = loads_.unplanned[side];
  return std::max(spread - for_spread, Rate()) +
         (crowded || !fabric_fits || named > for_pairs ? named : Rate());
}

// What their own pairs leave of the side's lit circuits on these spines.
Rate RelayedLoads::room_at(Side side, SpineSet spines) const {
  const PortTable& ports = board_.ports();
  const Conditions& conditions = board_.conditions();
  Rate room;
  for (SpineSet left = spines & ~ports.empty(side) & ~conditions.down & ~conditions.failed[side];
       left != 0;) {
    const TorId peer = ports.peer(side, first(left));
    const TorPair pair = pair_of(side, peer);
    const SpineSet of_pair = left & ports.spines_to(side, peer);
    left &= ~of_pair;
    if (conditions.stale(peer) || std::ranges::count(pairs_.drained_tors(), peer) > 0) continue;
    const int lit = count(of_pair & board_.draft().lit(pair.src) & ~conditions.failed[facing(side, peer)]);
    room += std::max(board_.fabric().link * lit - Rate(board_.row(pair.src).find(pair.dst).rate), Rate());
  }
  return room;
}

}  // namespace heliostat::planning
