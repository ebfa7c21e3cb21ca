#include "control/planner/room/relayed_loads.h"

#include "control/planner/board/waves.h"

namespace heliostat::planning {
namespace {

constexpr std::int64_t kRelayedFromPercent = 90;

// Dark, or emptied so lately that no filler has had its turn there.
bool has_moving_port(const Board& board, Side side) {
  const PortTable& ports = board.ports();
  bool moving = (ports.empty(side) & ports.spare(side) & ~ports.cheaper_than(side, kFreed)) != 0;
  for_each_spine(ports.cheaper_than(side, kLocked) & ~ports.empty(side),
                 [&](Spine spine) { moving = moving || !board.lit(*ports.holder(side, spine)); });
  return moving;
}

}  // namespace

void RelayedLoads::for_each_peer(Side side, const auto& visit) const {
  const PortTable& ports = board_.ports();
  for (SpineSet left = board_.all_spines() & ~ports.empty(side); left != 0;) {
    const TorId peer = ports.peer(side, first(left));
    left &= ~ports.spines_to(side, peer);
    visit(peer);
  }
}

bool RelayedLoads::may_use(CrossConnect circuit, bool fabric_fits) const {
  const SpineSet all = board_.all_spines();
  if (!board_.fabric().relays_over_circuits() ||
      (board_.lit(circuit) &&
       room_of(circuit.pair(), all & ~only(circuit.spine)) == room_of(circuit.pair(), all)))
    return false;
  return std::ranges::any_of(std::array{sender(circuit.src), receiver(circuit.dst)}, [&](Side side) {
    bool relays = leads_on(sends(side) ? sender(circuit.dst) : receiver(circuit.src)) &&
                  may_overflow(side, fabric_fits);
    // It may also be the other hop of what crosses this ToR's circuits in the opposite direction.
    for_each_peer(opposite(side), [&](TorId peer) {
      relays = relays || (may_overflow(facing(opposite(side), peer), fabric_fits) &&
                          room_of(pair_of(opposite(side), peer), all) > Rate());
    });
    return relays;
  });
}

// A relay's other hop is a rotor or a circuit at this side.
bool RelayedLoads::leads_on(Side side) const {
  return pairs_.rotors_at(tor_of(side)) > Rate() || (board_.all_spines() & ~board_.ports().empty(side)) != 0;
}

bool RelayedLoads::may_overflow(Side side, bool fabric_fits) const {
  const TorId tor = tor_of(side);
  const Loads::Sender& state = loads_.senders[tor];
  const Rate spread =
      sends(side) ? Rate(state.remainder) : loads_.total_remainder / std::ssize(loads_.senders);
  const Rate rotors = pairs_.rotors_at(tor);
  // Static links are loaded unevenly, and a receiver's are used only by senders whose own rotors are full.
  const Rate statics = pairs_.statics_at(tor) / 2 * pairs_.sure_static_percent() / 100;
  const bool has_statics = sends(side) || rotors == Rate();
  const Rate for_spread = rotors * (pairs_.rotors_join_all() ? pairs_.even_percent() : 50) / 100 +
                          std::min(paths_.core_share, pairs_.network_at(tor)) +
                          statics * 100 / paths_.static_hops_percent;
  const Rate for_pairs = (rotors + pairs_.network_at(tor) + (has_statics ? statics : Rate()) - spread) *
                         kRelayedFromPercent / 100;
  const bool crowded = sends(side) ? state.crowded || state.congested
                                   : std::ranges::count(loads_.crowded, tor, &TorPair::dst) > 0;
  const Rate named = loads_.unplanned[side];
  if (!fabric_fits) return spread + named > Rate();
  return spread > for_spread || (named > Rate() && (crowded || named > for_pairs));
}

// What the pair's own traffic leaves of its lit circuits on these spines.
Rate RelayedLoads::room_of(TorPair pair, SpineSet spines) const {
  const Conditions& conditions = board_.conditions();
  const auto is_out = [&](TorId tor) { return conditions.gone(tor) || pairs_.is_drained(tor); };
  if (is_out(pair.src) || is_out(pair.dst)) return {};
  spines &= board_.ports().spines_of(pair) & board_.draft().lit(pair.src) & ~conditions.down &
            ~conditions.failed[sender(pair.src)] & ~conditions.failed[receiver(pair.dst)];
  spines &= ~board_.resting(pair.src);
  return std::max(board_.circuit_rate(pair) * count(spines) - rows_[pair.src].find(pair.dst).demand().mean(),
                  Rate());
}

bool waits_for_relays(const Board& board, const Bars& bars, Need need, std::span<const CrossConnect> move) {
  if (waits_for_wave(board, bars, move)) return true;
  if (!bars.any_short() || need.worth >= board.threshold() || is_guess(need.worth)) return false;
  const auto cannot_spare = [&](Side side) { return bars.is_short(side) && has_moving_port(board, side); };
  return std::ranges::any_of(move, [&](CrossConnect circuit) {
    return std::ranges::any_of(board.ports().at_ports_of(circuit), [&](CrossConnect old) {
      return board.lit(old) && board.ports().spines_of(old.pair()) == only(old.spine) &&
             (cannot_spare(sender(old.src)) || cannot_spare(receiver(old.dst)));
    });
  });
}

}  // namespace heliostat::planning
