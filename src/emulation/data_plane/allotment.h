// The forwarding rules: how one ToR shares its rotor, static and packet uplinks among its queues during one
// step.
#pragma once

#include <array>
#include <numeric>
#include <span>
#include <vector>

#include "protocol/ledger.h"
#include "protocol/link_loads.h"

namespace heliostat {

inline constexpr std::array kOffCircuit{Path::kRotorDirect, Path::kRotorRelayed, Path::kStatic, Path::kPacket,
                                        Path::kCircuitRelayed};

inline Bytes on_all_paths(const EnumArray<Path, Bytes>& parts) {
  return std::reduce(parts.items.begin(), parts.items.end());
}

// Takes `bytes` out of the parts, from the dearest path first, and returns what it took.
EnumArray<Path, Bytes> take_dearest(EnumArray<Path, Bytes>& parts, Bytes bytes);

// Where a ToR's working rotor uplinks lead in one cycle.
struct RotorReach {
  std::int64_t slots = 0;         // On all those uplinks together.
  std::int64_t peers = 0;         // The ToRs that they lead to.
  std::int64_t fewest_slots = 0;  // That any one of these peers gets.
  std::int64_t poorest = 0;       // The peers that get so few.
};

// What the uplinks can carry during the step, after transit traffic has had its share.
struct UplinkBudget {
  Bytes rotor;
  Bytes statics;
  Bytes packet;
  Bytes to_absent;     // The part of `rotor` that leads to absent racks, which relay nothing.
  Bytes each_slot;     // What one slot of each cycle carries, less what transit is taken to need of it.
  Bytes pair_relayed;  // The most for any one pair.
  Bytes pair_statics;  // Unless its own routes are known.
  Bytes static_link;
  RotorReach reach;
  RotorReach spread_reach;       // The part of that which leads to the receivers of spread traffic.
  std::int64_t spread_over = 1;  // How many of those there are.
  std::int64_t other_tors = 1;
  Duration span{};
  std::span<const PairShare> shares;        // All of the ToR's, also those of pairs that have no queue now.
  std::int64_t relayed_thousandths = 1000;  // The part that first hops may take of what direct bytes leave.
  std::int64_t lent_thousandths = 1000;     // The part of the rates over circuits that those have room for.
};

// One queue's part in a step.
struct Allotment {
  Bytes unserved;                    // Starts as all that the queue could send, and falls as paths take it.
  std::int32_t rotor_slots = 0;      // That lead straight to its destination.
  std::uint16_t static_links = 0;    // That its routes can fill, or 0 if that is not known.
  bool spread = false;               // Only the last queue may be.
  const PairShare* share = nullptr;  // If the link model knows the pair.
  EnumArray<Path, Bytes> sent;
  Bytes streams;  // The part of what it could send that is not of flows.

  Bytes send(Path path, Bytes most) {
    const Bytes bytes = std::min(unserved, most);
    sent[path] += bytes;
    unserved -= bytes;
    return bytes;
  }
};

// Takes what the link model has found for each pair on other pairs' circuits, which the rest of its answer
// counts on. Then tries rotor direct, then rotor two-hop, then static, then the packet network. The last
// three are shared max-min fairly, once each pair has had what the link model assures it.
void allot(std::span<Allotment> queues, const UplinkBudget& budget);

// Call it when flows have given back some of what they were allotted. Streams that were left short get it,
// and what flows keep takes the best paths again.
void allot_again_for_streams(std::span<Allotment> queues, const UplinkBudget& budget);

// The highest level at which the amounts, each cut to it, fit into `pool`. Reorders them. Besides them
// there are so many `copies` of a `common` amount.
Bytes fair_level(std::span<Bytes> amounts, Bytes pool, Bytes common = {}, std::int64_t copies = 0);

// Takes `bytes` out of the parts, in proportion.
EnumArray<Path, Bytes> take_parts(EnumArray<Path, Bytes>& parts, Bytes bytes);

}  // namespace heliostat
