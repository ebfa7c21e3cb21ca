// A packet-by-packet simulation of a small fabric, against which the rate model is checked. It shares the
// topology and static routes with the ToRs, and none of their forwarding code. See
// docs/internals/packet-engine.md.
#pragma once

#include <functional>
#include <numeric>
#include <vector>

#include "fabric/circuit.h"
#include "fabric/fabric.h"
#include "formats/trace.h"
#include "protocol/ledger.h"

namespace heliostat::packet {

inline constexpr std::size_t kMaxEngineTors = 256;
inline constexpr std::int64_t kMaxPackets = 20'000'000'000;  // Hours of work.
inline constexpr Duration kMaxLength = 24h;

// A stretch of time, from the start of the trace, in which a circuit may be sent on.
struct LitCircuit {
  Circuit circuit;
  Duration up{};
  Duration down{};
};

struct FinishedFlow {
  std::uint64_t line = 0;
  Bytes bytes;
  Duration completion{};  // From its start until its last byte was delivered.

  friend bool operator==(const FinishedFlow&, const FinishedFlow&) = default;
};

struct Outcome {
  Bytes accepted;
  EnumArray<Path, Bytes> delivered;
  EnumArray<DropCause, Bytes> dropped;
  Bytes resent;               // Of flows: lost on the way, and so sent again. In no other figure.
  std::uint64_t packets = 0;  // Delivered or dropped.
  Bytes peak_buffer;          // The most that any one ToR held.
  // From a ToR's accepting a byte, or sending one of a flow, to its delivery.
  Duration mean_delay{};
  Duration longest_delay{};
  std::vector<FinishedFlow> flows;  // In order of completion.
};

template <class E>
Bytes total(const EnumArray<E, Bytes>& parts) {
  return std::accumulate(parts.items.begin(), parts.items.end(), Bytes());
}

// Told now and then how many of the trace's bytes have been accepted.
using Progress = std::function<void(Bytes accepted)>;

// Refuses what is beyond the limits above.
Result<> check_limits(const Fabric& fabric, const Trace& trace);

// Runs until the fabric has drained. The same arguments always give the same outcome. Refuses inputs beyond
// the limits above, and circuits that share a port. The circuits' ToRs and spines must be the fabric's.
Result<Outcome> simulate(const Fabric& fabric, const Trace& trace, const std::vector<LitCircuit>& circuits,
                         const Progress& progress = {});

}  // namespace heliostat::packet
