// Between the hosts and the link model, which runs beside one switch. None of it is traffic: what is late or
// lost changes rates, but no byte account. See docs/internals/data-plane.md.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "base/id_limits.h"
#include "base/units.h"
#include "fabric/drain.h"

namespace heliostat {

// Above this, the link model may work from sums for each ToR, and does not hold spread traffic back for any
// one.
inline constexpr std::size_t kMostExactTors = 128;

inline constexpr Bytes kMaxFlowBytes{std::int64_t{1} << 54};  // Above any row of a trace.
inline constexpr Rate kMostLoad = gbps(1'000'000);            // Above what any ToR's links carry.

// A pair's rate or circuits change, or one of its flows with no duration begins.
struct LoadChange {
  static constexpr std::int64_t kPartsOfLink = 32;

  TorId src;
  TorId dst;  // May be kAllTors.
  Time at;
  ShortRate rate;  // Beyond what the circuits carry. For a flow, the speed of its server's link.
  std::uint16_t circuits = 0;
  bool same_rate = false;  // Only the circuits have changed.
  Bytes flow;
  std::optional<std::uint16_t> server;  // That the flow is from, unless it is from the whole rack.
  // What the pair's streams leave of its circuits, in whole parts of a link. A finer unit would make news of
  // every small change of rate.
  std::uint16_t spare = 0;

  [[nodiscard]] bool well_formed() const {
    return is_tor(src) && dst != kNoTor && dst != src && is_plausible(at) && rate.value >= 0 &&
           flow >= Bytes() && flow <= kMaxFlowBytes && circuits <= kMaxSpines;
  }
};

// What one host's ToRs have beyond their circuits.
struct LoadReport {
  std::uint64_t sequence = 0;  // Rises by 1.
  bool restates = false;       // Its changes start from silence, at `from`.
  bool continues = false;      // Another report will follow.
  Time from;
  Time until;                       // No more changes will be told for the time before.
  std::vector<LoadChange> changes;  // In order of time.
  // If it restates.
  std::vector<SpineId> down_spines;
  std::vector<HostId> down_hosts;
  DrainSet drains;
  Time sent_at;  // All times in reports and answers are by the host's clock.

  [[nodiscard]] bool well_formed() const {
    return is_plausible(from) && is_plausible(until) && is_plausible(sent_at);
  }
};

// A pair's part of the paths of one kind that have relays.
struct PathShare {
  static constexpr std::int32_t kWhole = 1 << 16;

  ShortRate assured;
  ShortRate most;         // If its ToR's other queues leave room.
  std::int32_t loss = 0;  // The part of what it sends that full relays drop.

  [[nodiscard]] Bytes lost_of(Bytes sent) const { return Bytes(mul_div(sent.value, loss, kWhole)); }
  [[nodiscard]] bool well_formed() const {
    return assured.value >= 0 && most.value >= 0 && loss >= 0 && loss <= kWhole;
  }
};

struct PairShare {
  TorId dst;
  bool elastic = false;  // It has flows, which send only what their paths can pass on.
  ShortRate direct;
  PathShare relayed;
  PathShare statics;
  PathShare packet;
  ShortRate over_circuits;  // Those of other pairs.

  [[nodiscard]] bool well_formed() const { return direct.value >= 0 && over_circuits.value >= 0; }
};

// A way over other pairs' circuits: one from the source to `first`, rotors from there to `last`, and one from
// there to the receiver. A part whose two ends are the same ToR is left out.
struct CircuitRoute {
  TorId dst;  // Of the queue, which is the receiver unless it is kAllTors.
  TorId first;
  TorId last;
  TorId receiver;

  [[nodiscard]] bool well_formed() const { return is_tor(first) && is_tor(last) && is_tor(receiver); }
  friend bool operator==(const CircuitRoute&, const CircuitRoute&) = default;
};

// What a ToR relays, and what its pairs may send, from one time on.
struct TorRates {
  TorId tor;
  Time from;
  ShortRate rotor_transit;
  ShortRate even_transit;  // The part of that which pairs with no share meet on their own slots.
  ShortRate static_transit;
  Bytes transit_queued;  // At links that have too much of it.
  // In order of destination. A pair that is not here takes its turn at what the ToR has left.
  std::vector<PairShare> shares;
  // In order of destination. A pair's routes each stand for an equal part of its rate `over_circuits`.
  std::vector<CircuitRoute> routes;
  // If circuits bring this ToR other pairs' traffic: that rate, plus that of their own pairs' flows and
  // backlogs.
  ShortRate last_hops;

  [[nodiscard]] const PairShare* share_of(TorId dst) const {
    const auto share = std::ranges::lower_bound(shares, dst, {}, &PairShare::dst);
    return share != shares.end() && share->dst == dst ? &*share : nullptr;
  }
  [[nodiscard]] bool well_formed() const {
    return is_tor(tor) && is_plausible(from) && transit_queued >= Bytes() &&
           std::min({rotor_transit, even_transit, static_transit, last_hops}).value >= 0;
  }
};

// Bytes for one ToR that its rotor relays have dropped, and that no pair's share accounts for.
struct RelayLoss {
  TorId dst;
  Bytes bytes;
  Time at;  // The middle of the frame period in which they were sent.

  [[nodiscard]] bool well_formed() const {
    return is_tor(dst) && bytes >= Bytes() && bytes <= kMaxFlowBytes && is_plausible(at);
  }
};

// For one host's ToRs.
struct LoadAnswer {
  std::uint64_t sequence = 0;  // Rises by 1.
  std::uint64_t refused = 0;   // A report that came after a gap, and so was not used.
  Time until;                  // No more rates will be told for the time before.
  std::vector<TorRates> rates;
  std::vector<RelayLoss> losses;
  // The waiting at overloaded relays that no host has been told of, as the queue that would make it in 1 ms.
  Bytes queued_for_a_ms;

  [[nodiscard]] bool well_formed() const {
    return (until == kLongAgo || is_plausible(until)) && queued_for_a_ms >= Bytes();
  }
};

}  // namespace heliostat
