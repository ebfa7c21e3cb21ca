// Which circuits the traffic of other pairs depends on.
#pragma once

#include "control/planner/board/ledger.h"
#include "control/planner/paths/packet_paths.h"
#include "control/planner/paths/pair_paths.h"

namespace heliostat::planning {

// ToRs relay over circuits only what their other paths cannot take, and no report says how much that is or
// which way it goes. So where a side's traffic may not fit without relays, any of its circuits and the next
// ones may carry some. This is the quick look, and RelayRoom then finds whether the traffic can do without
// one.
class RelayedLoads {
 public:
  // The arguments outlive this, and allow for drains.
  RelayedLoads(const Board& board, const Offered& offered, const PacketPaths& paths, const PairPaths& pairs)
      : board_(board), rows_(offered.rows), loads_(offered.loads), paths_(paths), pairs_(pairs) {}

  // `fabric_fits` if the always-on network as a whole has room for all traffic without circuits.
  [[nodiscard]] bool may_use(CrossConnect circuit, bool fabric_fits) const;

 private:
  [[nodiscard]] bool leads_on(Side side) const;
  [[nodiscard]] bool may_overflow(Side side, bool fabric_fits) const;
  [[nodiscard]] Rate room_of(TorPair pair, SpineSet spines) const;
  void for_each_peer(Side side, const auto& visit) const;

  const Board& board_;
  const IdVector<TorId, Row>& rows_;
  const Loads& loads_;
  const PacketPaths& paths_;
  const PairPaths& pairs_;
};

// Whether a light pair's move would displace the only circuit between two ToRs, which relays for a side that
// is short of room, while another port of that side is still moving. The new circuit is of little more use
// than the old, and the side loses a whole link for the dark time. See journal/relays-over-circuits.md.
[[nodiscard]] bool waits_for_relays(const Board& board, const Bars& bars, Need need,
                                    std::span<const CrossConnect> move);

}  // namespace heliostat::planning
