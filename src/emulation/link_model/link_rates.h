// What the link model tells a host's ToRs about one stretch of time.
#pragma once

#include <algorithm>
#include <vector>

#include "base/ids.h"
#include "base/units.h"

namespace heliostat {

// A pair's part of the paths of one kind that have relays.
struct PathShare {
  static constexpr std::int64_t kWhole = 1 << 16;

  Rate assured;
  Rate most;              // If its ToR's other queues leave room.
  std::int64_t loss = 0;  // The part of what it sends that full relays drop.

  [[nodiscard]] Bytes lost_of(Bytes sent) const { return Bytes(mul_div(sent.value, loss, kWhole)); }
};

struct PairShare {
  TorId dst;
  bool elastic = false;  // It has flows, which send only what their paths can pass on.
  Rate direct;
  PathShare relayed;
  PathShare statics;
};

struct TorRates {
  Rate rotor_transit;
  Rate static_transit;
  IdVector<TorId, ShortRate> slot_transit;  // On its rotor slots to each ToR. Empty if there is none.
  std::vector<PairShare> shares;  // In order of destination. Only pairs that overflow their own slots.

  [[nodiscard]] Rate transit_to(TorId dst) const {
    return dst.value < slot_transit.size() ? slot_transit[dst] : ShortRate();
  }
  [[nodiscard]] const PairShare* share_of(TorId dst) const {
    const auto share = std::ranges::lower_bound(shares, dst, {}, &PairShare::dst);
    return share != shares.end() && share->dst == dst ? &*share : nullptr;
  }
};

}  // namespace heliostat
