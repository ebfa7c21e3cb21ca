#include "control/planner/board/waves.h"

namespace heliostat::planning {
namespace {

int ports_in_wave(const Board& board, TorId src) {
  const Fabric& fabric = board.fabric();
  return static_cast<int>((fabric.demand_aware_port_count(fabric.classes.of(src)) + 1) / 2);
}

// The second wave is a dark time late, which traffic that moves on within a few of them cannot make up for.
bool keeps_circuits_long(const Board& board, TorId src) {
  constexpr int kFlightsToRepay = 8;
  const SpineSet lit = board.draft().lit(src) & board.working(src);
  int old = 0;
  for_each_spine(lit, [&](Spine spine) {
    const CrossConnect circuit{spine, src, board.ports().peer(sender(src), spine)};
    old += board.draft().age(board.reviewed_at(), circuit) >= kFlightsToRepay * board.flight_time() ? 1 : 0;
  });
  return 2 * old > count(lit);
}

}  // namespace

bool moves_in_waves(const Board& board, const Bars& bars, TorId src, Rate dark, Rate remainder) {
  return bars.is_short(sender(src)) && dark > board.fabric().circuit_rate(src) * ports_in_wave(board, src) &&
         bars.overflows_while_dark(src, dark, remainder) && keeps_circuits_long(board, src);
}

bool moves_in_waves(const Board& board, const Bars& bars, TorId src) {
  if (!bars.is_short(sender(src))) return false;
  const Row& row = board.row(src);
  const SpineSet lit = board.draft().lit(src) & board.working(src);
  Rate dark;
  for (const PairEntry& entry : row.pairs) {
    const TorPair pair{src, entry.dst};
    dark += entry.demand().beyond(board.circuit_rate(pair), count(board.ports().spines_of(pair) & lit));
  }
  return moves_in_waves(board, bars, src, dark, row.remainder);
}

bool waits_for_wave(const Board& board, const Bars& bars, std::span<const CrossConnect> move) {
  if (!bars.any_short()) return false;
  const PortTable& ports = board.ports();
  const auto is_in_wave = [&](TorId src) {
    const SpineSet awaited = board.working(src) & ~board.draft().lit(src) &
                             ports.cheaper_than(sender(src), kLocked) & ~ports.unused(sender(src));
    return count(awaited) >= ports_in_wave(board, src) && moves_in_waves(board, bars, src);
  };
  return std::ranges::any_of(move, [&](CrossConnect circuit) {
    return std::ranges::any_of(ports.at_ports_of(circuit), [&](CrossConnect old) {
      return board.lit(old) && is_spare(ports.cost(sender(old.src), old.spine)) && is_in_wave(old.src);
    });
  });
}

}  // namespace heliostat::planning
