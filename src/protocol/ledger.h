// Where bytes went. Each figure is counted where it happens.
#pragma once

#include "base/enum_names.h"
#include "base/units.h"
#include "fabric/layout.h"

namespace heliostat {

// Bytes that have crossed a circuit of another pair are kCircuitRelayed, whatever else they have crossed.
enum class Path : std::uint8_t { kCircuit, kRotorDirect, kRotorRelayed, kStatic, kPacket, kCircuitRelayed };
constexpr auto enum_names(Path) {
  return std::to_array<std::string_view>(
      {"circuit", "rotor_direct", "rotor_relayed", "static", "packet", "circuit_relayed"});
}

enum class DropCause : std::uint8_t {
  kBufferOverflow,  // A source, relay or receiver had no room.
  kLeaseExpired,    // For a spine whose link had closed, or too late to be checked against their grant.
  kSwitchDown,      // Held by, or sent to, a switch process that died; or sent to a port that had failed.
  kTorDown,         // Held by, or bound for, a ToR whose host died or fell silent.
  kLinkLost,        // In a message that the network lost.
  kNoRoute,         // No working path led on.
  kDarkLink,        // Met a dark or wrong port. Any of these breaks promise 1.
  kOverCapacity,    // More than a port could carry.
};
constexpr auto enum_names(DropCause) {
  return std::to_array<std::string_view>({"buffer_overflow", "lease_expired", "switch_down", "tor_down",
                                          "link_lost", "no_route", "dark_link", "over_capacity"});
}

// Totals since the process started.
struct Ledger {
  ByteCounter accepted;
  EnumArray<Path, ByteCounter> delivered;
  EnumArray<DropCause, ByteCounter> dropped;
  std::uint64_t dark_link_packets = 0;
};

// What became of bytes in the last seconds.
struct RecentBytes {
  ByteCounter delivered;
  EnumArray<DropCause, ByteCounter> dropped;
};

// Traffic exchanged with one incarnation of a peer. `received` includes what was found to be lost on the
// way, which the receiver also enters in its ledger. So for any live process,
// accepted + all received = all sent + delivered + dropped + held.
struct PeerBytes {
  NodeId peer;
  Incarnation incarnation;
  ByteCounter sent;
  ByteCounter received;
};

}  // namespace heliostat
