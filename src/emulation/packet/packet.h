// Packets, and the engine's unit of time.
#pragma once

#include <limits>

#include "protocol/ledger.h"

namespace heliostat::packet {

// From the start of the trace. A packet crosses a server link in under 2 ns, so nanoseconds are too coarse.
using Picos = std::chrono::duration<std::int64_t, std::pico>;

constexpr Picos time_to_send(Bytes bytes, Rate rate) {
  return Picos((bytes.value * kRateNanosPerByte * 1000 + rate.value - 1) / rate.value);
}

// Streams are the trace's rows with a duration, and may be dropped. Flows are the rest, and may not.
inline constexpr std::uint32_t kNoFlow = std::numeric_limits<std::uint32_t>::max();

struct Packet {
  // For a flow's, when it left its source. Until then it stands for the transport's window, and waits as the
  // rest of the flow does.
  Picos accepted{};
  std::uint32_t flow = kNoFlow;
  std::uint32_t next_hop = 0;  // On a static path, its place in the RouteTable.
  TorId src;
  TorId dst;
  std::uint32_t size : 21 = 0;
  bool crossed : 1 = false;          // It has been on another pair's circuit.
  bool last_hop : 1 = false;         // The next ToR is to send it on by a circuit.
  bool missed_last_hop : 1 = false;  // That circuit was gone. It is offered no other, so that it cannot loop.
  Path path : 8 = Path::kCircuit;    // Set as it leaves its source, and again after a first hop.

  [[nodiscard]] Bytes bytes() const { return Bytes(size); }
  [[nodiscard]] bool of_flow() const { return flow != kNoFlow; }
};

}  // namespace heliostat::packet
