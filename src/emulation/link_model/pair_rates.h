// What the solvers take and give. Rates are megabits a second, as floats: they only steer whole bytes.
#pragma once

#include <algorithm>
#include <cmath>
#include <vector>

#include "base/ids.h"
#include "base/units.h"
#include "fabric/topology.h"
#include "protocol/link_loads.h"

namespace heliostat {

inline float in_mbps(Rate rate) { return static_cast<float>(rate.value); }
inline Rate rounded_up(float mbps) {
  return Rate(static_cast<std::int64_t>(std::ceil(std::clamp(mbps, 0.0F, in_mbps(kMostLoad)))));
}
inline float in_bits(Bytes bytes) { return static_cast<float>(bytes.value) * 8; }
inline float in_us(Duration span) { return static_cast<float>(span.count()) / 1000; }

inline float static_uplinks(const Fabric& fabric) {
  return in_mbps(fabric.link * static_cast<std::int64_t>(fabric.statics.spines));
}

inline bool may_relay(const Outages& outages, TorId tor) {
  return !outages.down(tor) && !outages.drains.has({.tor = tor});
}

// What a pair gets of one kind of path that has relays.
struct RelayedRates {
  float sent = 0;
  float lost = 0;   // Of that, at full relays.
  float spare = 0;  // What it could send besides.
};

// What one ToR has for one destination, beyond its circuits.
struct PairRates {
  TorId dst;  // May be kAllTors.
  bool elastic = false;
  bool held_back = false;  // By its receiver.
  float wanted = 0;
  float spread = 0;        // The share of it that is from rows for all ToRs.
  float static_room = 1;   // The share of what it would rather not keep waiting that static spines can take.
  float static_turns = 0;  // The share of its excess that they take while its ToR is behind.
  float beyond_receiver = 0;  // What flows would want besides, if their receiver's downlinks had room.
  float on_own_circuits = 0;  // What flows send there.

  float direct = 0;
  RelayedRates relayed;
  RelayedRates statics;
  RelayedRates packet;
  float over_circuits = 0;  // Of other pairs. It is no part of sent().
  bool has_path = false;

  [[nodiscard]] float sent() const { return direct + relayed.sent + statics.sent + packet.sent; }
  // What flows take from their servers, for all paths.
  [[nodiscard]] float pulled() const {
    return elastic ? on_own_circuits + sent() - statics.lost + over_circuits : 0;
  }
};

// By source.
using Demands = IdVector<TorId, std::vector<PairRates>>;

// The part of a demand for one ToR that better paths have left.
struct Excess {
  PairRates* demand = nullptr;
  TorId dst;  // In a large fabric, may be kAllTors.
  float wanted = 0;
};
using Excesses = IdVector<TorId, std::vector<Excess>>;

// What the packet network carries of the sources that a solution does not look at one by one.
struct LeftOut {
  float streams = 0;
  float spread = 0;             // The part of that which is for all ToRs.
  bool may_fill_links = false;  // Otherwise each has only an even share of the core.
};

// Receivers, each with the rate that its rotor relays drop and no demand is charged with.
using UnsharedLosses = std::vector<std::pair<TorId, float>>;

}  // namespace heliostat
