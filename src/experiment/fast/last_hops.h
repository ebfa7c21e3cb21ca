#pragma once

#include "emulation/data_plane/receivers.h"

namespace heliostat::fast {

// Frames for one host's ToRs, each on the last hop of its path.
struct LastHops {
  // Whether evenly spread bytes on this path reach all ToRs in one frame.
  static bool spreads(Path path) { return path == Path::kRotorDirect || path == Path::kPacket; }

  // Not for circuits. The cargo may be for kAllTors if its path spreads.
  void add(TorId src, Path path, Cargo cargo) {
    if (path == Path::kCircuitRelayed) cargo.receiver = cargo.dst;
    Traffic& frames = path == Path::kPacket ? by_packets : by_spines;
    if (cargo.dst == kAllTors) {
      cargo.rounds.divide(cargo.bytes, [&](Round round, Bytes part) { frames.add_spread(round, part); });
    } else if (path == Path::kStatic) {
      frames.static_frames.push_back({.from = src, .to = cargo.dst, .cargo = cargo});
    } else {
      frames.rotor_frames.push_back({src, cargo.dst, path == Path::kRotorRelayed, cargo});
    }
  }

  [[nodiscard]] bool empty() const { return by_spines.empty() && by_packets.empty(); }
  [[nodiscard]] Bytes bytes() const { return by_spines.bytes() + by_packets.bytes(); }

  // Leaves this empty.
  void hand_to(Time now, Receivers& receivers) {
    if (!by_spines.empty()) receivers.arrive(now, SpineKind::kRotor, {}, by_spines);
    if (!by_packets.empty()) receivers.arrive(now, SpineKind::kPacket, {}, by_packets);
    *this = {};
  }

  Traffic by_spines;
  Traffic by_packets;
};

}  // namespace heliostat::fast
